/**
 * An OpenFlow 1.3 switch that forwards Ethernet frames over emulated links. It knows nothing about Bulkhead's labels or
 * controllers, and is fail-secure.
 *
 * <p>It has 16 tables, masked matches from the port to TCP, UDP, ARP and MPLS, groups (all, indirect and fast
 * failover), meters with one drop band, and controller roles. Timeouts, packet buffers, select groups, queue
 * statistics, a second VLAN tag, IPv6, port-mod and table-mod get the specification's error. Actions are not checked
 * for consistency with the match. {@code OvsDifferentialIT} compares it with Open vSwitch.
 */
package io.bulkhead.softswitch;
