package io.bulkhead.lab.judge;

import io.bulkhead.lab.evidence.EventRecord;
import io.bulkhead.lab.flat.FlatNetwork;
import io.bulkhead.lab.workload.Action;
import io.bulkhead.lab.workload.Action.Failure;
import io.bulkhead.lab.workload.Action.ReplicaSelector;
import io.bulkhead.lab.workload.Target;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Network;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** When each link and switch was down, and each controller group unavailable or compromised. */
final class FaultHistory {
    private final FlatNetwork flat;
    private final Network network;
    private final List<EventRecord> events;
    private final List<Intervals> switchDown;

    /** Includes the times at which one of the link's switches was down. */
    private final List<Intervals> linkDown;

    private final List<Intervals> domainCompromised;
    private final List<Intervals> domainUnavailable;
    private final Intervals parentUnavailable = new Intervals();

    // The state after the events that the constructor has replayed so far.
    private final boolean[] isLinkCut;
    private final boolean[] isSwitchCut;
    private final Map<String, Map<Failure, Integer>> failedReplicaCounts = new HashMap<>();

    FaultHistory(FlatNetwork flat, List<EventRecord> unsortedEvents) {
        this.flat = flat;
        network = flat.getNetwork();
        events = unsortedEvents.stream()
                .sorted(Comparator.comparingLong(EventRecord::timeUs))
                .toList();
        switchDown = createIntervals(flat.getSwitchCount());
        linkDown = createIntervals(flat.getLinkCount());
        domainCompromised = createIntervals(network.domains().size());
        domainUnavailable = createIntervals(network.domains().size());
        isLinkCut = new boolean[flat.getLinkCount()];
        isSwitchCut = new boolean[flat.getSwitchCount()];
        events.forEach(event -> replay(event.timeUs(), event.event().action()));
    }

    /** Returns the events in time order. */
    List<EventRecord> getEvents() {
        return events;
    }

    LongStream streamTimesUs(Class<? extends Action> type) {
        return events.stream()
                .filter(event -> type.isInstance(event.event().action()))
                .mapToLong(EventRecord::timeUs);
    }

    Intervals getLinkDown(int arc) {
        return linkDown.get(FlatNetwork.getLink(arc));
    }

    Intervals getSwitchDown(int switchIndex) {
        return switchDown.get(switchIndex);
    }

    Intervals getCompromised(int domain) {
        return domainCompromised.get(domain);
    }

    /** Returns the first time from {@code fromUs} on at which an element of {@code path} is down. */
    long findFailureUs(TracedPath path, long fromUs) {
        long timeUs = getSwitchDown(path.source()).findFirstUs(fromUs);
        for (int arc : path.arcs()) {
            timeUs = Math.min(timeUs, getLinkDown(arc).findFirstUs(fromUs));
        }
        return timeUs;
    }

    boolean isUp(TracedPath path, long timeUs) {
        return findFailureUs(path, timeUs) > timeUs;
    }

    /** Returns the first time from {@code fromUs} on at which a domain of {@code path} is compromised. */
    long findCompromiseUs(TracedPath path, long fromUs) {
        return path.streamSwitches(flat)
                .mapToLong(index -> getCompromised(flat.getDomain(index)).findFirstUs(fromUs))
                .min()
                .orElseThrow();
    }

    /** Returns whether the domain's controllers were unavailable or compromised at some time in the range. */
    boolean isImpaired(int domain, long fromUs, long toUs) {
        return domainUnavailable.get(domain).overlaps(fromUs, toUs)
                || getCompromised(domain).overlaps(fromUs, toUs);
    }

    /** Returns whether a group without which {@code flow} cannot be placed was impaired at some time in the range. */
    boolean lacksController(FlowSpec flow, long fromUs, long toUs) {
        return parentUnavailable.overlaps(fromUs, toUs)
                || streamEndpointDomains(flow).anyMatch(domain -> isImpaired(domain, fromUs, toUs));
    }

    boolean hasCompromisedEndpoint(FlowSpec flow, long fromUs, long toUs) {
        return streamEndpointDomains(flow)
                .anyMatch(domain -> getCompromised(domain).overlaps(fromUs, toUs));
    }

    private IntStream streamEndpointDomains(FlowSpec flow) {
        return Stream.of(flow.getSource(), flow.getDestination())
                .mapToInt(id -> flat.getDomain(flat.getEndpointSwitch(id)));
    }

    /** Returns the domains of a domain or region group, and none for the parent. */
    IntStream streamDomains(String group) {
        return IntStream.range(0, network.domains().size()).filter(index -> {
            Domain domain = network.domains().get(index);
            return group.equals(domain.id()) || group.equals(domain.region());
        });
    }

    private void replay(long timeUs, Action action) {
        if (action instanceof Action.Cut cut) {
            setDown(timeUs, cut.target(), true);
        } else if (action instanceof Action.Repair repair) {
            setDown(timeUs, repair.target(), false);
        } else if (action instanceof Action.Fail fail) {
            getFailedReplicaCounts(fail.controller())
                    .merge(fail.failure(), fail.replica() == ReplicaSelector.ALL ? 3 : 1, Integer::sum);
            updateAvailability(timeUs);
        } else if (action instanceof Action.Restore restore) {
            getFailedReplicaCounts(restore.controller()).remove(restore.failure());
            updateAvailability(timeUs);
        } else if (action instanceof Action.GroupAction change) {
            streamDomains(change.controller())
                    .forEach(domain -> getCompromised(domain).set(timeUs, change instanceof Action.Compromise));
        }
    }

    private void setDown(long timeUs, Target target, boolean isDown) {
        target.getLinkIds(network).forEach(id -> isLinkCut[network.getLinkIndex(id)] = isDown);
        for (String id : target.getSwitchIds()) {
            isSwitchCut[network.getSwitchIndex(id)] = isDown;
            getSwitchDown(network.getSwitchIndex(id)).set(timeUs, isDown);
        }
        for (int link = 0; link < isLinkCut.length; link++) {
            boolean isEndDown = isSwitchCut[flat.getHead(2 * link)] || isSwitchCut[flat.getTail(2 * link)];
            linkDown.get(link).set(timeUs, isLinkCut[link] || isEndDown);
        }
    }

    private void updateAvailability(long timeUs) {
        parentUnavailable.set(timeUs, lacksMajority(Network.PARENT_GROUP));
        for (int index = 0; index < network.domains().size(); index++) {
            Domain domain = network.domains().get(index);
            String region = domain.region();
            domainUnavailable
                    .get(index)
                    .set(timeUs, lacksMajority(domain.id()) || (region != null && lacksMajority(region)));
        }
    }

    private boolean lacksMajority(String group) {
        return getFailedReplicaCounts(group).values().stream()
                        .mapToInt(Integer::intValue)
                        .sum()
                > 1;
    }

    private Map<Failure, Integer> getFailedReplicaCounts(String group) {
        return failedReplicaCounts.computeIfAbsent(group, unused -> new EnumMap<>(Failure.class));
    }

    private static List<Intervals> createIntervals(int count) {
        return Stream.generate(Intervals::new).limit(count).toList();
    }
}
