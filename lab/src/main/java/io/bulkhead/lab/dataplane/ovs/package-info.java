/** The lab's network on stock Open vSwitch: one daemon per domain, veth links, and a Linux host per endpoint. */
@NullMarked
package io.bulkhead.lab.dataplane.ovs;

import org.jspecify.annotations.NullMarked;
