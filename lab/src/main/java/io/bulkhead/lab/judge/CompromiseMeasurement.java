package io.bulkhead.lab.judge;

import static io.bulkhead.lab.judge.Tolerances.NEVER;

import io.bulkhead.lab.evidence.PacketRecord;
import io.bulkhead.lab.flat.FlatNetwork;
import java.util.List;
import java.util.stream.Stream;

/** Measures how many transit flows one compromised domain holds or attracts, and how soon those that it harms leave. */
final class CompromiseMeasurement {
    /** The first time during the compromise that a flow's active path was in the domain. */
    private record Visit(FlowHistory flow, long startUs, long endUs) {}

    private final Run run;
    private final FlatNetwork network;
    private final int domain;
    private final long startUs;
    private final long endUs;

    CompromiseMeasurement(Run run, int domain, long startUs) {
        this.run = run;
        this.network = run.network();
        this.domain = domain;
        this.startUs = startUs;
        endUs = run.faults().getCompromised(domain).findEndUs(startUs);
    }

    Measures.Compromise measure() {
        List<Visit> visits = run.flows().parallelStream()
                .filter(this::isTransit)
                .flatMap(this::findVisit)
                .toList();
        long attractedCount =
                visits.stream().filter(visit -> visit.startUs() > startUs).count();
        return new Measures.Compromise(
                startUs,
                network.getNetwork().domains().get(domain).id(),
                visits.size() - attractedCount,
                attractedCount,
                new Durations(visits.stream()
                        .filter(this::hasLoss)
                        .mapToLong(visit -> Durations.between(visit.startUs(), visit.endUs()))));
    }

    private boolean isTransit(FlowHistory flow) {
        return flow.getPossibleFlows(startUs, endUs).stream()
                .flatMap(spec -> Stream.of(spec.getSource(), spec.getDestination()))
                .noneMatch(endpoint -> network.getDomain(network.getEndpointSwitch(endpoint)) == domain);
    }

    private Stream<Visit> findVisit(FlowHistory flow) {
        return flow.getTables().stream()
                .filter(table -> table.overlaps(startUs, endUs - 1) && isInside(table))
                .limit(1)
                .map(entry -> new Visit(
                        flow,
                        Math.max(entry.startUs(), startUs),
                        flow.getTables().stream()
                                .filter(table -> table.startUs() > entry.startUs() && !isInside(table))
                                .mapToLong(TableState::startUs)
                                .findFirst()
                                .orElse(NEVER)));
    }

    private boolean isInside(TableState table) {
        TracedPath active = table.active();
        return active != null && active.entersDomain(network, domain);
    }

    /** A packet lost on a failed link is the cut's doing. */
    private boolean hasLoss(Visit visit) {
        return visit.flow().getPackets().stream()
                .anyMatch(packets -> packets.outcome() != PacketRecord.Outcome.DELIVERED
                        && packets.outcome() != PacketRecord.Outcome.LINK_DOWN
                        && packets.lastSentUs() >= visit.startUs()
                        && packets.firstSentUs() < Math.min(visit.endUs(), endUs));
    }
}
