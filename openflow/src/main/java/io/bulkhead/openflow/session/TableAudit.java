package io.bulkhead.openflow.session;

import com.google.protobuf.ByteString;
import io.bulkhead.openflow.DataPlane.AuditResult;
import io.bulkhead.openflow.pipeline.DesiredTables;
import io.bulkhead.openflow.pipeline.Difference;
import io.bulkhead.openflow.pipeline.MeterDeviations;
import io.bulkhead.openflow.wire.FlowMods;
import io.bulkhead.openflow.wire.MeterMods;
import io.bulkhead.openflow.wire.Wire;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** One comparison of a synchronized switch with its desired state. Changes are sent meanwhile, and do not wait for it. */
final class TableAudit {
    final TableRead read;

    /** The read may or may not include these, so their rules are left to the next audit. */
    private final List<byte[]> concurrentChanges = new ArrayList<>();

    /** The barrier keeps earlier changes ahead of the read. */
    TableAudit(SwitchSession session) {
        session.sendRequest(Requests.BARRIER);
        read = new TableRead(session);
    }

    void addConcurrentChanges(List<byte[]> changes) {
        concurrentChanges.addAll(changes);
    }

    /** Requires a complete read. {@code countsStaleSegments} is false while an earlier leader's segments may remain. */
    AuditResult compareWith(DesiredTables tables, MeterDeviations deviations, boolean countsStaleSegments) {
        Set<ByteString> changedRules = new HashSet<>();
        for (byte[] change : omitBarriers(concurrentChanges)) {
            changedRules.add(ByteString.copyFrom(createDeletion(change)));
        }
        Predicate<byte[]> isExcluded = repair -> changedRules.contains(ByteString.copyFrom(createDeletion(repair)))
                || tables.getCapacity().isRejected(repair);
        Difference difference = tables.compareWith(read.entries, read.meters);
        difference.excludeDeviations(isExcluded);
        List<byte[]> repairs = difference.toChanges(countsStaleSegments).toMessages();
        List<byte[]> missingRules = new ArrayList<>();
        int unexpectedCount = 0;
        for (byte[] repair : omitBarriers(repairs)) {
            if (isExcluded.test(repair)) {
                continue;
            }
            if (Arrays.equals(repair, createDeletion(repair))) {
                unexpectedCount++;
            } else {
                missingRules.add(repair);
            }
        }
        List<byte[]> missingEntries =
                missingRules.stream().filter(TableAudit::isFlowMod).toList();
        return new AuditResult(
                missingRules.size(),
                deviations.recordAudit(difference),
                unexpectedCount,
                DesiredTables.collectActiveVersions(missingEntries));
    }

    private static List<byte[]> omitBarriers(List<byte[]> messages) {
        return messages.stream()
                .filter(message -> Wire.getType(message) != Wire.BARRIER_REQUEST)
                .toList();
    }

    /** All changes of one rule have the same deletion. */
    private static byte[] createDeletion(byte[] change) {
        return isFlowMod(change)
                ? FlowMods.createDeletion(change)
                : MeterMods.createDeletion(MeterMods.getMeterId(change));
    }

    private static boolean isFlowMod(byte[] message) {
        return Wire.getType(message) == Wire.FLOW_MOD;
    }
}
