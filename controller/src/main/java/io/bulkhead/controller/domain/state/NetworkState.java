package io.bulkhead.controller.domain.state;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.bulkhead.controller.domain.allocation.PortLoads;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.model.SwitchEntry;
import io.bulkhead.openflow.DataPlane;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the switches have said about themselves, their links and their ports. An element is <em>down</em> only
 * on a switch's word or if it is miscabled, and <em>usable</em> by new legs only while every switch on it is ready and says that it is up.
 * Otherwise it is unknown, and what uses it stays.
 */
public final class NetworkState {

    private static final int MAX_UNLOGGED_REPORT_COUNT = 10_000;
    private static final Logger LOGGER = LoggerFactory.getLogger(NetworkState.class);

    private enum Session {
        CONNECTING,
        READY,
        UNAVAILABLE
    }

    private static final class Switch {
        final String id;
        final Int2ObjectMap<LinkEnd> ends = new Int2ObjectOpenHashMap<>();
        final ListMultimap<Integer, Integer> endpointsByPort = ArrayListMultimap.create();
        final List<Link> interiorLinks = new ArrayList<>();
        final List<Runnable> settledActions = new ArrayList<>();
        final List<Runnable> readyActions = new ArrayList<>();
        Session session = Session.CONNECTING;
        String unavailableReason = "is not connected";

        /** Each of its neighbours that is ready drops its packets. */
        boolean isFenced;

        /** Its tables have been read, so it is about to confirm what a fence cannot: its boundary ports. */
        boolean isSynchronizing;

        /** The latest error with which it rejected a change, until it is ready again. */
        @Nullable
        String rejection;

        Switch(String id) {
            this.id = id;
        }

        /**
         * A dead switch cannot say so: it shows as a lost connection and its neighbours' ports going down. One that is only
         * cut off looks the same and still forwards between its boundary ports, so those are left to the neighbouring domains.
         */
        boolean isDead() {
            return session == Session.UNAVAILABLE
                    && !interiorLinks.isEmpty()
                    && interiorLinks.stream().allMatch(link -> link.damper.isReportedDown());
        }

        boolean isSettled(boolean requiresReady) {
            return session == Session.READY || (!requiresReady && isContained(new HashSet<>()));
        }

        /** Returns whether its packets can reach only fenced switches of the domain. */
        private boolean isContained(Set<Switch> visited) {
            if (!visited.add(this)) {
                return true;
            }
            return isFenced
                    && !isSynchronizing
                    && interiorLinks.stream()
                            .flatMap(link -> link.ends.stream())
                            .allMatch(end -> end.owner.session == Session.READY || end.owner.isContained(visited));
        }
    }

    /** An interior link, or the local half of a boundary link. */
    private static final class Link {
        final String id;
        final ArrayList<LinkEnd> ends = new ArrayList<>(2);
        final Damper damper = new Damper();
        int interiorNumber = -1;
        /** See {@link PortLoads}. */
        boolean isClosed;

        int outageCount;

        @Nullable
        LinkEnd lastReporter;

        boolean isMiscabled;
        boolean isAwaitingToken;

        Link(String id) {
            this.id = id;
        }

        boolean isDown() {
            return isMiscabled
                    || ends.get(0).provesFailure()
                    || ends.get(ends.size() - 1).provesFailure();
        }

        boolean isUsable() {
            return isReportedUp() && !damper.isDown() && !isClosed && !isAwaitingToken;
        }

        boolean isReportedUp() {
            for (int index = 0; index < ends.size(); index++) {
                LinkEnd end = ends.get(index);
                if (!end.isUp || end.owner.session != Session.READY) {
                    return false;
                }
            }
            return true;
        }
    }

    private static final class LinkEnd {
        final Switch owner;
        final Link link;
        boolean isUp;
        boolean isDown;

        /** Its switch has been unavailable since its latest report. */
        boolean isStale;

        LinkEnd(Switch owner, Link link) {
            this.owner = owner;
            this.link = link;
        }

        /**
         * An unavailable switch cannot report a repair. So its boundary ports are left to the neighbouring domains, and a later report
         * from an interior link's other end counts, unless that end drops its packets.
         */
        boolean provesFailure() {
            LinkEnd latest = link.lastReporter;
            boolean isOverridden = link.ends.size() == 1 || (!owner.isFenced && latest != null && latest.isUp);
            return isDown && !(isStale && isOverridden);
        }
    }

    private record PortReport(LinkEnd end, boolean isUp, long timeNs) {}

    private final List<PortReport> unloggedReports = new ArrayList<>();
    private final Int2ObjectMap<Switch> switches = new Int2ObjectLinkedOpenHashMap<>();

    /** By number, with null in the gaps. Legs are checked link by link, so this is no map. */
    private final @Nullable Link[] links;

    /** By link number. A failure has every leg checked against it. */
    private final boolean[] downLinks;

    private final Int2ObjectMap<Link> ports = new Int2ObjectOpenHashMap<>();
    private final IntSet downEndpoints = new IntOpenHashSet();
    private final List<Damper> recoveringDampers = new ArrayList<>();
    private final long connectTimeoutNs;
    private int connectingCount;
    private int readyCount;
    private int switchLossCount;
    private long connectDeadlineNs;
    private boolean isChanged = true;
    private boolean hasNewFailure;
    private boolean hasNewRepair;

    NetworkState(DomainInventory inventory, int linkCount, long connectTimeoutNs) {
        this.connectTimeoutNs = connectTimeoutNs;
        for (SwitchEntry entry : inventory.getSwitchesList()) {
            switches.put(entry.getNumber(), new Switch(entry.getId()));
        }
        links = new Link[linkCount];
        downLinks = new boolean[linkCount];
        for (InteriorLink entry : inventory.getLinksList()) {
            Link link = new Link(entry.getId());
            link.interiorNumber = entry.getNumber();
            links[entry.getNumber()] = link;
            addEnd(link, entry.getSwitchA(), entry.getPortA()).interiorLinks.add(link);
            addEnd(link, entry.getSwitchB(), entry.getPortB()).interiorLinks.add(link);
        }
        for (BoundaryPort entry : inventory.getPortsList()) {
            Link link = new Link(entry.getLinkId());
            ports.put(entry.getNumber(), link);
            addEnd(link, entry.getSwitchNumber(), entry.getSwitchPort());
        }
        for (AccessPort entry : inventory.getEndpointsList()) {
            get(switches, entry.getSwitchNumber()).endpointsByPort.put(entry.getSwitchPort(), entry.getNumber());
        }
        connectingCount = switches.size();
    }

    private Switch addEnd(Link link, int switchNumber, int switchPort) {
        Switch owner = get(switches, switchNumber);
        LinkEnd end = new LinkEnd(owner, link);
        link.ends.add(end);
        owner.ends.put(switchPort, end);
        return owner;
    }

    private static <T> T get(Int2ObjectMap<T> elements, int number) {
        return Objects.requireNonNull(elements.get(number));
    }

    public void setSwitchSynchronizing(int switchNumber) {
        get(switches, switchNumber).isSynchronizing = true;
    }

    public void setSwitchReady(int switchNumber, long nowNs) {
        Switch target = get(switches, switchNumber);
        if (target.session == Session.CONNECTING) {
            connectingCount--;
            connectDeadlineNs = nowNs + connectTimeoutNs;
        }
        readyCount += target.session == Session.READY ? 0 : 1;
        target.session = Session.READY;
        target.rejection = null;
        target.isSynchronizing = false;
        isChanged = true;
    }

    public void setSwitchUnavailable(int switchNumber, String reason) {
        Switch target = get(switches, switchNumber);
        LOGGER.warn("Switch {} {}", target.id, reason);
        target.unavailableReason = reason;
        target.ends.values().forEach(end -> end.isStale = true);
        target.isSynchronizing = false;
        isChanged = true;
        if (reason.startsWith(DataPlane.Listener.REJECTED_CHANGE)) {
            target.rejection = reason;
        }
        if (target.session == Session.READY) {
            readyCount--;
            switchLossCount++;
            target.session = Session.UNAVAILABLE;
            hasNewFailure |= target.isDead();
        }
    }

    void setSwitchFenced(int switchNumber, boolean isFenced) {
        get(switches, switchNumber).isFenced = isFenced;
        isChanged = true;
    }

    /** An access port changes only the findings: an unplugged host is no reason to move a flow. */
    public void setPortStatus(int switchNumber, int switchPort, boolean isUp, long nowNs) {
        Switch owner = get(switches, switchNumber);
        for (int endpoint : owner.endpointsByPort.get(switchPort)) {
            if (isUp) {
                downEndpoints.remove(endpoint);
            } else {
                downEndpoints.add(endpoint);
            }
        }
        LinkEnd changed = owner.ends.get(switchPort);
        if (changed == null) {
            return;
        }
        changed.isStale = false;
        changed.link.lastReporter = changed;
        if (isUp ? changed.isUp : changed.isDown) {
            reviewDamper(changed.link, nowNs);
            return;
        }
        if ((changed.isUp || changed.isDown) && unloggedReports.size() < MAX_UNLOGGED_REPORT_COUNT) {
            unloggedReports.add(new PortReport(changed, isUp, nowNs));
        }
        changed.isUp = isUp;
        changed.isDown = !isUp;
        changed.link.outageCount += isUp ? 0 : 1;
        updateDamper(changed.link, nowNs);
    }

    public void setLinkMiscabled(int linkNumber, boolean isMiscabled, long nowNs) {
        Link link = Objects.requireNonNull(links[linkNumber]);
        if (link.isMiscabled != isMiscabled) {
            link.isMiscabled = isMiscabled;
            updateDamper(link, nowNs);
        }
    }

    /** A link that awaits a token is not usable, since it may have come up with the wrong cable. */
    public void setLinkAwaitingToken(int linkNumber, boolean isAwaiting) {
        Link link = Objects.requireNonNull(links[linkNumber]);
        isChanged |= link.isAwaitingToken != isAwaiting;
        link.isAwaitingToken = isAwaiting;
    }

    private void reviewDamper(Link link, long nowNs) {
        if (link.isDown() != link.damper.isReportedDown()) {
            updateDamper(link, nowNs);
        }
    }

    private void updateDamper(Link link, long nowNs) {
        LinkEnd first = link.ends.get(0);
        LinkEnd last = link.ends.get(link.ends.size() - 1);
        boolean isDown = link.isDown();
        hasNewFailure |= isDown && !link.damper.isReportedDown();
        hasNewRepair |= !isDown && link.damper.isReportedDown();
        link.damper.setReport(isDown, first.isUp && last.isUp, nowNs);
        if (link.interiorNumber >= 0) {
            downLinks[link.interiorNumber] = isDown;
        }
        if (link.damper.isRecovering()) {
            recoveringDampers.add(link.damper);
        }
        isChanged = true;
    }

    /** Logs the changes of links since the last call. A switchover should not wait for that. */
    public void logPortReports(long nowNs) {
        for (PortReport report : unloggedReports) {
            LOGGER.info(
                    "Switch {} reported link {} {}, {} ms ago",
                    report.end.owner.id,
                    report.end.link.id,
                    report.isUp ? "up" : "down",
                    (nowNs - report.timeNs) / 1_000_000);
        }
        unloggedReports.clear();
    }

    /** Acts on elapsed time, and returns whether anything has changed since the last call. */
    public boolean update(long nowNs) {
        if (!recoveringDampers.isEmpty()) {
            for (Damper damper : recoveringDampers) {
                isChanged |= damper.expireDelay(nowNs);
            }
            recoveringDampers.removeIf(damper -> !damper.isRecovering());
        }
        if (connectingCount > 0 && connectingCount < switches.size() && nowNs - connectDeadlineNs >= 0) {
            for (Switch candidate : switches.values()) {
                if (candidate.session == Session.CONNECTING) {
                    candidate.session = Session.UNAVAILABLE;
                }
            }
            connectingCount = 0;
            hasNewFailure = true;
            isChanged = true;
        }
        if (!isChanged) {
            return false;
        }
        for (Switch candidate : switches.values()) {
            if (candidate.session != Session.READY) {
                candidate.ends.values().forEach(end -> reviewDamper(end.link, nowNs));
            }
            if (candidate.isSettled(false)) {
                runActions(candidate.settledActions);
            }
            if (candidate.isSettled(true)) {
                runActions(candidate.readyActions);
            }
        }
        isChanged = false;
        return true;
    }

    /** Returns whether a link, a port or a switch has gone down since the last call. */
    public boolean takeNewFailure() {
        boolean result = hasNewFailure;
        hasNewFailure = false;
        return result;
    }

    /** Returns whether a link or a port has regained its signal since the last call. */
    public boolean takeNewRepair() {
        boolean result = hasNewRepair;
        hasNewRepair = false;
        return result;
    }

    private static void runActions(List<Runnable> actions) {
        actions.forEach(Runnable::run);
        actions.clear();
    }

    /**
     * Returns whether the switch is known to forward nothing but the desired state.
     *
     * @param requiresReady a fenced switch does not count, because the rule in question needs no interior link
     */
    public boolean isSwitchSettled(int switchNumber, boolean requiresReady) {
        return areAllSwitchesReady() || get(switches, switchNumber).isSettled(requiresReady);
    }

    /** Runs {@code action} once {@link #isSwitchSettled}: until then the switch may still use the rules that it had. */
    public void runWhenSettled(int switchNumber, boolean requiresReady, Runnable action) {
        Switch target = get(switches, switchNumber);
        if (target.isSettled(requiresReady)) {
            action.run();
        } else {
            (requiresReady ? target.readyActions : target.settledActions).add(action);
        }
    }

    public void setPortClosed(int portNumber, boolean isClosed) {
        Link link = get(ports, portNumber);
        isChanged |= link.isClosed != isClosed;
        link.isClosed = isClosed;
    }

    /** Makes the next {@link #update} return true. */
    void markChanged() {
        isChanged = true;
    }

    /** Has all paths and hops checked against the links in the next step. */
    public void markFailure() {
        isChanged = true;
        hasNewFailure = true;
    }

    public String getSwitchId(int switchNumber) {
        return get(switches, switchNumber).id;
    }

    public String getLinkId(int linkNumber) {
        return Objects.requireNonNull(links[linkNumber]).id;
    }

    boolean isPortClosed(int portNumber) {
        return get(ports, portNumber).isClosed;
    }

    /** Returns whether every switch has connected to this leader or timed out. */
    public boolean isSynchronized() {
        return connectingCount == 0;
    }

    public boolean areAllSwitchesReady() {
        return readyCount == switches.size();
    }

    public boolean isSwitchReady(int switchNumber) {
        return areAllSwitchesReady() || get(switches, switchNumber).session == Session.READY;
    }

    public boolean isSwitchDead(int switchNumber) {
        return get(switches, switchNumber).isDead();
    }

    public boolean isSwitchFenced(int switchNumber) {
        return get(switches, switchNumber).isFenced;
    }

    public boolean isLinkDown(int linkNumber) {
        return downLinks[linkNumber];
    }

    boolean isLinkUsable(int linkNumber) {
        return Objects.requireNonNull(links[linkNumber]).isUsable();
    }

    /** Returns whether both of its switches are ready and report it up. */
    public boolean isLinkReportedUp(int linkNumber) {
        return Objects.requireNonNull(links[linkNumber]).isReportedUp();
    }

    /** Returns a number that changes whenever a switch reports the link down. */
    public int getOutageCount(int linkNumber) {
        return Objects.requireNonNull(links[linkNumber]).outageCount;
    }

    public boolean isEndpointDown(int endpointNumber) {
        return downEndpoints.contains(endpointNumber);
    }

    public boolean hasDownEndpoints() {
        return !downEndpoints.isEmpty();
    }

    public boolean isPortDown(int portNumber) {
        return get(ports, portNumber).damper.isReportedDown();
    }

    public boolean isPortUsable(int portNumber) {
        return get(ports, portNumber).isUsable();
    }

    /** Returns the latest error with which a switch that is not ready rejected a change. */
    public @Nullable String findRejection(int switchNumber) {
        return get(switches, switchNumber).rejection;
    }

    public String getUnavailableReason(int switchNumber) {
        return get(switches, switchNumber).unavailableReason;
    }

    /** Returns a number that changes whenever a ready switch becomes unavailable. */
    public int getSwitchLossCount() {
        return switchLossCount;
    }

    public int countUnreadySwitches() {
        return switches.size() - readyCount;
    }

    public int countDownLinks() {
        return (int) Arrays.stream(links)
                .filter(link -> link != null && link.damper.isDown())
                .count();
    }
}
