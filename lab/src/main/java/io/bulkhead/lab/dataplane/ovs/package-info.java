/**
 * The lab's network on stock Open vSwitch: one daemon per domain, veth links, and a Linux host per endpoint.
 *
 * <p>The namespaces have no names, so the kernel removes them however the lab ends. Table changes come from each
 * bridge's flow monitor, and are timestamped when read. Packets come from a capture of every port, so their links and
 * delivery are observed, but their {@code path_id} and the kind of a loss are inferred.
 */
@NullMarked
package io.bulkhead.lab.dataplane.ovs;

import org.jspecify.annotations.NullMarked;
