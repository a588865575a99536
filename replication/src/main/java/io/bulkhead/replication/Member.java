package io.bulkhead.replication;

import java.net.InetSocketAddress;
import java.util.function.Supplier;

/**
 * One replica of a group, as another replica reaches it.
 *
 * @param id the replica's ID, which must equal the common name (CN) of its certificate
 * @param address is asked where to connect at each attempt; may be unresolved, and may differ from one replica's configuration to the next
 */
public record Member(String id, Supplier<InetSocketAddress> address) {
    public Member(String id, InetSocketAddress address) {
        this(id, () -> address);
    }
}
