package io.bulkhead.controller.parent.recovery;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.UnusedElements;
import io.bulkhead.routing.BoundaryTopology;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the rules that the top group's log cannot have sent, which alone show that every group has lost its disks. A log that
 * began empty records where it has sent nothing, and changes that record before it sends. So an intact log has no foreign rule,
 * whatever its children lose. A log that no intact child has accepted may be old, so it records its domains' unread endpoints too.
 */
public final class ForeignRules {
    private final ParentContext context;
    private final BoundaryTopology topology;
    private final ChildRecords records;

    /** By child number: the changes of its record that must be durable before it gets a hop. */
    private final int[] uncommittedCounts;

    public ForeignRules(ParentContext context, ChildRecords records) {
        this.context = context;
        this.records = records;
        topology = context.topology();
        uncommittedCounts = new int[topology.getDomainCount()];
        for (Child child : context.children().getAll()) {
            child.setMayHaveLaterRules(records.getUnusedElements(child).getEndpointsCount() > 0, List.of());
        }
        context.flows().addChangeListener(this::onFlowChanged);
    }

    public boolean hasForeignRule(Child child, Hello hello) {
        UnusedElements unused = records.getUnusedElements(child);
        if (unused.getIsAll()) {
            return hello.getHopsCount() + hello.getAdoptedFlowsCount() > 0;
        }
        return hello.getHopsList().stream()
                        .map(Hop::getEntryPort)
                        .anyMatch(new HashSet<>(unused.getPortsList())::contains)
                || (unused.getEndpointsCount() > 0
                        && hasForeignFlow(child, hello, new HashSet<>(unused.getEndpointsList())));
    }

    private boolean hasForeignFlow(Child child, Hello hello, Set<Integer> endpoints) {
        return streamUnknownFlows(child, hello).anyMatch(flow -> {
            EndpointEntry source = topology.findEndpoint(flow.getSpec().getSource());
            return source != null && endpoints.contains(source.getNumber());
        });
    }

    private static Stream<Ingress> streamUnknownFlows(Child child, Hello hello) {
        Set<EntryMatch> knownMatches =
                child.ingressFlows.stream().map(EntryMatch::new).collect(Collectors.toSet());
        return hello.getAdoptedFlowsList().stream().filter(flow -> !knownMatches.contains(new EntryMatch(flow)));
    }

    /**
     * Returns whether a switch has a rule that is later than the log, as after a return to old disks. A log keeps a flow until
     * its switch confirms the removal. A flow with a key of this tier comes from a region's own log, which may be the old one.
     */
    public boolean hasLaterRule(Child child, Hello hello) {
        return hasLaterVersion(hello)
                || (!context.counters().isRecovering()
                        && streamUnknownFlows(child, hello)
                                .anyMatch(flow -> flow.getFlowKey() >= Path.getVersionBits(1)));
    }

    /** Such a region cannot have noticed that its own log is old. A log that began empty has its record instead. */
    public boolean hasReadNoDomain(Child child, Hello hello) {
        return child.isRegion
                && !records.getUnusedElements(child).getIsAll()
                && hello.getUnreadEndpointsCount() > 0
                && hello.getUnreadEndpointsCount() >= listEndpoints(child).size();
    }

    private boolean hasLaterVersion(Hello hello) {
        long lastVersion = context.counters().getLastVersion();
        return hello.getReport().getIngressesList().stream()
                .flatMap(status -> status.getPathsList().stream())
                .anyMatch(path -> path.getVersion() > lastVersion && path.getVersion() < Path.getVersionBits(1));
    }

    /**
     * Precedes a session under a log that no intact child has accepted. The children that have not been read may still show that the log
     * is old. A region's endpoints are not recorded, since one of its domains could then block it.
     */
    public void markLogUnverified() {
        skipLostLabels();
        for (Child child : context.children().getAll()) {
            if (child.hasHadSession()) {
                continue;
            }
            child.setMayHaveLaterRules(true, List.of());
            UnusedElements unused = records.getUnusedElements(child);
            if (!child.isRegion && !unused.getIsAll()) {
                setUnusedElements(child, unused.toBuilder().clearEndpoints().addAllEndpoints(listEndpoints(child)));
            }
        }
    }

    /** A region with empty disks accepts an empty log before it notices its loss, so that log never counts as unverified. */
    public void onStateLost(Child child) {
        if (child.isRegion && !records.getUnusedElements(child).equals(UnusedElements.getDefaultInstance())) {
            skipLostLabels();
        }
    }

    /** No Hello lists a hop on an unread switch, or one that a region cannot trace yet, so a new route could take its label. */
    private void skipLostLabels() {
        context.counters().skipLostLabels(context.environment().getRandom());
    }

    /** Precedes the synchronization of {@code hello}, which ends the disputes of a child that has read everything. */
    public void recordUnreadSwitches(Child child, Hello hello) {
        boolean mayHaveLaterRules =
                child.mayHaveLaterRules() && hello.getUnreadPortsCount() + hello.getUnreadEndpointsCount() > 0;
        child.setMayHaveLaterRules(
                mayHaveLaterRules,
                mayHaveLaterRules ? selectUnread(listPorts(child), hello.getUnreadPortsList()) : List.of());
    }

    /** Only the elements that the child has not read yet may still turn out to have a foreign rule. */
    public void onSessionOpened(Child child, Session session, Hello hello) {
        UnusedElements unused = records.getUnusedElements(child);
        setUnusedElements(
                child,
                UnusedElements.newBuilder()
                        .addAllPorts(selectUnread(
                                unused.getIsAll() ? listPorts(child) : unused.getPortsList(),
                                hello.getUnreadPortsList()))
                        .addAllEndpoints(selectUnread(
                                unused.getIsAll() ? listEndpoints(child) : unused.getEndpointsList(),
                                hello.getUnreadEndpointsList())));
        if (child.mayHaveLaterRules()
                || (child.isRegion && !records.getUnusedElements(child).equals(UnusedElements.getDefaultInstance()))) {
            // Asks for a Hello after the next read, which ends the disputes, and shortens the record.
            session.getOutbox().setUnreadKbps(Math.max(1, session.getOutbox().getUnreadKbps()));
        }
    }

    private static List<Integer> selectUnread(List<Integer> numbers, List<Integer> unreadNumbers) {
        return numbers.stream().filter(new HashSet<>(unreadNumbers)::contains).toList();
    }

    private List<Integer> listPorts(Child child) {
        return IntStream.range(0, topology.getLinkCount())
                .filter(port -> topology.findExit(child.number, port) >= 0)
                .boxed()
                .toList();
    }

    private List<Integer> listEndpoints(Child child) {
        return topology.getInventory().getEndpointsList().stream()
                .filter(endpoint -> endpoint.getDomain() == child.number)
                .map(EndpointEntry::getNumber)
                .toList();
    }

    /** The log recognizes the entry of a flow by its match, until it forgets the flow. */
    private void onFlowChanged(Flow flow) {
        if (flow.getState() != FlowState.DELETED) {
            return;
        }
        for (Flow direction : flow.getDirections()) {
            Child child = context.children().getSource(direction);
            UnusedElements unused = records.getUnusedElements(child);
            int endpoint = direction.source.getNumber();
            if (direction.getEpoch() > 0 && unused.getEndpointsList().contains(endpoint)) {
                setUnusedElements(
                        child,
                        unused.toBuilder()
                                .clearEndpoints()
                                .addAllEndpoints(removeNumbers(unused.getEndpointsList(), Set.of(endpoint))));
            }
        }
    }

    /** Records the ports of {@code hops} as used, and returns whether that is durable, so that they may be sent. */
    public boolean recordHops(Child child, List<Hop> hops) {
        UnusedElements unused = records.getUnusedElements(child);
        if (unused.getPortsCount() > 0 && !hops.isEmpty()) {
            Set<Integer> ports = hops.stream().map(Hop::getEntryPort).collect(Collectors.toSet());
            setUnusedElements(
                    child, unused.toBuilder().clearPorts().addAllPorts(removeNumbers(unused.getPortsList(), ports)));
        }
        return hops.isEmpty() || uncommittedCounts[child.number] == 0;
    }

    private static List<Integer> removeNumbers(List<Integer> numbers, Set<Integer> removedNumbers) {
        return numbers.stream()
                .filter(number -> !removedNumbers.contains(number))
                .toList();
    }

    private void setUnusedElements(Child child, UnusedElements.Builder builder) {
        UnusedElements unused = builder.build();
        if (!unused.equals(records.getUnusedElements(child))) {
            records.setUnusedElements(child, unused);
            uncommittedCounts[child.number]++;
            context.batch().runAfterCommit(() -> uncommittedCounts[child.number]--);
        }
    }
}
