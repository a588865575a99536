/**
 * OpenFlow 1.3 in wire format, one message to a byte array. The messages of a reroute and of a counter poll are written
 * and read here without intermediate objects (journal/openflow-driver.md); openflowj handles all others.
 */
package io.bulkhead.openflow.wire;
