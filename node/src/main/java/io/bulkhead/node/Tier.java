package io.bulkhead.node;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.controller.Controller;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.leadership.HandoverPolicy;
import io.bulkhead.controller.leadership.PeerLinks;
import io.bulkhead.replication.Replica;
import io.bulkhead.replication.StoreContents;
import java.util.Set;
import java.util.function.ObjDoubleConsumer;

/** What differs between a region's replica and a domain's. Every method runs on the controller's thread. */
interface Tier {
    /** Builds the controller of a new term, and connects it to the peers. */
    Controller startTerm(ByteString inventory, StoreContents store, Environment environment)
            throws InvalidProtocolBufferException;

    /** Undoes as much of {@link #startTerm} as succeeded. */
    void endTerm();

    /** Tells a follower of the inventory that its group has stored. */
    default void followInventory(ByteString inventory) throws InvalidProtocolBufferException {}

    PeerLinks getLinks();

    /** See {@link HandoverPolicy.Followers#startRelay}. Only a region has children. */
    default void startRelay(Replica replica, long term, String followerId, Set<String> reachedChildren) {}

    default void stopRelay(Set<String> reachedChildren) {}

    InventoryRules getInventoryRules();

    /** Reports the metrics that a follower has too. */
    void collectMetrics(ObjDoubleConsumer<String> collector);
}
