package io.bulkhead.lab.dataplane.replay;

import io.bulkhead.lab.dataplane.LabClock;
import io.bulkhead.lab.evidence.PathRecord;
import io.bulkhead.lab.evidence.PathRecord.TablePath;
import io.bulkhead.model.network.Link;
import io.bulkhead.softswitch.link.Wiring;
import io.bulkhead.softswitch.pipeline.FlowEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replays table changes, and reports each flow's paths at time 0 and after every change that alters them.
 *
 * <p>The active path starts at the best ingress entry that has a cookie, and the standby at the next one. While a
 * flow's match changes, the paths are those of the most recently declared match that has an entry.
 */
public final class PathReplay {
    /** About 40 MiB of changes, and dozens for each switch of a large network. */
    private static final int INITIAL_BATCH_SIZE = 250_000;

    /** A flow's ownership of the ingress entries for one match that were created in [fromNs, untilNs). */
    private static final class Claim {
        final Flow flow;
        final FlowHeaders headers;
        final long fromNs;
        long untilNs = Long.MAX_VALUE;

        @Nullable
        Walk active;

        @Nullable
        Walk standby;

        Claim(Flow flow, FlowDeclaration declaration) {
            this.flow = flow;
            headers = declaration.headers();
            fromNs = declaration.timeNs();
        }
    }

    private final class Flow {
        final String id;

        /** The most recently declared is first. */
        final List<Claim> claims = new ArrayList<>(1);

        @Nullable
        PathRecord lastRecord;

        boolean isStale;

        Flow(String id) {
            this.id = id;
        }

        void markStale() {
            if (!isStale) {
                isStale = true;
                staleFlows.add(this);
            }
        }
    }

    private final List<Link> links;
    private final TableTracer tracer;
    private final long timeZeroNs;
    private final Consumer<PathRecord> output;
    private final Queue<FlowDeclaration> pendingDeclarations;
    private final Map<String, Flow> flows = new HashMap<>();
    private final Map<FlowHeaders, Claim> currentClaims = new HashMap<>();
    private final Queue<Flow> staleFlows = new ArrayDeque<>();
    private final List<TableChange> initialChanges = new ArrayList<>();
    private boolean hasPassedTimeZero;

    /** {@code declarations} are in time order. */
    public PathReplay(Wiring wiring, List<FlowDeclaration> declarations, long timeZeroNs, Consumer<PathRecord> output) {
        links = wiring.getNetwork().links();
        tracer = new TableTracer(wiring);
        pendingDeclarations = new ArrayDeque<>(declarations);
        this.timeZeroNs = timeZeroNs;
        this.output = output;
    }

    /** Changes come in time order, starting from empty tables. */
    public void applyChange(TableChange change) {
        advanceTime(change.timeNs());
        if (hasPassedTimeZero) {
            tracer.applyChange(change);
            reportStaleFlows(change.timeNs());
            return;
        }
        initialChanges.add(change);
        if (initialChanges.size() == INITIAL_BATCH_SIZE) {
            applyInitialChanges();
        }
    }

    /** Reports what happened up to {@code timeNs} without a table change. Call it after the last change. */
    public void advanceTime(long timeNs) {
        if (!hasPassedTimeZero && timeNs > timeZeroNs) {
            applyInitialChanges();
            applyDeclarations(timeZeroNs);
            hasPassedTimeZero = true;
            reportStaleFlows(timeZeroNs);
        }
        applyDeclarations(timeNs);
    }

    /** Returns the {@code path_id} of the packets that an ingress entry with {@code cookie} forwards. */
    public static String formatPathId(long cookie) {
        return Long.toUnsignedString(cookie);
    }

    private void applyInitialChanges() {
        tracer.applyInitialChanges(initialChanges);
        initialChanges.clear();
    }

    private void applyDeclarations(long timeNs) {
        while (!pendingDeclarations.isEmpty() && pendingDeclarations.element().timeNs() <= timeNs) {
            FlowDeclaration declaration = pendingDeclarations.remove();
            Flow flow = flows.computeIfAbsent(declaration.flowId(), Flow::new);
            Claim claim = currentClaims.get(declaration.headers());
            if (claim == null || claim.flow != flow) {
                if (claim != null) {
                    claim.untilNs = declaration.timeNs();
                }
                claim = new Claim(flow, declaration);
                currentClaims.put(claim.headers, claim);
            }
            flow.claims.remove(claim);
            flow.claims.add(0, claim);
            flow.markStale();
            reportStaleFlows(declaration.timeNs());
        }
    }

    private void reportStaleFlows(long timeNs) {
        while (hasPassedTimeZero && !staleFlows.isEmpty()) {
            Flow flow = staleFlows.remove();
            flow.isStale = false;
            PathRecord record = traceFlow(flow, LabClock.toEvidenceTimeUs(timeNs, timeZeroNs));
            PathRecord last = flow.lastRecord;
            if (last == null
                    || !Objects.equals(last.active(), record.active())
                    || !Objects.equals(last.standby(), record.standby())) {
                flow.lastRecord = record;
                output.accept(record);
            }
        }
    }

    private PathRecord traceFlow(Flow flow, long timeUs) {
        for (Claim claim : flow.claims) {
            Walk active = claim.active;
            if (active == null || active.isStale) {
                Walk previous = active;
                active = tracer.traceFlow(claim.headers, null, flow::markStale);
                claim.active = active;
                if (previous != null && previous.ingressEntry != active.ingressEntry) {
                    claim.standby = null;
                }
            }
            TablePath activePath = describeWalk(active, claim);
            if (activePath != null) {
                if (claim.standby == null || claim.standby.isStale) {
                    claim.standby = tracer.traceFlow(claim.headers, active.ingressEntry, flow::markStale);
                }
                return new PathRecord(timeUs, flow.id, activePath, describeWalk(claim.standby, claim));
            }
        }
        return new PathRecord(timeUs, flow.id, null, null);
    }

    private @Nullable TablePath describeWalk(Walk walk, Claim claim) {
        FlowEntry entry = walk.ingressEntry;
        if (entry == null || entry.getCreatedNs() < claim.fromNs || entry.getCreatedNs() >= claim.untilNs) {
            return null;
        }
        String[] linkIds = new String[walk.linkIndexes.size()];
        Arrays.setAll(
                linkIds, index -> links.get(walk.linkIndexes.getInt(index)).id());
        return new TablePath(formatPathId(entry.getCookie()), List.of(linkIds), walk.isComplete);
    }
}
