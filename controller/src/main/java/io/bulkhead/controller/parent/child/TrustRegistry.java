package io.bulkhead.controller.parent.child;

import com.google.protobuf.ByteString;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.Quarantines;
import io.bulkhead.controller.parent.detection.Explanations;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.DomainStatus;
import io.bulkhead.protocol.Evidence;
import io.bulkhead.protocol.TrustRecord;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.replication.StoreContents;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far each domain is trusted with new transit paths. No trust state moves a path that works. Suspicion and
 * quarantine are logged, so they survive a failover.
 */
public final class TrustRegistry {
    private static final Logger LOG = LoggerFactory.getLogger(TrustRegistry.class);
    private static final long SUSPICION_NS = 60_000 * Timing.MS;

    /** A stalled switch also loses some routes, so a first suspicion on no more than that ends soon. */
    private static final long WEAK_SUSPICION_NS = 4_000 * Timing.MS;
    /** Each new suspicion of a domain lasts twice as long as the last, up to about half an hour. */
    private static final int MAX_DOUBLING_COUNT = 5;

    private static final long SLOWNESS_NS = 3_000 * Timing.MS;
    private static final int MAX_DETAIL_LENGTH = 300;

    private static final class Standing {
        boolean isQuarantined;
        boolean isSuspect;
        long suspectUntilNs;
        int lapsedSuspicionCount;
        long slowUntilNs = Long.MIN_VALUE;

        /** The first evidence of each kind, so that a liar cannot fill the log. */
        final Map<String, Evidence> evidence = new LinkedHashMap<>();
    }

    private final Environment environment;
    private final LogBatch batch;
    private final Children children;
    private final NetworkChanges changes;
    private final Standing[] standings;

    // Replaced, never changed: searches read them on worker threads.
    private BitSet barred = new BitSet();
    private BitSet lastResorts = new BitSet();

    public TrustRegistry(
            Environment environment,
            StoreContents store,
            LogBatch batch,
            Children children,
            NetworkChanges changes,
            int domainCount) {
        this.environment = environment;
        this.batch = batch;
        this.children = children;
        this.changes = changes;
        standings = new Standing[domainCount];
        Arrays.setAll(
                standings,
                domain -> restoreStanding(store.getTable(LogBatch.TRUST_TABLE).get(domain)));
        refresh(environment.getTimeNs());
    }

    private Standing restoreStanding(@Nullable ByteString stored) {
        Standing standing = new Standing();
        if (stored != null) {
            TrustRecord record = LogBatch.parseValue(TrustRecord.parser(), stored);
            standing.isQuarantined = record.getQuarantined();
            standing.isSuspect = record.getSuspect();
            standing.suspectUntilNs = environment.getTimeNs() + SUSPICION_NS;
            record.getEvidenceList().forEach(evidence -> standing.evidence.put(evidence.getKind(), evidence));
        }
        return standing;
    }

    /**
     * Returns the domains that get no new transit. That includes suspects: a flow placed in one would be reported as
     * installed while its packets are dropped.
     */
    public BitSet getBarred() {
        return barred;
    }

    /** Returns whether the domain is quarantined for its own authenticated misbehavior, not only on an operator's word. */
    public boolean hasMisbehaved(int domain) {
        return standings[domain].isQuarantined && !standings[domain].evidence.containsKey(Quarantines.EVIDENCE_KIND);
    }

    public boolean isQuarantined(int domain) {
        return standings[domain].isQuarantined;
    }

    /** Returns the domains that get new transit only for flows that have no other path. */
    public BitSet getLastResorts() {
        return lastResorts;
    }

    public boolean isSuspect(int domain) {
        return standings[domain].isSuspect;
    }

    public boolean isSlow(int domain, long nowNs) {
        return nowNs < standings[domain].slowUntilNs;
    }

    public DomainStatus getStatus(Child child) {
        Standing standing = standings[child.number];
        TrustState state = child.getSession() == null ? TrustState.UNREACHABLE : TrustState.HEALTHY;
        if (standing.isQuarantined) {
            state = TrustState.QUARANTINED;
        } else if (standing.isSuspect && child.getSession() != null) {
            state = TrustState.SUSPECT;
        }
        return DomainStatus.newBuilder()
                .setNumber(child.number)
                .setState(state)
                .addAllEvidence(standing.evidence.values())
                .build();
    }

    /** Only for the domain's own authenticated misbehavior, or on an operator's word. */
    public void quarantine(int domain, String kind, String detail) {
        Standing standing = standings[domain];
        if (addEvidence(domain, kind, detail) || !standing.isQuarantined) {
            standing.isQuarantined = true;
            write(domain);
        }
    }

    /** For what others have observed, which proves nothing. */
    public void suspect(int domain, String kind, String detail, boolean isWeak, long nowNs) {
        if (!children.getAll().contains(children.getChild(domain))) {
            // Losses between two visits of an inherited route point at the outside domain.
            return;
        }
        Standing standing = standings[domain];
        long durationNs = isWeak && standing.lapsedSuspicionCount == 0
                ? WEAK_SUSPICION_NS
                : SUSPICION_NS << Math.min(standing.lapsedSuspicionCount, MAX_DOUBLING_COUNT);
        standing.suspectUntilNs =
                standing.isSuspect ? Math.max(standing.suspectUntilNs, nowNs + durationNs) : nowNs + durationNs;
        if (addEvidence(domain, kind, detail) || !standing.isSuspect) {
            standing.isSuspect = true;
            write(domain);
        }
    }

    public void markSlow(int domain, long nowNs) {
        boolean wasSlow = isSlow(domain, nowNs);
        standings[domain].slowUntilNs = nowNs + SLOWNESS_NS;
        if (!wasSlow) {
            LOG.warn("Domain {} missed a deadline, and is a last resort", children.getChild(domain).id);
            refresh(nowNs);
        }
    }

    public void release(int domain) {
        standings[domain] = new Standing();
        write(domain);
    }

    /** Lets suspicion and slowness lapse. */
    public void refresh(long nowNs) {
        BitSet newBarred = new BitSet();
        BitSet newLastResorts = new BitSet();
        BitSet suspects = new BitSet();
        for (Child child : children.getAll()) {
            Standing standing = standings[child.number];
            if (standing.isSuspect && nowNs > standing.suspectUntilNs) {
                standing.isSuspect = false;
                standing.lapsedSuspicionCount++;
                if (!standing.isQuarantined) {
                    standing.evidence.clear();
                }
                batch.put(LogBatch.TRUST_TABLE, child.number, toRecord(standing));
            }
            newBarred.set(child.number, standing.isQuarantined);
            newLastResorts.set(child.number, isSlow(child.number, nowNs));
            suspects.set(child.number, standing.isSuspect);
        }
        // More suspects than there can be liars point at a common cause. Those that were barred before stay barred.
        if (suspects.cardinality() > Explanations.MAX_LIAR_COUNT) {
            newLastResorts.or(suspects);
            suspects.and(barred);
        }
        newBarred.or(suspects);
        if (barred.stream().anyMatch(domain -> !newBarred.get(domain))) {
            changes.onTopologyChanged();
        }
        barred = newBarred;
        lastResorts = newLastResorts;
    }

    private boolean addEvidence(int domain, String kind, String detail) {
        if (standings[domain].evidence.containsKey(kind)) {
            return false;
        }
        Evidence evidence = Evidence.newBuilder()
                .setKind(kind)
                .setDetail(detail.substring(0, Math.min(detail.length(), MAX_DETAIL_LENGTH)))
                .setObservedAtMs(environment.getWallTimeMs())
                .build();
        standings[domain].evidence.put(kind, evidence);
        LOG.warn("Evidence against domain {}: {}: {}", children.getChild(domain).id, kind, evidence.getDetail());
        return true;
    }

    private void write(int domain) {
        batch.put(LogBatch.TRUST_TABLE, domain, toRecord(standings[domain]));
        refresh(environment.getTimeNs());
    }

    private static TrustRecord toRecord(Standing standing) {
        return TrustRecord.newBuilder()
                .setQuarantined(standing.isQuarantined)
                .setSuspect(standing.isSuspect)
                .addAllEvidence(standing.evidence.values())
                .build();
    }
}
