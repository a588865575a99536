package io.bulkhead.lab.judge;

import static io.bulkhead.lab.judge.Tolerances.CLOCK_SLACK_US;

import io.bulkhead.lab.evidence.PacketRecord;
import io.bulkhead.model.EnumNames;
import io.bulkhead.model.FlowState;
import java.util.List;

/**
 * A flow that is installed at time 0 keeps its paths and loses no packet, until a request changes it, a cut hits its
 * paths, a domain on them is compromised, or it is preempted.
 */
final class ContainmentCheck {
    private final Run run;

    ContainmentCheck(Run run) {
        this.run = run;
    }

    void check(FlowHistory flow) {
        if (!flow.hasStateAt(0, FlowState.INSTALLED)) {
            return;
        }
        TableState initial = flow.getTableAt(0);
        long untilUs = flow.findRequestUs(request -> request.sentUs() >= 0);
        for (TracedPath path : initial.getPaths()) {
            untilUs = Math.min(untilUs, run.faults().findFailureUs(path, 0));
            untilUs = Math.min(untilUs, run.faults().findCompromiseUs(path, 0));
        }
        for (TableState table : flow.getTables()) {
            if (table.startUs() > 0 && run.mayBePreempted(flow, table.startUs())) {
                untilUs = Math.min(untilUs, table.startUs());
            }
        }
        untilUs -= CLOCK_SLACK_US;
        for (TableState table : flow.getTables()) {
            if (table.startUs() > 0 && table.startUs() < untilUs && !hasSameLinks(table, initial)) {
                run.violations().add(Violation.BYSTANDER_PATH_CHANGED, flow, table.startUs(), "now " + getLinks(table));
                break;
            }
        }
        for (PacketRecord packets : flow.getPackets()) {
            if (packets.outcome() != PacketRecord.Outcome.DELIVERED
                    && packets.lastSentUs() >= 0
                    && packets.firstSentUs() + run.computeFlightTimeUs(packets.links()) < untilUs) {
                run.violations()
                        .add(
                                Violation.BYSTANDER_PACKET_LOST,
                                flow,
                                packets.firstSentUs(),
                                packets.count() + " " + EnumNames.formatName(packets.outcome()));
            }
        }
    }

    private static boolean hasSameLinks(TableState table, TableState initial) {
        return getLinks(table).equals(getLinks(initial))
                && table.getPaths().stream().allMatch(TracedPath::isComplete);
    }

    private static List<List<String>> getLinks(TableState table) {
        return table.getPaths().stream().map(TracedPath::links).toList();
    }
}
