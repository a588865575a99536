package io.bulkhead.softswitch.host;

import io.bulkhead.deployment.Deployment;
import io.bulkhead.softswitch.core.SwitchLimits;
import io.bulkhead.softswitch.link.Wiring;

/**
 * The settings of one switch host.
 *
 * @param deployment holds the controller addresses and switch credentials of this host's domains
 * @param hostIndex the index of this host in {@code layout}
 */
public record SwitchHostConfig(
        Deployment deployment, Wiring wiring, HostLayout layout, int hostIndex, SwitchLimits limits) {
    public SwitchHostConfig {
        if (hostIndex < 0 || hostIndex >= layout.addresses().size()) {
            throw new IllegalArgumentException("host index is " + hostIndex + "; expected 0 to "
                    + (layout.addresses().size() - 1));
        }
    }
}
