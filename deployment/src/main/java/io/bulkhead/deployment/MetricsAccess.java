package io.bulkhead.deployment;

import java.net.InetAddress;

/** Metrics need no token, and show names, load and alarms. So by default only the process's own machine may read them. */
public final class MetricsAccess {
    public static final String REFUSAL =
            "only this machine may read the metrics, unless public_metrics is true in the process's config.json";

    private MetricsAccess() {}

    /** A client on this machine that dials one of its addresses also has that address. */
    public static boolean isLocal(InetAddress client, InetAddress server) {
        return client.isLoopbackAddress() || client.equals(server);
    }
}
