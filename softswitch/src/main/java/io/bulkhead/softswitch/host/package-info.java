/**
 * The switch-host process: threads, controller connections and the UDP tunnels between hosts.
 *
 * <p>Each thread runs a partition of whole domains. A host needs three file descriptors for each switch. The tunnels
 * acknowledge and retransmit, and check the source address, but are neither authenticated nor encrypted.
 */
@NullMarked
package io.bulkhead.softswitch.host;

import org.jspecify.annotations.NullMarked;
