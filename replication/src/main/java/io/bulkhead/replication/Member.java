package io.bulkhead.replication;

import java.net.InetSocketAddress;

/**
 * One replica of a group, as another replica reaches it.
 *
 * @param id the replica's ID, which must equal the common name (CN) of its certificate
 * @param address where to connect; may be unresolved, and may differ from one replica's configuration to the next
 */
public record Member(String id, InetSocketAddress address) {}
