package io.bulkhead.controller.parent.child;

import io.bulkhead.protocol.Hello;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;

/** The ports and endpoints that a child has listed as unread in every Hello to this leader. They may have rules of a lost log. */
public final class UnreadElements {
    private final Set<Integer> ports = new TreeSet<>();
    private final Set<Integer> endpoints = new TreeSet<>();

    /** Reported as working since, so their switches are read. */
    private final BitSet workingPorts = new BitSet();

    /** The legs of the hops in use that the latest Hello lacked at an unread port. The child cannot report on them. */
    public final Set<Long> legIds = new TreeSet<>();

    private boolean hasHello;

    /** Returns whether {@code hello} omits an element that all earlier ones listed. */
    public boolean recordHello(Hello hello) {
        if (!hasHello) {
            hasHello = true;
            ports.addAll(hello.getUnreadPortsList());
            endpoints.addAll(hello.getUnreadEndpointsList());
            return false;
        }
        boolean hasReadPort = ports.retainAll(new HashSet<>(hello.getUnreadPortsList()));
        return endpoints.retainAll(new HashSet<>(hello.getUnreadEndpointsList())) || hasReadPort;
    }

    void markPortWorking(int port) {
        workingPorts.set(port);
    }

    /** Returns whether this leader has seen all that the child's switches had before it. */
    public boolean isFullyRead() {
        return hasHello && ports.isEmpty() && endpoints.isEmpty();
    }

    public boolean isPortUnread(int port) {
        return ports.contains(port) && !workingPorts.get(port);
    }

    /** Such a child cannot have noticed that its own log is old. */
    public boolean hasReadNoPort() {
        return !ports.isEmpty() && workingPorts.isEmpty();
    }

    /** Returns a Hello that has only the unread elements. */
    public Hello toHello() {
        return Hello.newBuilder()
                .addAllUnreadPorts(ports)
                .addAllUnreadEndpoints(endpoints)
                .build();
    }
}
