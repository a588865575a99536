package io.bulkhead.openflow.pipeline;

import static io.bulkhead.openflow.pipeline.Instructions.FACTORY;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.projectfloodlight.openflow.protocol.OFMessage;

/**
 * Changes to one switch, in phases: an entry needs its meter to exist, an addition precedes the deletion of what it
 * replaces, and deleting a meter deletes the entries that still use it.
 */
public final class ChangeSet {
    /** The transaction ID of every change, and of the barriers between phases. */
    public static final long CHANGE_XID = 0;

    private static final OFMessage PHASE_BARRIER =
            FACTORY.buildBarrierRequest().setXid(CHANGE_XID).build();

    final List<OFMessage> meterWrites = new ArrayList<>();
    final List<OFMessage> entryWrites = new ArrayList<>();
    final List<OFMessage> entryDeletions = new ArrayList<>();
    final List<OFMessage> meterDeletions = new ArrayList<>();

    ChangeSet() {}

    public boolean isEmpty() {
        return meterWrites.isEmpty() && entryWrites.isEmpty() && entryDeletions.isEmpty() && meterDeletions.isEmpty();
    }

    /** A switch may reorder messages between barriers, so one separates each two phases that have messages. */
    public void forEachMessage(Consumer<OFMessage> consumer) {
        boolean needsBarrier = false;
        for (List<OFMessage> phase : List.of(meterWrites, entryWrites, entryDeletions, meterDeletions)) {
            if (!phase.isEmpty()) {
                if (needsBarrier) {
                    consumer.accept(PHASE_BARRIER);
                }
                phase.forEach(consumer);
                needsBarrier = true;
            }
        }
    }
}
