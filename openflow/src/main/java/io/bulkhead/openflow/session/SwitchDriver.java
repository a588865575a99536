package io.bulkhead.openflow.session;

import static com.google.common.base.Preconditions.checkState;

import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.SwitchEntry;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.pipeline.SwitchLayout;
import io.bulkhead.protocol.ControlLink;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One replica's connections to the switches of its domain. A follower keeps them open and idle, so that it starts
 * warm when it is elected; a leader controls the switches through {@link #openDataPlane}.
 *
 * <p>One thread, the controller's, calls every method of the driver, its sessions and its data plane.
 */
public final class SwitchDriver {
    /** The delay between the end of one {@link #tick} and the next. Missed ticks must not be made up. */
    public static final long TICK_INTERVAL_MS = 500;

    /** A switch that delays changes is silent after 1 to 1.5 s, if it is one of a few that do not reply. */
    private static final int HUNG_TIMEOUT_TICKS = toTicks(1500);

    /** More late switches have a common cause, such as an overloaded host, and get a session's longer timeout. */
    private static final int MAX_HUNG_COUNT = 8;

    private final Executor executor;
    private final Long2ObjectMap<SwitchEntry> switchesByDatapathId = new Long2ObjectOpenHashMap<>();
    private final Set<SwitchSession> sessions = new LinkedHashSet<>();
    private final Int2ObjectMap<SwitchSession> sessionsBySwitch = new Int2ObjectLinkedOpenHashMap<>();
    private final Map<SwitchSession, CompetingSession> competitors = new LinkedHashMap<>();
    private final Queue<SwitchSession> sessionsWithOutput = new ArrayDeque<>();
    private DomainInventory inventory;
    private @Nullable DomainDataPlane dataPlane;
    private long tick;
    private long lastReplyTick;

    /** {@code executor} runs tasks on the controller's thread, in order, each in a later event. */
    public SwitchDriver(DomainInventory inventory, Executor executor) {
        this.inventory = inventory;
        this.executor = executor;
        indexSwitches();
    }

    /** Replaces the inventory between two terms. Switches that it removes or renumbers are disconnected. */
    public void setInventory(DomainInventory inventory) {
        checkState(dataPlane == null, "the inventory cannot change while a data plane is open");
        this.inventory = inventory;
        indexSwitches();
        for (SwitchSession session : List.copyOf(sessions)) {
            SwitchEntry entry = session.getSwitchEntry();
            if (entry != null && !entry.equals(switchesByDatapathId.get(entry.getDatapathId()))) {
                session.close("its inventory entry changed");
            }
        }
    }

    /** Starts the handshake on a new connection from an authenticated peer. */
    public SwitchSession openSession(SwitchChannel channel) {
        SwitchSession session = new SwitchSession(this, channel);
        sessions.add(session);
        session.startHandshake();
        return session;
    }

    /** Returns an empty data plane for a new term of leadership. */
    public DataPlane openDataPlane() {
        checkState(dataPlane == null, "the data plane of the previous term is still open");
        dataPlane = new DomainDataPlane(this, inventory);
        return dataPlane;
    }

    /** Ends the term, if there is one. Its data plane sends nothing more and runs no callback; the rules stay. */
    public void closeDataPlane() {
        if (dataPlane == null) {
            return;
        }
        dataPlane.close();
        dataPlane = null;
        for (SwitchSession session : sessionsBySwitch.values()) {
            session.setHandler(new SlaveRole(session));
        }
    }

    /** Advances the timeouts. */
    public void tick() {
        tick++;
        for (SwitchSession session : List.copyOf(sessions)) {
            session.onTick(tick);
        }
        if (isLeading()) {
            detectHungSwitches();
        }
        List.copyOf(competitors.values()).forEach(CompetingSession::onTick);
        if (dataPlane != null) {
            dataPlane.onTick();
        }
    }

    public List<ControlLink> listLinks() {
        return List.copyOf(sessionsBySwitch.values());
    }

    public int getConnectedSwitchCount() {
        return sessionsBySwitch.size();
    }

    static int toTicks(long durationMs) {
        return (int) (durationMs / TICK_INTERVAL_MS);
    }

    /** Asks the idle switches for a reply, which shows whether a busy one is alone in being late. */
    void requestEchoes() {
        sessionsBySwitch.values().forEach(SwitchSession::sendEchoIfIdle);
    }

    /** All switches get echoes once one delays a change, so a second one that hangs is found before a reroute tries it. */
    private void detectHungSwitches() {
        long delayTicks = sessionsBySwitch.values().stream()
                .mapToLong(session -> session.getChangeDelayTicks(tick))
                .max()
                .orElse(0);
        if (delayTicks >= HUNG_TIMEOUT_TICKS) {
            List<SwitchSession> available = sessionsBySwitch.values().stream()
                    .filter(session -> !session.isSilent())
                    .toList();
            List<SwitchSession> late = available.stream()
                    .filter(session -> !session.hasRepliedSince(tick - 1))
                    .toList();
            int replyCount = available.size() - late.size();
            if (replyCount > 0 && late.size() <= Math.min(MAX_HUNG_COUNT, Math.max(1, replyCount - 1))) {
                late.stream()
                        .filter(session -> session.getWaitTicks(tick) >= HUNG_TIMEOUT_TICKS - 1)
                        .forEach(SwitchSession::declareSilent);
            }
        }
        if (delayTicks > 0) {
            requestEchoes();
        }
    }

    Executor getExecutor() {
        return executor;
    }

    long getTick() {
        return tick;
    }

    long getLastReplyTick() {
        return lastReplyTick;
    }

    /** Notes that some switch has replied, and returns the current tick. */
    long recordReply() {
        lastReplyTick = tick;
        return tick;
    }

    boolean isLeading() {
        return dataPlane != null && dataPlane.isRunning();
    }

    @Nullable
    SwitchSession findSession(int switchNumber) {
        return sessionsBySwitch.get(switchNumber);
    }

    void identifySession(SwitchSession session, long datapathId) {
        SwitchEntry entry = switchesByDatapathId.get(datapathId);
        if (entry == null) {
            session.close("datapath ID %016x is not in domain %s".formatted(datapathId, inventory.getId()));
            return;
        }
        session.setSwitchEntry(entry);
        if (!sessionsBySwitch.containsKey(entry.getNumber())) {
            adoptSession(session, entry);
            return;
        }
        SwitchLayout layout = SwitchLayout.fromInventory(inventory)
                .get(inventory.getSwitchesList().indexOf(entry));
        CompetingSession competitor = new CompetingSession(this, session, layout);
        competitors.put(session, competitor);
        session.setHandler(competitor);
    }

    /** Returns, by switch number, the address of a second device with the same datapath ID. */
    Int2ObjectMap<String> findDuplicates() {
        Int2ObjectMap<String> addresses = new Int2ObjectArrayMap<>();
        for (CompetingSession competitor : competitors.values()) {
            if (competitor.isDuplicate()) {
                addresses.put(
                        competitor.getSwitchNumber(), competitor.getSession().getAddress());
            }
        }
        return addresses;
    }

    /** Makes {@code session} the one that controls the switch. */
    void adoptSession(SwitchSession session, SwitchEntry entry) {
        competitors.remove(session);
        SwitchSession previous = sessionsBySwitch.get(entry.getNumber());
        if (previous != null) {
            previous.close("the switch opened another connection");
        }
        sessionsBySwitch.put(entry.getNumber(), session);
        session.send(Requests.ASYNC_CONFIGURATION);
        if (dataPlane != null && dataPlane.isRunning()) {
            dataPlane.attachSession(entry.getNumber(), session);
        } else {
            session.setHandler(new SlaveRole(session));
        }
    }

    void removeSession(SwitchSession session) {
        sessions.remove(session);
        competitors.remove(session);
        if (!competitors.isEmpty()) {
            executor.execute(() -> List.copyOf(competitors.values()).forEach(CompetingSession::resolveConflict));
        }
        SwitchEntry entry = session.getSwitchEntry();
        if (entry != null) {
            sessionsBySwitch.remove(entry.getNumber(), session);
        }
    }

    void scheduleOutput(SwitchSession session) {
        if (sessionsWithOutput.isEmpty()) {
            executor.execute(this::flushOutput);
        }
        sessionsWithOutput.add(session);
    }

    void flushOutput() {
        while (!sessionsWithOutput.isEmpty()) {
            sessionsWithOutput.remove().flushOutput();
        }
    }

    private void indexSwitches() {
        switchesByDatapathId.clear();
        for (SwitchEntry entry : inventory.getSwitchesList()) {
            switchesByDatapathId.put(entry.getDatapathId(), entry);
        }
    }
}
