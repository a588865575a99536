package io.bulkhead.controller.parent.child;

import com.google.common.collect.ImmutableList;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.Decision;
import io.bulkhead.protocol.DomainStatus;
import io.bulkhead.protocol.Evidence;
import io.bulkhead.protocol.TrustRecord;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.routing.BoundaryTopology;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far each domain is trusted with new transit paths. No trust state moves a path that works. All but slowness are
 * logged, so they survive a failover. Domains are leaf numbers. A region logs the states of its own, so here they are only in memory.
 */
public final class TrustRegistry {
    public static final String OPERATOR_EVIDENCE = "operator";
    public static final String PACKET_LOSS_EVIDENCE = "packet_loss";
    public static final String EXCESS_LATENCY_EVIDENCE = "excess_latency";

    private static final String NO_DELIVERY_EVIDENCE = "no_transit_delivery";
    private static final String BLACKHOLE_EVIDENCE = "blackhole";

    /** The evidence that is not the domain's own authenticated misbehavior. */
    private static final ImmutableList<String> EXTERNAL_EVIDENCE_KINDS = ImmutableList.of(
            OPERATOR_EVIDENCE, PACKET_LOSS_EVIDENCE, EXCESS_LATENCY_EVIDENCE, NO_DELIVERY_EVIDENCE, BLACKHOLE_EVIDENCE);

    private static final Logger LOG = LoggerFactory.getLogger(TrustRegistry.class);
    private static final long SUSPICION_NS = 60_000 * Timing.MS;

    /** A stalled switch also loses some routes, so a first suspicion on no more than that ends soon. */
    private static final long WEAK_SUSPICION_NS = 4_000 * Timing.MS;
    /** Each new suspicion of a domain lasts twice as long as the last, up to about half an hour. */
    private static final int MAX_DOUBLING_COUNT = 5;

    /** Only real flows can show that a domain that forwarded probes and dropped data has recovered. */
    private static final long EXCLUSION_NS = 30_000 * Timing.MS;

    /** The first exclusion of a domain that dropped probes too, since a probe then tests each new route. */
    private static final long SHORT_EXCLUSION_NS = 5_000 * Timing.MS;

    private static final long SLOWNESS_NS = 3_000 * Timing.MS;

    /** As the limit of an operator's reason in the API. */
    private static final int MAX_DETAIL_LENGTH = 500;

    private static final class DomainTrustState {
        boolean isQuarantined;
        boolean isSuspect;
        long suspectUntilNs;
        int lapsedSuspicionCount;

        /** For a domain in a region: the region says that it is a last resort. */
        boolean isReportedLastResort;

        /** For a suspect region: the boundary links by which slow routes entered or left it. */
        final BitSet slowPorts = new BitSet();

        /** No transit data was delivered when that was last seen. Suspicion does not lapse meanwhile. */
        boolean isSilent;

        boolean isBlackhole;
        long excludedUntilNs;

        /** Above 0 from an exclusion until the domain delivers again. */
        int exclusionCount;

        long slowUntilNs = Long.MIN_VALUE;
        long releasedNs = Long.MIN_VALUE;

        /** The first evidence of each kind, so that a liar cannot fill the log. */
        final Map<String, Evidence> evidence = new LinkedHashMap<>();
    }

    private final Environment environment;
    private final BoundaryTopology topology;
    private final LogBatch batch;
    private final Children children;
    private final NetworkChanges changes;
    private final LinkFaults linkFaults;
    private final DomainTrustState[] states;

    // Replaced, never changed: searches read them on worker threads.
    private BitSet excludedDomains = new BitSet();
    private BitSet lastResorts = new BitSet();
    private BitSet excludedLeaves = new BitSet();
    private BitSet lastResortLeaves = new BitSet();
    private long slowCount;

    public TrustRegistry(
            Environment environment,
            StoreContents store,
            LogBatch batch,
            Children children,
            NetworkChanges changes,
            BoundaryTopology topology) {
        this.topology = topology;
        linkFaults = new LinkFaults(topology, changes);
        this.environment = environment;
        this.batch = batch;
        this.children = children;
        this.changes = changes;
        states = new DomainTrustState[topology.getLeafCount()];
        Arrays.setAll(
                states,
                domain -> restoreState(
                        topology.isMember(domain)
                                ? null
                                : store.getTable(LogBatch.TRUST_TABLE).get(domain)));
        refresh(environment.getTimeNs());
    }

    private DomainTrustState restoreState(@Nullable ByteString stored) {
        DomainTrustState state = new DomainTrustState();
        if (stored != null) {
            TrustRecord record = LogBatch.parseValue(TrustRecord.parser(), stored);
            state.isQuarantined = record.getQuarantined();
            state.isSuspect = record.getSuspect();
            state.isSilent = record.getSilent();
            state.isBlackhole = record.getBlackhole();
            state.exclusionCount = record.getExclusionCount();
            state.excludedUntilNs = state.isBlackhole
                    ? restoreEndNs(record.getExcludedUntilMs(), EXCLUSION_NS)
                    : environment.getTimeNs();
            state.suspectUntilNs = restoreEndNs(record.getSuspectUntilMs(), SUSPICION_NS);
            state.lapsedSuspicionCount = record.getLapsedSuspicionCount();

            record.getSlowPortsList().forEach(state.slowPorts::set);
            record.getEvidenceList().forEach(evidence -> state.evidence.put(evidence.getKind(), evidence));
        }
        return state;
    }

    /** The limits cover a record without an end, and a wall clock that has changed. */
    private long restoreEndNs(long endMs, long baseDurationNs) {
        long remainingNs = LongMath.saturatedMultiply(endMs - environment.getWallTimeMs(), Timing.MS);
        return environment.getTimeNs()
                + Longs.constrainToRange(remainingNs, baseDurationNs, baseDurationNs << MAX_DOUBLING_COUNT);
    }

    private long toWallTimeMs(long timeNs) {
        return environment.getWallTimeMs() + (timeNs - environment.getTimeNs()) / Timing.MS;
    }

    /** Returns the domains that get no new transit: the quarantined ones, the blackholes, and the silent ones. */
    public BitSet getExcludedDomains() {
        return excludedDomains;
    }

    /** Returns whether the domain is quarantined for its own authenticated misbehavior, not only on an operator's word. */
    public boolean hasMisbehaved(int domain) {
        return states[domain].isQuarantined && !EXTERNAL_EVIDENCE_KINDS.containsAll(states[domain].evidence.keySet());
    }

    boolean hasEvidence(int domain, String kind) {
        return states[domain].evidence.containsKey(kind);
    }

    public boolean isSilent(int domain) {
        return states[domain].isSilent;
    }

    public boolean isBlackhole(int domain) {
        return states[domain].isBlackhole;
    }

    public boolean isQuarantined(int domain) {
        return states[domain].isQuarantined;
    }

    /** Returns the domains that get new transit only for flows that have no other path. */
    public BitSet getLastResorts() {
        return lastResorts;
    }

    /** As {@link #getLastResorts}, with the domains in regions. */
    public BitSet getLastResortLeaves() {
        return lastResortLeaves;
    }

    /** As {@link #getExcludedDomains}, with the domains in regions that this group has accused. */
    public BitSet getExcludedLeaves() {
        return excludedLeaves;
    }

    public boolean isSuspect(int domain) {
        return states[domain].isSuspect;
    }

    public boolean isSlow(int domain, long nowNs) {
        return nowNs < states[domain].slowUntilNs;
    }

    public DomainStatus getStatus(Child child) {
        DomainTrustState state = states[child.number];
        TrustState publicState = child.getSession() == null ? TrustState.UNREACHABLE : TrustState.HEALTHY;
        if (state.isQuarantined) {
            publicState = TrustState.QUARANTINED;
        } else if ((state.isSuspect || state.isSilent) && child.getSession() != null) {
            publicState = TrustState.SUSPECT;
        }
        return DomainStatus.newBuilder()
                .setNumber(child.number)
                .setState(publicState)
                .addAllEvidence(state.evidence.values())
                .build();
    }

    /** Only for the domain's own authenticated misbehavior, or on an operator's word. */
    public void quarantine(int domain, String kind, String detail) {
        quarantine(domain, kind, detail, environment.getWallTimeMs());
    }

    /** The time identifies the evidence, so it must not depend on when {@code decision} arrives. */
    public void applyQuarantine(int domain, Decision decision) {
        quarantine(
                domain,
                OPERATOR_EVIDENCE,
                decision.getQuarantine().getReason(),
                decision.getIssuedAtMs() == 0 ? environment.getWallTimeMs() : decision.getIssuedAtMs());
    }

    private void quarantine(int domain, String kind, String detail, long observedAtMs) {
        DomainTrustState state = states[domain];
        if (kind.equals(OPERATOR_EVIDENCE)) {
            state.evidence.values().removeIf(evidence -> isReplacedReason(evidence, detail));
        }
        if (addEvidence(domain, kind, detail, observedAtMs) || !state.isQuarantined) {
            state.isQuarantined = true;
            write(domain);
        }
    }

    /** Returns whether an operator's quarantine with {@code reason} replaces {@code evidence}. */
    public static boolean isReplacedReason(Evidence evidence, String reason) {
        return evidence.getKind().equals(OPERATOR_EVIDENCE)
                && !reason.isEmpty()
                && !reason.equals(evidence.getDetail());
    }

    /** How much the observations against a domain show. */
    public enum Suspicion {
        /** Packets are overdue, and a stalled switch may still have them. */
        UNPROVEN,
        /** A few routes have lost packets. */
        WEAK,
        STRONG
    }

    /** For what others have observed, which proves nothing. */
    public void suspect(int domain, String kind, String detail, Suspicion suspicion, long nowNs) {
        if (domain == topology.getOutsideDomain()) {
            // Losses between two visits of an inherited route point at the outside domain.
            return;
        }
        DomainTrustState state = states[domain];
        long durationNs =
                suspicion == Suspicion.UNPROVEN || (suspicion == Suspicion.WEAK && state.lapsedSuspicionCount == 0)
                        ? WEAK_SUSPICION_NS
                        : SUSPICION_NS << Math.min(state.lapsedSuspicionCount, MAX_DOUBLING_COUNT);
        state.suspectUntilNs =
                state.isSuspect ? Math.max(state.suspectUntilNs, nowNs + durationNs) : nowNs + durationNs;
        if (addEvidence(domain, kind, detail) || !state.isSuspect) {
            state.isSuspect = true;
            write(domain);
        }
    }

    /** For a domain that several lossy routes have in common. Its region cannot see a loss next to its ports, and is told. */
    public void accuseDomain(int domain, boolean isTotalLoss, long nowNs) {
        suspect(
                domain,
                PACKET_LOSS_EVIDENCE,
                "the group above saw several routes lose packets in or next to it",
                Suspicion.STRONG,
                nowNs);
        if (isTotalLoss) {
            exclude(domain, true, nowNs);
        }
        Session region = topology.isMember(domain) ? children.findSession(topology.getOwner(domain)) : null;
        if (region != null) {
            region.getOutbox()
                    .addAccusationsBuilder()
                    .setDomain(topology.getLeafId(domain))
                    .setIsTotalLoss(isTotalLoss);
        }
    }

    /** Replaces what {@code region} has said before. Its word counts only for its own domains. */
    public void setReportedLastResorts(int region, List<String> ids) {
        Set<String> reported = Set.copyOf(ids);
        listMembers(region)
                .forEach(member -> states[member].isReportedLastResort = reported.contains(topology.getLeafId(member)));
        refresh(environment.getTimeNs());
    }

    private IntStream listMembers(int child) {
        return IntStream.range(topology.getDomainCount(), states.length)
                .filter(member -> topology.getOwner(member) == child);
    }

    /** Does nothing unless {@code region} is suspect. */
    public void addSlowPort(int region, int port) {
        DomainTrustState state = states[region];
        if (state.isSuspect && !state.slowPorts.get(port)) {
            state.slowPorts.set(port);
            write(region);
        }
    }

    /**
     * Returns the ports that a flow may avoid in place of {@code domain}, or none if it must avoid all. One domain of a region can
     * cause all its slow routes, so those say nothing about its other ports. The caller must not change the result.
     */
    public BitSet getSuspectPorts(int domain, long nowNs) {
        DomainTrustState state = states[domain];
        boolean hasOnlySlowRoutes = state.evidence.size() == 1 && hasEvidence(domain, EXCESS_LATENCY_EVIDENCE);
        return hasOnlySlowRoutes && !isSlow(domain, nowNs) ? state.slowPorts : new BitSet(0);
    }

    /** Shows the domain as suspect until {@link #clearSilence}. That alone changes no path. */
    public void markSilent(int domain) {
        if (!states[domain].isSilent) {
            states[domain].isSilent = true;
            addEvidence(domain, NO_DELIVERY_EVIDENCE, "nearly all of its transit routes deliver no data");
            write(domain);
        }
    }

    public void clearSilence(int domain) {
        DomainTrustState state = states[domain];
        if (state.isSilent && !state.isBlackhole) {
            state.isSilent = false;
            state.exclusionCount = 0;
            state.evidence.remove(NO_DELIVERY_EVIDENCE);
            state.evidence.remove(BLACKHOLE_EVIDENCE);
            write(domain);
        }
    }

    /** Gives a blackhole no transit for a time. It is then on trial: a last resort, until it delivers or loses again. */
    public void exclude(int domain, boolean passesProbes, long nowNs) {
        DomainTrustState state = states[domain];
        if (state.isBlackhole) {
            return;
        }
        int repeatCount = state.exclusionCount++ + state.lapsedSuspicionCount;
        state.excludedUntilNs = nowNs
                + (passesProbes || repeatCount > 0
                        ? EXCLUSION_NS << Math.min(repeatCount, MAX_DOUBLING_COUNT)
                        : SHORT_EXCLUSION_NS);
        state.suspectUntilNs = Math.max(state.suspectUntilNs, state.excludedUntilNs);
        state.isBlackhole = true;
        state.isSilent = true;
        state.isSuspect = true;
        addEvidence(domain, BLACKHOLE_EVIDENCE, "independent neighbours saw it deliver no transit data");
        write(domain);
    }

    /** Takes a loss in or next to the domain, on a transit route that was created at {@code routeCreatedNs}. */
    public void excludeIfOnTrial(int domain, long routeCreatedNs, long nowNs) {
        if (states[domain].exclusionCount > 0 && routeCreatedNs > states[domain].excludedUntilNs) {
            exclude(domain, true, nowNs);
        }
    }

    public void markSlow(int domain, long nowNs) {
        boolean wasSlow = isSlow(domain, nowNs);
        states[domain].slowUntilNs = nowNs + SLOWNESS_NS;
        if (!wasSlow) {
            slowCount++;
            LOG.warn("Domain {} missed a deadline or failed repeatedly, and is a last resort", getId(domain));
            refresh(nowNs);
        }
    }

    /** Returns how often a domain has become a last resort by {@link #markSlow}. */
    public long getSlowCount() {
        return slowCount;
    }

    private String getId(int domain) {
        return topology.isMember(domain) ? topology.getLeafId(domain) : children.getChild(domain).id;
    }

    public void release(int domain) {
        listMembers(domain).forEach(this::release);
        states[domain] = new DomainTrustState();
        states[domain].releasedNs = environment.getTimeNs();
        write(domain);
    }

    /** Discards all that this parent has concluded about the domain, unless an operator has quarantined it. */
    public void discardEvidence(int domain) {
        if (!hasEvidence(domain, OPERATOR_EVIDENCE)) {
            release(domain);
        }
    }

    public long getReleasedNs(int domain) {
        return states[domain].releasedNs;
    }

    /** Evidence from before a release may be about a lie that has ended. */
    public boolean hasReleaseSince(int[] domains, long sinceNs) {
        return Arrays.stream(domains).anyMatch(domain -> states[domain].releasedNs > sinceNs);
    }

    /** Lets exclusion, suspicion and slowness lapse. */
    public void refresh(long nowNs) {
        BitSet newExcluded = new BitSet();
        BitSet newLastResorts = new BitSet();
        for (int domain = 0; domain < states.length; domain++) {
            DomainTrustState state = states[domain];
            if (state.isBlackhole && nowNs > state.excludedUntilNs) {
                state.isBlackhole = false;
                // No survey tests whether a domain in a region delivers again.
                state.isSilent &= !topology.isMember(domain);
                logState(domain);
            }
            if (state.isSuspect && !state.isSilent && nowNs > state.suspectUntilNs) {
                state.isSuspect = false;

                state.slowPorts.clear();
                state.lapsedSuspicionCount++;
                if (!state.isQuarantined) {
                    state.evidence.clear();
                }
                logState(domain);
            }
            newExcluded.set(domain, state.isQuarantined || state.isBlackhole);
            newLastResorts.set(
                    domain,
                    domain != topology.getOutsideDomain()
                            && ((state.isSuspect && !state.isBlackhole)
                                    || state.isReportedLastResort
                                    || isSlow(domain, nowNs)));
        }
        for (Child child : children.getAll()) {
            if (child.getResponsiveness() != Responsiveness.PROMPT) {
                (child.getResponsiveness() == Responsiveness.SILENT ? newExcluded : newLastResorts).set(child.number);
            }
        }
        excludedLeaves.stream()
                .filter(domain -> !newExcluded.get(domain))
                .forEach(domain -> admitChild(topology.getOwner(domain)));
        excludedLeaves = newExcluded;
        lastResortLeaves = newLastResorts;
        excludedDomains = newExcluded.get(0, topology.getDomainCount());
        lastResorts = newLastResorts.get(0, topology.getDomainCount());
    }

    /** A child that has lied may never report the end of its conditions. */
    private void admitChild(int domain) {
        changes.onDomainAdmitted(domain);
        Session session = children.findSession(domain);
        if (session != null) {
            session.conditions.removeAllConditions();
        }
    }

    private boolean addEvidence(int domain, String kind, String detail) {
        return addEvidence(domain, kind, detail, environment.getWallTimeMs());
    }

    private boolean addEvidence(int domain, String kind, String detail, long observedAtMs) {
        if (states[domain].evidence.containsKey(kind)) {
            return false;
        }
        Evidence evidence = Evidence.newBuilder()
                .setKind(kind)
                .setDetail(detail.substring(0, Math.min(detail.length(), MAX_DETAIL_LENGTH)))
                .setObservedAtMs(observedAtMs)
                .build();
        states[domain].evidence.put(kind, evidence);
        LOG.warn("Evidence against domain {}: {}: {}", getId(domain), kind, evidence.getDetail());
        return true;
    }

    private void write(int domain) {
        logState(domain);
        refresh(environment.getTimeNs());
    }

    private void logState(int domain) {
        if (!topology.isMember(domain)) {
            batch.put(LogBatch.TRUST_TABLE, domain, toRecord(states[domain]));
        }
    }

    private TrustRecord toRecord(DomainTrustState state) {
        return TrustRecord.newBuilder()
                .setQuarantined(state.isQuarantined)
                .setSuspect(state.isSuspect)
                .setSilent(state.isSilent)
                .setBlackhole(state.isBlackhole)
                .setExclusionCount(state.exclusionCount)
                .setLapsedSuspicionCount(state.lapsedSuspicionCount)
                .addAllSlowPorts(state.slowPorts.stream().boxed().toList())
                .setExcludedUntilMs(state.isBlackhole ? toWallTimeMs(state.excludedUntilNs) : 0)
                .setSuspectUntilMs(state.isSuspect ? toWallTimeMs(state.suspectUntilNs) : 0)
                .addAllEvidence(state.evidence.values())
                .build();
    }

    /** Returns the links that are a last resort. */
    public LinkFaults getLinkFaults() {
        return linkFaults;
    }
}
