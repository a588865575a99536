package io.bulkhead.controller.parent.child;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.FlowLimits;
import io.bulkhead.protocol.ChildAlarm;
import io.bulkhead.protocol.MemberStatus;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.replication.TokenBucket;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.Ranks;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One domain or region below this parent, across its sessions. */
public final class Child {
    /** Assumed until a child's first session. The serial collector keeps a survivor space of the 512 MiB empty. */
    private static final long DEFAULT_DOMAIN_HEAP_BYTES = 496L << 20;

    private static final long DEFAULT_REGION_HEAP_BYTES = 2048L << 20;

    public final int number;
    public final String id;
    public final boolean isRegion;

    /** The flows that enter the network in this domain and are not deleted yet. */
    public final Set<Flow> ingressFlows;

    public final MemberLimits memberLimits;

    private final long failoverGraceNs;
    private final ScaledClock clock;

    /** A Hello costs time in proportion to the child's flows, so a child cannot reconnect at will. */
    public final TokenBucket welcomeLimit;

    /** After a restore from a backup, an honest child has some flows whose keys were issued again. */
    public final TokenBucket foreignStatusLimit;

    /** For the contingency plans of the risks that only this child knows. */
    public final TokenBucket planLimit;

    /** For its reports that cost time in proportion to the size of a plan. */
    public final TokenBucket planScanLimit;

    /** For the routes that its current reports of port failures make the parent visit. The burst exceeds a child's routes. */
    public final TokenBucket currentLinkScanLimit = TokenBucket.withRate(500_000, 20_000);

    /** The same for its late reports. They must not use up the allowance of the answers that they cause. */
    public final TokenBucket lateLinkScanLimit = TokenBucket.withRate(50_000, 20_000);

    public final UnreadElements unread = new UnreadElements();

    private @Nullable Session session;

    private Responsiveness responsiveness = Responsiveness.PROMPT;
    private boolean hasHadSession;
    private boolean hasRejectedLog;
    private long sessionLostNs;
    private long helloDeadlineNs = Long.MIN_VALUE;
    private long lastFlowStatusNs;
    /** By rank. */
    private final long[] shortageTimesNs = LongStream.generate(() -> Long.MIN_VALUE)
            .limit(Ranks.FIRST_BACKGROUND)
            .toArray();

    private long maxHeapBytes;
    private long activationDelayNs;
    private long activationDelayedNs;

    private List<ChildAlarm> alarms = List.of();

    /** What a region says of the domains in it, unchecked. */
    private List<MemberStatus> members = List.of();

    Child(DomainEntry entry, BoundaryTopology topology, FlowTable flows, Environment environment, ScaledClock clock) {
        this.clock = clock;
        long nowNs = environment.getTimeNs();
        ingressFlows = flows.getIngressFlows(entry.getNumber());
        memberLimits = new MemberLimits(topology, flows, entry.getNumber());
        failoverGraceNs = environment.getSettings().failoverGraceNs();
        number = entry.getNumber();
        id = entry.getId();
        isRegion = entry.getMemberDomainsCount() > 0;
        sessionLostNs = nowNs;

        lastFlowStatusNs = nowNs;
        foreignStatusLimit = new TokenBucket(500, 1_000 * Timing.MS);
        planLimit = new TokenBucket(8, 60_000 * Timing.MS);
        planScanLimit = new TokenBucket(256, 50 * Timing.MS);
        welcomeLimit = new TokenBucket(8, 500 * Timing.MS);
    }

    /** Returns whether the child, or by its word a domain in it, cannot report a cut. */
    public boolean hasUnreachableDomain() {
        return isMute()
                || members.stream().anyMatch(member -> member.getStatus().getState() == TrustState.UNREACHABLE);
    }

    /** Returns whether the child has no session, or has said nothing in it for a deadline. */
    public boolean isMute() {
        return session == null || responsiveness == Responsiveness.SILENT;
    }

    public Responsiveness getResponsiveness() {
        return responsiveness;
    }

    public void setResponsiveness(Responsiveness responsiveness) {
        this.responsiveness = responsiveness;
    }

    /** Returns whether the child is absent, but not yet for longer than an election takes. */
    public boolean isFailingOver(long nowNs) {
        return session == null
                && (nowNs - sessionLostNs < failoverGraceNs || clock.getElapsedNs(sessionLostNs) < failoverGraceNs);
    }

    /** Returns whether this group has asked the child for another Hello, and that is not overdue. */
    public boolean isHelloAwaited(long nowNs) {
        return session == null && nowNs < helloDeadlineNs;
    }

    public void setHelloDeadlineNs(long helloDeadlineNs) {
        this.helloDeadlineNs = helloDeadlineNs;
    }

    public void clearHelloDeadline() {
        helloDeadlineNs = Long.MIN_VALUE;
    }

    public @Nullable Session getSession() {
        return session;
    }

    public void setSession(@Nullable Session session) {
        this.session = session;
        hasHadSession |= session != null;
        hasRejectedLog &= session == null;
        if (session != null) {
            clearHelloDeadline();
        }
    }

    /** Until this is true, the child may have rules that this leader's log has lost. */
    public boolean hasHadSession() {
        return hasHadSession;
    }

    public void markLogRejected() {
        hasRejectedLog = true;
    }

    /** Returns whether the child says that the top group has lost state. */
    public boolean isAwaitingRestore() {
        return hasRejectedLog;
    }

    /** Returns since when the child has been absent, or has owed an acknowledgement without giving any. */
    public long getSilentSinceNs(long nowNs) {
        return session == null ? sessionLostNs : Math.max(session.getOldestUnappliedNs(nowNs), session.getProgressNs());
    }

    public void setSessionLostNs(long sessionLostNs) {
        this.sessionLostNs = sessionLostNs;
    }

    public long getLastFlowStatusNs() {
        return lastFlowStatusNs;
    }

    public void setLastFlowStatusNs(long lastFlowStatusNs) {
        this.lastFlowStatusNs = lastFlowStatusNs;
    }

    /** A demand of {@code rank} has been refused for capacity in this child, or at its exits. Retries had been refused before. */
    public void recordShortage(int rank, long nowNs) {
        if (rank < Ranks.FIRST_BACKGROUND) {
            shortageTimesNs[rank] = nowNs;
        }
    }

    /** Counts only the demands that were no more urgent than {@code minRank}. */
    public boolean hasShortageSince(long sinceNs, int minRank) {
        return Arrays.stream(shortageTimesNs).skip(minRank).anyMatch(timeNs -> timeNs >= sinceNs);
    }

    /** Returns how many flows may start in the child, by the heap that its last Hello named. */
    public int getMaxFlowCount() {
        return (isRegion ? FlowLimits.REGION : FlowLimits.DOMAIN).computeMaxFlowCount(getHeapBytes());
    }

    /** Only for a region: returns how many routes may enter it. */
    public int getMaxRouteCount() {
        return FlowLimits.REGION_ROUTES.computeMaxFlowCount(getHeapBytes());
    }

    private long getHeapBytes() {
        long defaultBytes = isRegion ? DEFAULT_REGION_HEAP_BYTES : DEFAULT_DOMAIN_HEAP_BYTES;
        return maxHeapBytes == 0 ? defaultBytes : maxHeapBytes;
    }

    public void setMaxHeapBytes(long maxHeapBytes) {
        this.maxHeapBytes = maxHeapBytes;
    }

    /** Records that the activation of a plan has waited {@code delayNs} for this child. */
    public void setActivationDelay(long delayNs, long nowNs) {
        activationDelayNs = delayNs;
        activationDelayedNs = nowNs;
    }

    /** Returns 0 if the latest such wait ended before {@code sinceNs}. */
    public long getActivationDelayNs(long sinceNs) {
        return activationDelayedNs >= sinceNs ? activationDelayNs : 0;
    }

    public List<ChildAlarm> getAlarms() {
        return alarms;
    }

    public void setAlarms(List<ChildAlarm> alarms) {
        this.alarms = alarms;
    }

    public List<MemberStatus> getMembers() {
        return members;
    }

    public void setMembers(List<MemberStatus> members) {
        this.members = members;
        memberLimits.replaceLimits(members);
    }
}
