package io.bulkhead.controller.parent.child;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.state.Counters;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.protocol.Decision;
import io.bulkhead.protocol.DrainRevisions;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.EncryptedDrain;
import io.bulkhead.protocol.SetQuarantine;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.routing.BoundaryTopology;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest operator's decision about each subject in or below this group. Each session starts with all of the child's,
 * so a child that has lost its disks has them before it places a path.
 */
public final class DecisionLog {
    /** Bounds what a lying child can make this group store. */
    private static final long MAX_ADOPTED_BYTES = 1 << 20;

    private static final long ENTRY_OVERHEAD_BYTES = 64;

    /** Revisions follow the top group's clock, which may be ahead of a region's. */
    private static final long MAX_CLOCK_ERROR_MS = 60_000;

    private final Environment environment;
    private final BoundaryTopology topology;
    private final LogBatch batch;
    private final Counters counters;
    private final Children children;

    /** By subject key: the decisions that the top group has committed, which alone may be sent. */
    private final Map<Long, Decision> decisions = new TreeMap<>();

    /** By subject key, including uncommitted decisions. */
    private final Map<Long, Long> loggedRevisions = new HashMap<>();

    /** By child number: how many of its Hellos have added a decision. */
    private final Multiset<Integer> adoptionCounts = HashMultiset.create();

    private boolean hasNewAdoption;

    public DecisionLog(ParentContext context, StoreContents store) {
        environment = context.environment();
        topology = context.topology();
        batch = context.batch();
        counters = context.counters();
        children = context.children();
        store.getTable(LogBatch.DECISION_TABLE)
                .forEach((key, value) -> decisions.put(key, LogBatch.parseValue(Decision.parser(), value)));
        // A later domain with the ID of a removed one must not inherit its decisions.
        for (long key :
                List.copyOf(Maps.filterValues(decisions, this::isObsolete).keySet())) {
            decisions.remove(key);
            batch.delete(LogBatch.DECISION_TABLE, key);
        }
        decisions.forEach((key, decision) -> loggedRevisions.put(key, decision.getRevision()));
    }

    private boolean isObsolete(Decision decision) {
        boolean isAppliedHere = topology.getInventory().hasOutsideDomain()
                && (decision.hasReleasedRegion()
                        || decision.hasRegionDrain()
                        || topology.findDomain(decision.getQuarantine().getDomain()) != null);
        return !isAppliedHere && children.getAll().stream().noneMatch(child -> isFor(child, decision));
    }

    /** Only in the top group. A repeated decision keeps its time. Returns the decision's revision. */
    public long issueDecision(Decision.Builder builder) {
        Decision decision = builder.setRevision(counters.issueRevision())
                .setIssuedAtMs(builder.getIssuedAtMs() == 0 ? environment.getWallTimeMs() : builder.getIssuedAtMs())
                .build();
        writeIfNewer(decision);
        batch.runAfterCommit(() -> publishDecision(decision));
        return decision.getRevision();
    }

    /** Takes a decision that was issued earlier, and returns whether it is newer than this group's about its subject. */
    public boolean acceptDecision(Decision decision) {
        boolean isNewer = writeIfNewer(decision);
        if (isNewer) {
            publishDecision(decision);
        }
        return isNewer;
    }

    private boolean writeIfNewer(Decision decision) {
        long key = computeKey(decision);
        if (decision.getRevision() <= loggedRevisions.getOrDefault(key, 0L)) {
            return false;
        }
        loggedRevisions.put(key, decision.getRevision());
        batch.put(LogBatch.DECISION_TABLE, key, decision);
        return true;
    }

    private void publishDecision(Decision decision) {
        decisions.put(computeKey(decision), decision);
        children.getAll().forEach(child -> sendDecision(child, decision));
    }

    /** Must precede the session's first Commands. {@code reported} is from the child's Hello. */
    public void onSessionOpened(Child child, List<Decision> reported) {
        listDecisions().forEach(decision -> sendDecision(child, decision));
        adoptDecisions(child, reported);
    }

    /** A child has decisions that this group lacks after an upgrade, or after this group has lost state. */
    private void adoptDecisions(Child child, List<Decision> reported) {
        long byteCount = decisions.values().stream()
                .filter(decision -> isFor(child, decision))
                .mapToLong(DecisionLog::getSize)
                .sum();
        // A revision from the future would override the operator's next decisions.
        long maxRevision = Counters.getMaxRevision(environment.getWallTimeMs() + MAX_CLOCK_ERROR_MS);
        boolean isAdopted = false;
        for (Decision claimed : reported) {
            Decision.Builder builder = claimed.toBuilder();
            if (claimed.hasRegionDrain()) {
                builder.getRegionDrainBuilder().setRegion(child.id);
            }
            Decision decision = builder.build();
            // A region could not tell whether the element of a region_drain is in the child that names it.
            boolean isOwn = isFor(child, decision)
                    && !decision.hasReleasedRegion()
                    && !(decision.hasRegionDrain() && topology.getInventory().hasOutsideDomain());
            Decision replaced = decisions.get(computeKey(decision));
            long newByteCount = byteCount + getSize(decision) - (replaced == null ? 0 : getSize(replaced));
            if (isOwn
                    && decision.getRevision() <= maxRevision
                    && newByteCount <= Math.max(byteCount, MAX_ADOPTED_BYTES)
                    && writeIfNewer(decision)) {
                decisions.put(computeKey(decision), decision);
                byteCount = newByteCount;
                isAdopted = true;
            }
        }
        // An honest child adds some once for itself and once for each domain in it. A liar could do so in every Hello.
        hasNewAdoption |= isAdopted
                && adoptionCounts.add(child.number, 1)
                        <= topology.getDomain(child.number).getMemberDomainsCount();
    }

    /** Returns whether a child has added decisions since the last call, which a region must pass on in a new Hello. */
    public boolean takeNewAdoption() {
        boolean result = hasNewAdoption;
        hasNewAdoption = false;
        return result;
    }

    private static long getSize(Decision decision) {
        return decision.getSerializedSize() + ENTRY_OVERHEAD_BYTES;
    }

    private void sendDecision(Child child, Decision decision) {
        Session session = child.getSession();
        if (session != null && isFor(child, decision)) {
            Decision.Builder sent = decision.toBuilder();
            if (decision.hasRegionDrain()) {
                sent.getRegionDrainBuilder().clearRegion();
            }
            session.getOutbox().addDecisions(sent);
        }
    }

    /** Returns whether {@code child} or a group below it applies the decision. */
    private boolean isFor(Child child, Decision decision) {
        return switch (decision.getBodyCase()) {
            case QUARANTINE -> hasMember(child, decision.getQuarantine().getDomain());
            case RELEASED_REGION -> child.isRegion && child.id.equals(decision.getReleasedRegion());
            case REGION_DRAIN -> {
                String region = decision.getRegionDrain().getRegion();
                yield child.isRegion && (region.isEmpty() || region.equals(child.id));
            }
            case INTERIOR_DRAIN -> {
                String domain = decision.getInteriorDrain().getDomain();
                yield child.isRegion ? hasMember(child, domain) : child.id.equals(domain);
            }
            case BODY_NOT_SET -> false;
        };
    }

    private boolean hasMember(Child child, String id) {
        return child.isRegion && !child.id.equals(id) && topology.findOwner(id) == child.number;
    }

    /** Returns the decisions in the order of their revisions. */
    public List<Decision> listDecisions() {
        return decisions.values().stream()
                .sorted(Comparator.comparingLong(Decision::getRevision))
                .toList();
    }

    /** Returns the latest quarantine or release of a domain or region, unless it is a child of the top group. */
    public @Nullable Decision findQuarantine(String id) {
        return decisions.get(computeKey(Decision.newBuilder()
                .setQuarantine(SetQuarantine.newBuilder().setDomain(id))
                .build()));
    }

    public boolean isMemberDrained(String regionId, String domainId) {
        Decision.Builder subject = Decision.newBuilder();
        subject.getRegionDrainBuilder()
                .setRegion(regionId)
                .getChangeBuilder()
                .getDrainBuilder()
                .getElementBuilder()
                .setKind(Element.Kind.DOMAIN)
                .setId(domainId);
        Decision decision = decisions.get(computeKey(subject.build()));
        return decision != null && decision.getRegionDrain().getChange().getDrained();
    }

    public DrainRevisions getDrainRevisions() {
        Map<String, Long> revisions = new TreeMap<>();
        decisions.values().stream()
                .filter(Decision::hasInteriorDrain)
                .forEach(decision ->
                        revisions.merge(decision.getInteriorDrain().getDomain(), decision.getRevision(), Math::max));
        return DrainRevisions.newBuilder().putAllRevisions(revisions).build();
    }

    /** The hash is cryptographic, since a child chooses part of a subject, and must not hit another child's. */
    private static long computeKey(Decision decision) {
        Element element = decision.getRegionDrain().getChange().getDrain().getElement();
        EncryptedDrain interior = decision.getInteriorDrain();
        String subject = switch (decision.getBodyCase()) {
            case QUARANTINE -> decision.getQuarantine().getDomain();
            case RELEASED_REGION -> decision.getReleasedRegion();
            case REGION_DRAIN ->
                decision.getRegionDrain().getRegion() + " " + element.getKindValue() + " " + element.getId();
            case INTERIOR_DRAIN -> interior.getDomain() + " " + interior.getElementHash();
            case BODY_NOT_SET -> "";
        };
        return Hashing.sha256()
                .hashString(decision.getBodyCase().getNumber() + " " + subject, UTF_8)
                .asLong();
    }
}
