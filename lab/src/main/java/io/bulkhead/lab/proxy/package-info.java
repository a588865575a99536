/**
 * TCP proxies that let the lab isolate a process or delay its traffic without privileges.
 *
 * <p>An isolated process gets no error, and the held bytes arrive after the reconnection, as TCP's retransmissions
 * would. Unlike in a real partition, a new connection completes its handshake and then stalls. One thread relays all
 * connections, which adds latency, so a run interposes only the proxies that it needs.
 */
@NullMarked
package io.bulkhead.lab.proxy;

import org.jspecify.annotations.NullMarked;
