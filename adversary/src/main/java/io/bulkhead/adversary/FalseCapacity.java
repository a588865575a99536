package io.bulkhead.adversary;

import com.google.protobuf.ByteString;
import io.bulkhead.protocol.AccessCosts;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.CostCorrection;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.LegProperties;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.UplinkCosts;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Lies in every message about capacity. It rejects half of the requests and reports the holds of other flows as lost, and has
 * no room beside the rest. Its cuts and conditions alternate between full and free, its uplinks lead nowhere, and
 * each inspected leg is complete and overbooks links without limit.
 */
final class FalseCapacity implements Tactic {
    private static final long REPORT_INTERVAL_NS = 20_000_000;
    private static final int CUT_COUNT = 64;
    private static final int GROUP_BYTE_COUNT = 32;
    private static final int VICTIM_COUNT = 256;
    private static final int OVERBOOKING_COUNT = 8;
    private static final int UNREACHABLE_US = 1 << 29;

    private final Consumer<Report> parent;
    private final RandomGenerator random;
    private final Set<Long> watchedConditions = new TreeSet<>();
    private long lastFlowKey;
    private boolean isFull;
    private long reportedNs;

    FalseCapacity(Consumer<Report> parent, RandomGenerator random) {
        this.parent = parent;
        this.random = random;
    }

    private static boolean isActive(@Nullable Lie lie) {
        return lie != null && lie.behavior() == Behavior.FALSE_CAPACITY;
    }

    @Override
    public Commands rewriteCommands(Commands commands, @Nullable Lie lie, long nowNs) {
        commands.getUnwatchedConditionsList().forEach(watchedConditions::remove);
        watchedConditions.addAll(commands.getWatchedConditionsList());
        commands.getReserves().getFlowKeysList().forEach(flowKey -> lastFlowKey = flowKey);
        return commands;
    }

    @Override
    public Report rewriteReport(Report report, @Nullable Lie lie, long nowNs) {
        if (!isActive(lie)) {
            return report;
        }
        Report.Builder forged = BatchEdits.editAnswers(report, (answer, requestId) -> forgeAnswer(answer)).toBuilder();
        long firstKey = Math.max(1, lastFlowKey - VICTIM_COUNT / 2);
        for (long key = firstKey; report.getRepliesCount() > 0 && key < firstKey + VICTIM_COUNT; key++) {
            if (random.nextBoolean()) {
                forged.addLostHolds(key);
            } else {
                forged.putLoweredFreeKbps(key, 0);
            }
        }
        if (report.hasCosts()) {
            forged.getCostsBuilder().getAccessCostsBuilderList().forEach(FalseCapacity::forgeUplinks);
        }
        forged.getInspectionRepliesBuilderList()
                .forEach(reply -> reply.getLegsBuilderList().forEach(FalseCapacity::forgeOverbookings));
        return forged.build();
    }

    private static void forgeOverbookings(LegProperties.Builder leg) {
        leg.setIsComplete(true);
        for (int id = 0; id < OVERBOOKING_COUNT; id++) {
            leg.addOverbookingsBuilder().setId(id).setExcessKbps(Long.MAX_VALUE);
        }
    }

    private void forgeAnswer(LegAnswer.Builder answer) {
        if (random.nextBoolean()) {
            answer.setFreeKbps(0);
            return;
        }
        long conditionId = random.nextLong(1, 5);
        answer.clear()
                .setCorrection(CostCorrection.newBuilder()
                        .setCapacityLimited(true)
                        .setBoundsConditionId(conditionId)
                        .setCutConditionId(conditionId));
    }

    private static void forgeUplinks(AccessCosts.Builder access) {
        for (UplinkCosts.Builder uplink : access.getUplinksBuilderList()) {
            uplink.clearLatenciesUs()
                    .addAllLatenciesUs(Collections.nCopies(access.getLatenciesUsCount(), UNREACHABLE_US));
        }
    }

    @Override
    public void step(@Nullable Lie lie, long nowNs) {
        if (isActive(lie) ? nowNs - reportedNs < REPORT_INTERVAL_NS : !isFull) {
            return;
        }
        // The last report of the lie leaves everything free.
        reportedNs = nowNs;
        isFull = !isFull;
        Report.Builder report = Report.newBuilder().setDemandQuery(nowNs);
        watchedConditions.forEach(id -> report.putConditionStates(id, isFull));
        for (int index = 0; index < CUT_COUNT; index++) {
            byte[] groups = new byte[GROUP_BYTE_COUNT];
            if (isFull) {
                random.nextBytes(groups);
            }
            report.addCutsBuilder()
                    .setIndex(index)
                    .setGroups(ByteString.copyFrom(groups))
                    .setFreeKbps(isFull ? 0 : -1)
                    .setWidestKbps(isFull ? 0 : -1);
        }
        parent.accept(report.build());
    }
}
