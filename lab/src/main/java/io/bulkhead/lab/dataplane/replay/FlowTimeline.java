package io.bulkhead.lab.dataplane.replay;

import io.bulkhead.lab.dataplane.LabClock;
import io.bulkhead.lab.dataplane.replay.TableTracer.Walk;
import io.bulkhead.lab.evidence.PathRecord;
import io.bulkhead.lab.evidence.PathRecord.TablePath;
import io.bulkhead.softswitch.pipeline.FlowEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The matches of one direction of a flow over time, and the paths that the tables give it. */
final class FlowTimeline {
    /** A flow's ownership of the ingress entries for one match that were created in [fromNs, untilNs). */
    private static final class Claim {
        final FlowDeclaration declaration;
        long untilNs = Long.MAX_VALUE;

        // The latest walks.
        @Nullable
        Walk active;

        @Nullable
        Walk standby;

        Claim(FlowDeclaration declaration) {
            this.declaration = declaration;
        }
    }

    /** From {@code timeNs} on, {@code claim} takes precedence over the flow's others. */
    private record Step(long timeNs, Claim claim) {}

    private record Direction(String flowId, boolean isReverse) {
        Direction(FlowDeclaration declaration) {
            this(declaration.flowId(), declaration.isReverse());
        }
    }

    private final Direction direction;
    private final List<Step> steps = new ArrayList<>(1);

    private FlowTimeline(Direction direction) {
        this.direction = direction;
    }

    /** {@code declarations} are in time order. */
    static List<FlowTimeline> createTimelines(List<FlowDeclaration> declarations) {
        Map<Direction, FlowTimeline> timelines = new LinkedHashMap<>();
        Map<FlowHeaders, Claim> currentClaims = new HashMap<>();
        for (FlowDeclaration declaration : declarations) {
            Direction direction = new Direction(declaration);
            Claim claim = currentClaims.get(declaration.headers());
            if (claim == null || !new Direction(claim.declaration).equals(direction)) {
                if (claim != null) {
                    claim.untilNs = declaration.timeNs();
                }
                claim = new Claim(declaration);
                currentClaims.put(declaration.headers(), claim);
            }
            timelines.computeIfAbsent(direction, FlowTimeline::new).steps.add(new Step(declaration.timeNs(), claim));
        }
        return new ArrayList<>(timelines.values());
    }

    int getFirstDestination() {
        return steps.get(0).claim.declaration.headers().destination();
    }

    /** Returns the flow's paths at time 0, or when it is first declared, and each change until {@code endNs}. */
    List<PathRecord> tracePaths(TableTracer tracer, long timeZeroNs, long endNs) {
        List<PathRecord> records = new ArrayList<>();
        PathRecord last = null;
        long timeNs = Math.max(timeZeroNs, steps.get(0).timeNs);
        while (timeNs <= endNs) {
            Interval interval = new Interval(timeNs);
            PathRecord record = traceInstant(tracer, interval, LabClock.toEvidenceTimeUs(timeNs, timeZeroNs));
            if (last == null
                    || !Objects.equals(last.active(), record.active())
                    || !Objects.equals(last.standby(), record.standby())) {
                records.add(record);
                last = record;
            }
            timeNs = interval.untilNs;
        }
        return records;
    }

    private PathRecord traceInstant(TableTracer tracer, Interval interval, long timeUs) {
        for (int index = steps.size() - 1; index >= 0; index--) {
            Step step = steps.get(index);
            if (step.timeNs > interval.fromNs) {
                interval.endBy(step.timeNs);
                continue;
            }
            Claim claim = step.claim;
            Walk active = claim.active;
            if (active == null || active.untilNs() <= interval.fromNs) {
                Walk previous = active;
                active = tracer.traceFlow(claim.declaration, null, 0, interval.fromNs);
                claim.active = active;
                if (previous != null && previous.ingressEntry() != active.ingressEntry()) {
                    claim.standby = null;
                }
            }
            interval.endBy(active.untilNs());
            TablePath activePath = describeWalk(active, claim, false);
            if (activePath != null) {
                if (claim.standby == null || claim.standby.untilNs() <= interval.fromNs) {
                    claim.standby = active.hasDuplicate()
                            ? tracer.traceFlow(claim.declaration, null, 1, interval.fromNs)
                            : tracer.traceFlow(claim.declaration, active.ingressEntry(), 0, interval.fromNs);
                }
                interval.endBy(claim.standby.untilNs());
                return new PathRecord(
                        timeUs,
                        direction.flowId(),
                        direction.isReverse(),
                        activePath,
                        describeWalk(claim.standby, claim, active.hasDuplicate()));
            }
        }
        return new PathRecord(timeUs, direction.flowId(), direction.isReverse(), null, null);
    }

    private static @Nullable TablePath describeWalk(Walk walk, Claim claim, boolean isDuplicate) {
        FlowEntry entry = walk.ingressEntry();
        if (entry == null
                || entry.getCreatedNs() < claim.declaration.timeNs()
                || entry.getCreatedNs() >= claim.untilNs) {
            return null;
        }
        return new TablePath(PathReplay.formatPathId(walk.version()), walk.linkIds(), walk.isComplete(), isDuplicate);
    }
}
