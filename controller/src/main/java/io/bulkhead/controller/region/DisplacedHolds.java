package io.bulkhead.controller.region;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.protocol.Report;
import java.util.BitSet;
import java.util.function.LongPredicate;

/** Relays what the children report about the holds of the requests that the region has answered. */
final class DisplacedHolds {
    /** A child that has ended a flow's hold this often becomes a last resort for it, before the parent blames the region. */
    private static final int MAX_LOSS_COUNT = 4;

    private static final long MEMORY_NS = 10_000_000_000L;

    private record Loss(long flowKey, int domain) {}

    private final RegionContext context;
    private final RegionHolds holds;
    private final UpwardReport report;
    private final LongPredicate isNegotiating;
    private final Multiset<Loss> losses = HashMultiset.create();
    private long lossesExpiryNs;

    DisplacedHolds(RegionContext context, RegionHolds holds, UpwardReport report, LongPredicate isNegotiating) {
        this.context = context;
        this.holds = holds;
        this.report = report;
        this.isNegotiating = isNegotiating;
    }

    void onChildReport(Child child, Report childReport) {
        for (long flowKey : childReport.getLostHoldsList()) {
            if (isNegotiating.test(flowKey)) {
                recordLoss(flowKey, child.number);
            } else if (holds.isHeldIn(flowKey, child.number) || holds.takeUnconfirmedRelease(flowKey, child.number)) {
                recordLoss(flowKey, child.number);
                endHold(flowKey);
            }
        }
        childReport.getLoweredFreeKbpsMap().forEach((flowKey, freeKbps) -> {
            if (holds.isHeldIn(flowKey, child.number)) {
                report.editAwaited().putLoweredFreeKbps(flowKey, freeKbps);
            }
        });
    }

    /** Releases the hold of an answered request, and tells the parent. */
    void endHold(long flowKey) {
        holds.dropHold(flowKey);
        report.editAwaited().addLostHolds(flowKey);
    }

    private void recordLoss(long flowKey, int domain) {
        expireLosses();
        if (losses.isEmpty()) {
            lossesExpiryNs = context.environment().getTimeNs() + MEMORY_NS;
        }
        losses.add(new Loss(flowKey, domain));
    }

    private void expireLosses() {
        if (context.environment().getTimeNs() >= lossesExpiryNs) {
            losses.clear();
        }
    }

    /** Returns {@code lastResorts}, and the children that keep ending the flow's holds. */
    BitSet addLastResorts(long flowKey, BitSet lastResorts) {
        expireLosses();
        if (losses.isEmpty()) {
            return lastResorts;
        }
        BitSet domains = (BitSet) lastResorts.clone();
        for (Child child : context.children().getAll()) {
            if (losses.count(new Loss(flowKey, child.number)) >= MAX_LOSS_COUNT) {
                domains.set(child.number);
            }
        }
        return domains;
    }
}
