package io.bulkhead.lab.judge;

import static io.bulkhead.lab.judge.Tolerances.CLOCK_SLACK_US;
import static io.bulkhead.lab.judge.Tolerances.NEVER;

import io.bulkhead.lab.evidence.PacketRecord;
import io.bulkhead.lab.evidence.PathRecord;
import io.bulkhead.lab.evidence.PathRecord.TablePath;
import io.bulkhead.lab.evidence.RequestRecord;
import io.bulkhead.lab.evidence.StateRecord;
import io.bulkhead.lab.flat.FlatNetwork;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.match.PacketMatches;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All the evidence about one flow ID, in time order. */
final class FlowHistory {
    /** A put, and the time during which the switch tables may implement it. Tables do not show revisions. */
    record Revision(FlowSpec flow, long fromUs, long untilUs) {}

    private final String id;
    private final List<RequestRecord> requests;
    private final List<StateRecord> states;
    private final List<PacketRecord> packets;
    private final List<Revision> revisions = new ArrayList<>();
    private final List<TableState> tables = new ArrayList<>();
    private @Nullable FlowHistory reverse;

    static FlowHistory create(
            FlatNetwork network,
            String id,
            List<RequestRecord> requests,
            List<StateRecord> states,
            List<PathRecord> paths,
            List<PacketRecord> packets) {
        Map<Boolean, List<PathRecord>> pathsByDirection =
                paths.stream().collect(Collectors.partitioningBy(PathRecord::isReverse));
        FlowHistory forward = new FlowHistory(
                network, id, requests, states, pathsByDirection.getOrDefault(false, List.of()), packets);
        if (requests.stream().anyMatch(FlowHistory::isBidirectional)) {
            forward.reverse = new FlowHistory(
                    network,
                    id + " (reverse)",
                    requests.stream().map(FlowHistory::reverseRequest).toList(),
                    states.stream().map(forward::reverseState).toList(),
                    pathsByDirection.getOrDefault(true, List.of()),
                    List.of());
        }
        return forward;
    }

    private FlowHistory(
            FlatNetwork network,
            String id,
            List<RequestRecord> requests,
            List<StateRecord> states,
            List<PathRecord> paths,
            List<PacketRecord> packets) {
        this.id = id;
        this.requests = sortByTime(requests, RequestRecord::sentUs);
        this.states = sortByTime(states, StateRecord::timeUs);
        this.packets = packets;
        List<PathRecord> sortedPaths = sortByTime(paths, PathRecord::timeUs);
        for (RequestRecord request : this.requests) {
            FlowSpec flow = request.flow();
            if (flow != null) {
                revisions.add(new Revision(flow, request.sentUs() - CLOCK_SLACK_US, findReplacementUs(request)));
            }
        }
        tables.add(new TableState(-NEVER, getStartUs(sortedPaths, 0), null, null));
        for (int i = 0; i < sortedPaths.size(); i++) {
            PathRecord record = sortedPaths.get(i);
            tables.add(new TableState(
                    record.timeUs(),
                    getStartUs(sortedPaths, i + 1),
                    trace(network, record.active(), record.timeUs()),
                    trace(network, record.standby(), record.timeUs())));
        }
    }

    String getId() {
        return id;
    }

    /** Returns the replies as a flow of their own, or null if no revision is bidirectional. */
    @Nullable
    FlowHistory getReverse() {
        return reverse;
    }

    Stream<FlowHistory> streamDirections() {
        return reverse == null ? Stream.of(this) : Stream.of(this, reverse);
    }

    List<RequestRecord> getRequests() {
        return requests;
    }

    List<StateRecord> getStates() {
        return states;
    }

    List<PacketRecord> getPackets() {
        return packets;
    }

    List<Revision> getRevisions() {
        return revisions;
    }

    /** Returns states that cover all time without gaps. The first has no paths. */
    List<TableState> getTables() {
        return tables;
    }

    TableState getTableAt(long timeUs) {
        int index = tables.size() - 1;
        while (tables.get(index).startUs() > timeUs) {
            index--;
        }
        return tables.get(index);
    }

    /** Returns the last time up to {@code timeUs} at which the path was complete, or else the time of its appearance. */
    long findLastCompleteUs(String pathId, long timeUs) {
        long foundUs = NEVER;
        for (TableState table : tables) {
            for (TracedPath path : table.getPaths()) {
                // A state that starts at timeUs may follow the one that is being judged.
                if (table.startUs() < timeUs && path.id().equals(pathId)) {
                    foundUs = path.isComplete() ? table.endUs() : Math.min(foundUs, table.startUs());
                }
            }
        }
        return Math.min(foundUs, timeUs);
    }

    TableState getFinalTable() {
        return tables.get(tables.size() - 1);
    }

    @Nullable
    StateRecord findStateAt(long timeUs) {
        for (int i = states.size() - 1; i >= 0; i--) {
            if (states.get(i).timeUs() <= timeUs) {
                return states.get(i);
            }
        }
        return null;
    }

    boolean hasStateAt(long timeUs, FlowState expected) {
        StateRecord state = findStateAt(timeUs);
        return state != null && state.state() == expected;
    }

    /** Returns whether the client saw one revision refused throughout the range, and sent no later request by its end. */
    boolean isRefusedThroughout(long fromUs, long toUs) {
        StateRecord first = findStateAt(fromUs);
        if (first == null || first.state() != FlowState.REFUSED) {
            return false;
        }
        RequestRecord refused = findRequest(first);
        return refused != null
                && findRequestUs(request -> request.sentUs() > refused.sentUs()) > toUs
                && findStateUs(state -> state.timeUs() > fromUs && state.state() != FlowState.REFUSED) > toUs;
    }

    /** Returns each time at which the client saw the flow become preempted. */
    LongStream streamPreemptionTimesUs() {
        return IntStream.range(0, states.size())
                .filter(index -> isPreempted(states.get(index)) && (index == 0 || !isPreempted(states.get(index - 1))))
                .mapToLong(index -> states.get(index).timeUs());
    }

    /** Returns whether the flow showed as preempted at {@code timeUs}, or began to within a grace period of it. */
    boolean showsPreemption(long timeUs) {
        return isPreempted(findStateAt(timeUs))
                || streamPreemptionTimesUs().anyMatch(startUs -> Math.abs(startUs - timeUs) <= Tolerances.GRACE_US);
    }

    private static boolean isPreempted(@Nullable StateRecord state) {
        return state != null && state.state() == FlowState.REFUSED && "preempted".equals(state.reason());
    }

    /** Returns the time of the first state that matches. */
    long findStateUs(Predicate<StateRecord> condition) {
        return states.stream()
                .filter(condition)
                .mapToLong(StateRecord::timeUs)
                .findFirst()
                .orElse(NEVER);
    }

    /** Returns when the first request that matches was sent. */
    long findRequestUs(Predicate<RequestRecord> condition) {
        return requests.stream()
                .filter(condition)
                .mapToLong(RequestRecord::sentUs)
                .findFirst()
                .orElse(NEVER);
    }

    /** Returns the request that {@code state} answers. An unacknowledged one may have any revision. */
    @Nullable
    RequestRecord findRequest(StateRecord state) {
        RequestRecord unacknowledged = null;
        for (RequestRecord request : requests) {
            Long revision = request.revision();
            if (revision == null) {
                unacknowledged = request;
            } else if (revision == state.revision()) {
                return request;
            }
        }
        return unacknowledged;
    }

    /** Returns what was requested, if the client saw the flow in state {@code expected} at {@code timeUs}. */
    @Nullable
    FlowSpec findFlowInState(long timeUs, FlowState expected) {
        StateRecord state = findStateAt(timeUs);
        RequestRecord request = state == null || state.state() != expected ? null : findRequest(state);
        return request == null ? null : request.flow();
    }

    /** Returns the puts that the tables may implement at some time in the range, or else all puts. */
    List<FlowSpec> getPossibleFlows(long fromUs, long toUs) {
        List<FlowSpec> flows = new ArrayList<>(1);
        for (Revision revision : revisions) {
            if (revision.fromUs() <= toUs && revision.untilUs() > fromUs) {
                flows.add(revision.flow());
            }
        }
        return flows.isEmpty() ? revisions.stream().map(Revision::flow).toList() : flows;
    }

    /** Returns whether a delete, or a put with another match, may have been under way or done at {@code timeUs}. */
    boolean isMatchWithdrawn(long timeUs) {
        for (int i = 0; i < requests.size() && requests.get(i).sentUs() <= timeUs + CLOCK_SLACK_US; i++) {
            FlowSpec flow = requests.get(i).flow();
            FlowSpec previous = i == 0 ? null : requests.get(i - 1).flow();
            boolean withdraws = flow == null || (previous != null && !PacketMatches.haveSameMatch(flow, previous));
            if (withdraws && timeUs <= findInstallationUs(requests.get(i)) + CLOCK_SLACK_US) {
                return true;
            }
        }
        return false;
    }

    /** Returns when the client first saw the revision of {@code request}, or a later one, installed. */
    long findInstallationUs(RequestRecord request) {
        Long revision = request.revision();
        return findStateUs(
                state -> revision != null && state.revision() >= revision && state.state() == FlowState.INSTALLED);
    }

    private long findReplacementUs(RequestRecord request) {
        Long revision = request.revision();
        return CLOCK_SLACK_US
                + findStateUs(state ->
                        revision != null && state.revision() > revision && state.state() == FlowState.INSTALLED);
    }

    private @Nullable TracedPath trace(FlatNetwork network, @Nullable TablePath path, long timeUs) {
        if (path == null) {
            return null;
        }
        if (revisions.isEmpty()) {
            throw new IllegalArgumentException("paths.jsonl has a path of flow " + id + ", which was never requested");
        }
        return TracedPath.trace(network, path, getPossibleFlows(-NEVER, timeUs));
    }

    private static boolean isBidirectional(@Nullable RequestRecord request) {
        return request != null && request.flow() != null && request.flow().getBidirectional();
    }

    /** For the replies, a one-way put is a delete. */
    private static RequestRecord reverseRequest(RequestRecord request) {
        FlowSpec flow = request.flow();
        FlowSpec reversed = flow == null || !flow.getBidirectional() ? null : PacketMatches.reverseSpec(flow);
        return new RequestRecord(request.flowId(), reversed, request.sentUs(), request.ackedUs(), request.revision());
    }

    private StateRecord reverseState(StateRecord state) {
        return isBidirectional(findRequest(state))
                ? state
                : new StateRecord(state.timeUs(), state.flowId(), state.revision(), FlowState.DELETED, null);
    }

    private static long getStartUs(List<PathRecord> paths, int index) {
        return index < paths.size() ? paths.get(index).timeUs() : NEVER;
    }

    private static <T> List<T> sortByTime(List<T> records, ToLongFunction<T> getTimeUs) {
        return records.stream().sorted(Comparator.comparingLong(getTimeUs)).toList();
    }
}
