package io.bulkhead.controller.leadership;

import io.bulkhead.protocol.ControlLink;
import java.util.LinkedHashMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the leader's links that have fallen silent. While all work, it sends one ping a tick to the tier below. */
final class LinkMonitor {
    private static final int PING_TIMEOUT_TICKS = HandoverPolicy.toTicks(200);

    /** Longer than the parent's heartbeat interval, so that a working uplink rarely needs a ping. */
    private static final int UPLINK_IDLE_TICKS = HandoverPolicy.toTicks(300);

    private static final long NO_PING = Long.MAX_VALUE;

    private static final class State {
        long receiveCount = -1;
        long receiveTick;
        long pingDeadlineTick = NO_PING;
        long listedTick;
        boolean wasWorking;
    }

    private final LinkedHashMap<ControlLink, State> states = new LinkedHashMap<>();
    private long tick;

    /** Null once a link has changed. */
    private @Nullable Reachability reachability;

    /** Advances by one tick, and returns what the links without an overdue ping reach. */
    Reachability checkLinks(PeerLinks links) {
        tick++;
        boolean hasNewTimeout = false;
        ControlLink idlestLink = null;
        long idlestTick = Long.MAX_VALUE;
        for (ControlLink link : links.downlinks()) {
            State state = updateState(link);
            hasNewTimeout |= state.pingDeadlineTick == tick;
            if (state.pingDeadlineTick == NO_PING && state.receiveTick < idlestTick) {
                idlestLink = link;
                idlestTick = state.receiveTick;
            }
        }
        links.uplinks().forEach(this::updateState);
        if (states.size() > links.downlinks().size() + links.uplinks().size()) {
            states.values().removeIf(state -> state.listedTick != tick);
            reachability = null;
        }
        links.uplinks().forEach(link -> pingIfIdle(link, UPLINK_IDLE_TICKS));
        if (hasNewTimeout) {
            links.downlinks().forEach(link -> pingIfIdle(link, 1));
        } else if (idlestLink != null) {
            pingIfIdle(idlestLink, 1);
        }
        if (reachability == null) {
            reachability = links.computeReachability(this::isWorking);
        }
        return reachability;
    }

    Set<String> listReachedPeers(PeerLinks links) {
        return links.downlinks().stream()
                .filter(this::isWorking)
                .map(ControlLink::getPeerName)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private boolean isWorking(ControlLink link) {
        return tick < getState(link).pingDeadlineTick;
    }

    private State updateState(ControlLink link) {
        State state = getState(link);
        state.listedTick = tick;
        long receiveCount = link.getReceiveCount();
        if (receiveCount != state.receiveCount) {
            state.receiveCount = receiveCount;
            state.receiveTick = tick;
            state.pingDeadlineTick = NO_PING;
        }
        if (state.wasWorking != (tick < state.pingDeadlineTick)) {
            state.wasWorking = !state.wasWorking;
            reachability = null;
        }
        return state;
    }

    private void pingIfIdle(ControlLink link, int minIdleTicks) {
        State state = getState(link);
        if (state.pingDeadlineTick == NO_PING && tick - state.receiveTick >= minIdleTicks) {
            state.pingDeadlineTick = tick + PING_TIMEOUT_TICKS + HandoverPolicy.toTicks(link.getBacklogMs());
            link.sendPing();
        }
    }

    private State getState(ControlLink link) {
        return states.computeIfAbsent(link, unused -> new State());
    }
}
