package io.bulkhead.deployment;

import io.bulkhead.transport.Address;
import java.util.List;

/**
 * What the switches of one domain need, beside their credentials.
 *
 * @param controllers the {@link Service#OPENFLOW} address that they dial for each of the domain's replicas
 */
public record SwitchesConfig(String domain, List<Address> controllers) {}
