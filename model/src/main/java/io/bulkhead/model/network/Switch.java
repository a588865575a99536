package io.bulkhead.model.network;

import org.jspecify.annotations.Nullable;

/**
 * An OpenFlow switch.
 *
 * @param datapathId {@link Network#UNASSIGNED} lets the network assign one
 */
public record Switch(
        String id, String domain, long datapathId, @Nullable Location location) {
    public Switch(String id, String domain) {
        this(id, domain, Network.UNASSIGNED, null);
    }
}
