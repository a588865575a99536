package io.bulkhead.lab.judge;

import static io.bulkhead.lab.judge.Tolerances.NEVER;

import com.google.common.collect.Lists;
import io.bulkhead.lab.flat.FlatNetwork;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * At time 0 and at the end, both directions of an installed bidirectional flow use the same links, and the installed
 * members of a diversity group are disjoint.
 */
final class RelatedPathsCheck {
    private record Member(FlowHistory flow, List<TracedPath> paths) {}

    private final Run run;
    private final FlatNetwork network;

    RelatedPathsCheck(Run run) {
        this.run = run;
        network = run.network();
    }

    void check() {
        checkAt(0);
        checkAt(run.endUs());
    }

    private void checkAt(long timeUs) {
        boolean isEnd = timeUs > 0;
        Map<String, List<Member>> groups = new HashMap<>();
        for (FlowHistory flow : run.flows()) {
            FlowSpec spec = flow.findFlowInState(isEnd ? NEVER : 0, FlowState.INSTALLED);
            if (spec == null || (isEnd && run.isUnsettled(flow))) {
                continue;
            }
            Findings findings = isEnd ? run.getFindingsAtEnd(flow) : run.violations();
            List<TracedPath> paths = flow.getTableAt(timeUs).getPaths();
            FlowHistory reverse = flow.getReverse();
            if (spec.getBidirectional() && reverse != null) {
                List<List<String>> forwardLinks =
                        paths.stream().map(TracedPath::links).toList();
                List<List<String>> reverseLinks = reverse.getTableAt(timeUs).getPaths().stream()
                        .map(path -> Lists.reverse(path.links()))
                        .toList();
                if (!forwardLinks.equals(reverseLinks)) {
                    findings.add(
                            Violation.DIRECTIONS_DIFFER,
                            flow,
                            timeUs,
                            forwardLinks + ", and back over " + reverseLinks);
                }
            }
            if (!spec.getDiversityGroup().isEmpty()) {
                List<Member> members = groups.computeIfAbsent(spec.getDiversityGroup(), unused -> new ArrayList<>());
                for (Member other : members) {
                    findSharedRisk(paths, other.paths())
                            .ifPresent(risk -> findings.add(
                                    Violation.GROUP_NOT_DIVERSE,
                                    flow,
                                    timeUs,
                                    "it shares " + risk + " with flow "
                                            + other.flow().getId()));
                }
                members.add(new Member(flow, paths));
            }
        }
    }

    /** Either member may have been placed first, so the end switches of both are exempt. */
    private Optional<String> findSharedRisk(List<TracedPath> paths, List<TracedPath> otherPaths) {
        IntList otherRisks = IntList.of(streamRisks(otherPaths).toArray());
        return streamRisks(paths)
                .filter(otherRisks::contains)
                .mapToObj(network::getRiskName)
                .findFirst();
    }

    private IntStream streamRisks(List<TracedPath> paths) {
        return paths.stream()
                .flatMapToInt(path -> network.getRisks(path.arcs(), List.of(Diversity.SRLG, Diversity.NODE))
                        .intStream());
    }
}
