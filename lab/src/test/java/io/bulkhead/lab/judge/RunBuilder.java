package io.bulkhead.lab.judge;

import com.google.common.collect.Lists;
import io.bulkhead.lab.evidence.EventRecord;
import io.bulkhead.lab.evidence.Evidence;
import io.bulkhead.lab.evidence.PacketRecord;
import io.bulkhead.lab.evidence.PacketRecord.Outcome;
import io.bulkhead.lab.evidence.PathRecord;
import io.bulkhead.lab.evidence.PathRecord.TablePath;
import io.bulkhead.lab.evidence.RequestRecord;
import io.bulkhead.lab.evidence.StateRecord;
import io.bulkhead.lab.workload.Action;
import io.bulkhead.lab.workload.Change;
import io.bulkhead.lab.workload.Event;
import io.bulkhead.lab.workload.Scenario;
import io.bulkhead.lab.workload.Target;
import io.bulkhead.lab.workload.Workload;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the evidence of a run of 10 s. Times are in milliseconds. Switch s reaches switch t through a, b or c, and
 * each switch is a domain of its own. Links are named by their ends, take 100 us and carry 1,000 kbit/s. Links sa and
 * sb share an SRLG.
 */
final class RunBuilder {
    static final long END_MS = 10_000;
    static final TablePath VIA_A = createPath("1", "sa", "at");
    static final TablePath VIA_B = createPath("2", "sb", "bt");
    static final TablePath VIA_C = createPath("3", "sc", "ct");

    final List<FlowSpec> flows = new ArrayList<>();
    final List<Change> changes = new ArrayList<>();
    final List<RequestRecord> requests = new ArrayList<>();
    final List<StateRecord> states = new ArrayList<>();
    final List<PacketRecord> packets = new ArrayList<>();

    int linkLatencyUs = 100;
    TimeBounds timeBounds = TimeBounds.ENFORCED;
    private final List<EventRecord> events = new ArrayList<>();
    private final List<PathRecord> paths = new ArrayList<>();

    static FlowSpec.Builder createFlow(String id) {
        return FlowSpec.newBuilder()
                .setId(id)
                .setSource("source")
                .setDestination("destination")
                .setPort(id.hashCode())
                .setBandwidthKbps(600)
                .setMaxLatencyUs(1000);
    }

    static TablePath createPath(String id, String... links) {
        return new TablePath(id, List.of(links), true);
    }

    /** Adds a flow that is installed before time 0, sends packets for 5 s, and is listed at the end. */
    RunBuilder install(FlowSpec.Builder flow, TablePath active, @Nullable TablePath standby) {
        String id = flow.getId();
        load(flow).setPaths(id, -500, active, standby);
        setState(id, -400, 1, FlowState.INSTALLED).setState(id, END_MS, 1, FlowState.INSTALLED);
        packets.add(new PacketRecord(id, active.pathId(), 200, 0, 4_900_000, active.links(), Outcome.DELIVERED));
        return this;
    }

    RunBuilder refuse(FlowSpec.Builder flow) {
        String id = flow.getId();
        return load(flow).setState(id, -400, 1, FlowState.REFUSED).setState(id, END_MS, 1, FlowState.REFUSED);
    }

    RunBuilder load(FlowSpec.Builder flow) {
        flows.add(flow.build());
        requests.add(new RequestRecord(flow.getId(), flow.build(), -1_000_000, -900_000L, 1L));
        return this;
    }

    /** Adds an acknowledged put, or a delete if {@code flow} is null. */
    RunBuilder change(String id, long timeMs, long revision, FlowSpec.@Nullable Builder flow) {
        FlowSpec spec = flow == null ? null : flow.build();
        changes.add(new Change(timeMs, id, spec));
        requests.add(new RequestRecord(id, spec, 1000 * timeMs, 1000 * (timeMs + 5), revision));
        return this;
    }

    /** Replaces any state of the flow at that time. */
    RunBuilder setState(String id, long timeMs, long revision, FlowState state) {
        removeState(id, timeMs);
        states.add(new StateRecord(1000 * timeMs, id, revision, state, state == FlowState.REFUSED ? "no_path" : null));
        return this;
    }

    RunBuilder removeState(String id, long timeMs) {
        states.removeIf(state -> state.flowId().equals(id) && state.timeUs() == 1000 * timeMs);
        return this;
    }

    RunBuilder setPaths(String id, long timeMs, @Nullable TablePath active, @Nullable TablePath standby) {
        paths.add(new PathRecord(1000 * timeMs, id, false, active, standby));
        return this;
    }

    /** Sets the path of the replies to the reversal of {@code forward}. */
    RunBuilder setReversePath(String id, long timeMs, TablePath forward) {
        TablePath active = new TablePath(forward.pathId(), Lists.reverse(forward.links()), true);
        paths.add(new PathRecord(1000 * timeMs, id, true, active, null));
        return this;
    }

    RunBuilder addPacket(String id, long timeMs, @Nullable String pathId, Outcome outcome, String... links) {
        packets.add(new PacketRecord(id, pathId, 1, 1000 * timeMs, 1000 * timeMs, List.of(links), outcome));
        return this;
    }

    RunBuilder addEvent(long timeMs, Action action) {
        events.add(new EventRecord(1000 * timeMs, new Event(timeMs, action)));
        return this;
    }

    RunBuilder cut(long timeMs, String... links) {
        return addEvent(timeMs, new Action.Cut(new Target.Links(List.of(links)), false));
    }

    Report judge() {
        return Judge.judge(
                new Workload(createNetwork(linkLatencyUs), flows),
                new Scenario(
                        "test",
                        END_MS,
                        changes,
                        events.stream().map(EventRecord::event).toList()),
                new Evidence("test", 1000 * END_MS, events, requests, states, paths, packets),
                timeBounds);
    }

    private static Link createLink(String id, int latencyUs) {
        List<String> srlgs = id.equals("sa") || id.equals("sb") ? List.of("duct") : List.of();
        return new Link(id, id.substring(0, 1), id.substring(1), latencyUs, 1000, srlgs, 0, 0);
    }

    private static Network createNetwork(int linkLatencyUs) {
        return new Network(
                Stream.of("s", "a", "b", "c", "t")
                        .map(id -> new Domain(id, null, null))
                        .toList(),
                Stream.of("s", "a", "b", "c", "t").map(id -> new Switch(id, id)).toList(),
                Stream.of("sa", "at", "sb", "bt", "sc", "ct", "ab")
                        .map(id -> createLink(id, linkLatencyUs))
                        .toList(),
                List.of(
                        new Endpoint("source", "s", 1),
                        new Endpoint("destination", "t", 2),
                        new Endpoint("other", "a", 3)));
    }
}
