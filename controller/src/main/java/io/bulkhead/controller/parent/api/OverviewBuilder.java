package io.bulkhead.controller.parent.api;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.child.AbstractNetwork;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.DecisionLog;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.state.BoundaryLedger;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.network.LinkCapacities;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.AlarmLimits;
import io.bulkhead.protocol.ChildAlarm;
import io.bulkhead.protocol.Decision;
import io.bulkhead.protocol.DomainStatus;
import io.bulkhead.protocol.Evidence;
import io.bulkhead.protocol.LinkStatus;
import io.bulkhead.protocol.Overview;
import io.bulkhead.protocol.OverviewOrBuilder;
import io.bulkhead.protocol.PortFault;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.routing.BoundaryTopology;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Describes the domains, boundary links and present alarms for operators. */
public final class OverviewBuilder {
    private static final int MAX_CHILD_TEXT_LENGTH = 500;
    private static final int MAX_MEMBER_EVIDENCE_COUNT = 16;
    private static final int MAX_UNREPORTED_LINK_COUNT = 128;
    private static final int MAX_LINK_SUBJECT_LENGTH = 128;

    private final Environment environment;
    private final BoundaryTopology topology;
    private final Children children;
    private final TrustRegistry trust;
    private final AbstractNetwork network;
    private final BoundaryLedger ledger;
    private final DecisionLog decisions;
    private final Supplier<List<Alarm>> recoveryAlarms;
    private Map<String, Alarm> alarmsByKey = Map.of();

    public OverviewBuilder(
            Environment environment,
            BoundaryTopology topology,
            Children children,
            TrustRegistry trust,
            AbstractNetwork network,
            BoundaryLedger ledger,
            DecisionLog decisions,
            Supplier<List<Alarm>> recoveryAlarms) {
        this.recoveryAlarms = recoveryAlarms;
        this.decisions = decisions;
        this.environment = environment;
        this.topology = topology;
        this.children = children;
        this.trust = trust;
        this.network = network;
        this.ledger = ledger;
    }

    public Overview.Builder buildOverview() {
        Overview.Builder overview = Overview.newBuilder();
        Map<String, Alarm> alarms = new LinkedHashMap<>();
        BitSet drainedDomains = network.addDrainedDomains(new BitSet());
        for (Child child : children.getAll()) {
            DomainStatus status = trust.getStatus(child);
            Decision decision = decisions.findQuarantine(child.id);
            overview.addDomains(status.toBuilder()
                    .setDecisionRevision(decision == null ? 0 : decision.getRevision())
                    .setDrained(drainedDomains.get(child.number)));
            addDomainAlarms(alarms, child, status);
            correctQuarantineAlarms(alarms, child);
            if (!topology.getContract(child.number).isComplete()) {
                addAlarm(
                        alarms,
                        "contract_missing",
                        child.id,
                        "its ports without a contract get no new transit; run 'bulkhead upgrade' or 'bulkhead network apply'");
            }
            addMembers(overview, child);
        }
        for (BoundaryLink link : topology.getInventory().getBoundaryLinksList()) {
            if (topology.isOuterLink(link.getNumber())) {
                continue;
            }
            LinkStatus.State state = network.getLinkState(link.getNumber());
            overview.addLinks(LinkStatus.newBuilder()
                    .setNumber(link.getNumber())
                    .setState(state)
                    .setDrained(network.getDrainedLinks().get(link.getNumber()))
                    .setReservedAToBKbps(ledger.getReservedKbps(2 * link.getNumber()))
                    .setReservedBToAKbps(ledger.getReservedKbps(2 * link.getNumber() + 1)));
            addOvercommitmentAlarm(alarms, link);
            if (state == LinkStatus.State.DOWN) {
                addAlarm(alarms, "link_down", link.getId(), "a domain at its end reports it down");
            } else if (state == LinkStatus.State.UNCONFIRMED
                    && network.isAvailable(link.getDomainA())
                    && network.isAvailable(link.getDomainB())) {
                addAlarm(alarms, "link_unconfirmed", link.getId(), "its two ends do not corroborate each other");
            }
        }
        Iterables.concat(environment.listReplicaAlarms(), recoveryAlarms.get())
                .forEach(alarm -> addAlarm(
                        alarms,
                        alarm.getKind(),
                        alarm.getSubject(),
                        alarm.getDetail(),
                        alarm.getElementCount(),
                        List.of()));
        addLinkFaultAlarms(alarms);
        markDrainedAlarms(alarms, overview);
        alarmsByKey = alarms;
        return overview.addAllAlarms(alarms.values());
    }

    /** Marks the alarms about a drained child or anything in it, and about a link that is drained or ends in one. */
    private void markDrainedAlarms(Map<String, Alarm> alarms, OverviewOrBuilder overview) {
        BitSet drainedDomains = network.addDrainedDomains(new BitSet());
        Set<String> domainIds = new HashSet<>();
        drainedDomains.stream().forEach(number -> domainIds.add(children.getChild(number).id));
        Set<String> linkIds = new HashSet<>();
        for (LinkStatus status : overview.getLinksList()) {
            BoundaryLink link = topology.getLink(status.getNumber());
            if (status.getDrained() || drainedDomains.get(link.getDomainA()) || drainedDomains.get(link.getDomainB())) {
                linkIds.add(link.getId());
            }
        }
        alarms.replaceAll((key, alarm) -> {
            int slashIndex = alarm.getSubject().indexOf('/');
            boolean isDrained = slashIndex >= 0
                    ? domainIds.contains(alarm.getSubject().substring(0, slashIndex))
                    : (alarm.getKind().startsWith("link_") ? linkIds : domainIds).contains(alarm.getSubject());
            return isDrained ? alarm.toBuilder().setDrained(true).build() : alarm;
        });
    }

    private void addOvercommitmentAlarm(Map<String, Alarm> alarms, BoundaryLink link) {
        long reservedKbps = Math.max(
                ledger.getReservedKbps(2 * link.getNumber()), ledger.getReservedKbps(2 * link.getNumber() + 1));
        if (LinkCapacities.isOvercommitted(link, reservedKbps)) {
            String detail = LinkCapacities.describeOvercommitment(link.hasReservableKbps(), link.getReservableKbps());
            addAlarm(alarms, "link_overcommitted", link.getId(), detail);
        }
    }

    private void addLinkFaultAlarms(Map<String, Alarm> alarms) {
        trust.getLinkFaults().getFindings().forEach((exit, finding) -> {
            for (PortFault fault : topology.isOuterLink(exit >> 1) ? List.<PortFault>of() : finding.getFaultsList()) {
                String kind = "link_" + fault.name().toLowerCase(Locale.ROOT);
                String subject = topology.getLink(exit >> 1).getId();
                String reporter = alarms.containsKey(kind + " " + subject)
                        ? "both of its ends"
                        : children.getChild(topology.getFromDomain(exit)).id;
                addAlarm(alarms, kind, subject, "reported by " + reporter + "; it is a last resort for new paths");
            }
        });
    }

    /** A region that is down, or has lost its disks, reports alarms that lack the latest decisions about its domains. */
    private void correctQuarantineAlarms(Map<String, Alarm> alarms, Child child) {
        Map<String, DomainStatus> reported = indexMembers(child);
        for (String id : topology.getDomain(child.number).getMemberDomainsList()) {
            Decision decision = decisions.findQuarantine(id);
            if (decision == null) {
                continue;
            }
            Predicate<String> isQuarantineKey =
                    key -> key.startsWith("domain_quarantined " + child.id + "/") && key.endsWith("/" + id);
            DomainStatus.Builder status = checkMember(reported.get(id));
            if (decision.getRevision() > status.getDecisionRevision()) {
                applyUnreportedDecision(status, decision);
                alarms.keySet().removeIf(isQuarantineKey);
            }
            if (status.getState() == TrustState.QUARANTINED
                    && alarms.keySet().stream().noneMatch(isQuarantineKey)) {
                // The subject of a nested region's domain also names the regions between.
                String subject = alarmsByKey.entrySet().stream()
                        .filter(entry -> isQuarantineKey.test(entry.getKey()))
                        .map(entry -> entry.getValue().getSubject())
                        .findFirst()
                        .orElse(child.id + "/" + id);
                addTrustAlarm(alarms, subject, status.build());
            }
        }
    }

    private static Map<String, DomainStatus> indexMembers(Child child) {
        Map<String, DomainStatus> reported = new HashMap<>();
        child.getMembers().forEach(member -> reported.put(member.getId(), member.getStatus()));
        return reported;
    }

    /** Returns the bounded part of what a region reports about one of its domains. */
    private static DomainStatus.Builder checkMember(@Nullable DomainStatus status) {
        DomainStatus.Builder checked = DomainStatus.newBuilder().setState(TrustState.UNREACHABLE);
        if (status != null && status.getState() != TrustState.UNRECOGNIZED) {
            checked.setState(status.getState()).setDecisionRevision(status.getDecisionRevision());
            status.getEvidenceList().stream()
                    .limit(MAX_MEMBER_EVIDENCE_COUNT)
                    .forEach(evidence -> checked.addEvidenceBuilder()
                            .setKind(truncate(evidence.getKind()))
                            .setDetail(truncate(evidence.getDetail()))
                            .setObservedAtMs(evidence.getObservedAtMs()));
        }
        return checked;
    }

    /** Lists each domain of a region once, with the region's word for its state. */
    private void addMembers(Overview.Builder overview, Child child) {
        Map<String, DomainStatus> reported = indexMembers(child);
        for (String id : topology.getDomain(child.number).getMemberDomainsList()) {
            DomainStatus.Builder checked = checkMember(child.getSession() == null ? null : reported.get(id))
                    .setDrained(decisions.isMemberDrained(child.id, id));
            Decision decision = decisions.findQuarantine(id);
            if (decision != null && decision.getRevision() > checked.getDecisionRevision()) {
                applyUnreportedDecision(checked, decision);
            }
            overview.addMembersBuilder().setId(id).setRegion(child.id).setStatus(checked);
        }
    }

    /** The region applies an acknowledged decision before any later command, and reports it only afterwards. */
    private static void applyUnreportedDecision(DomainStatus.Builder status, Decision decision) {
        status.setDecisionRevision(decision.getRevision());
        if (decision.getQuarantine().getQuarantined()) {
            List<Evidence> keptEvidence = status.getEvidenceList().stream()
                    .filter(evidence -> !TrustRegistry.isReplacedReason(
                            evidence, decision.getQuarantine().getReason()))
                    .toList();
            status.setState(TrustState.QUARANTINED).clearEvidence().addAllEvidence(keptEvidence);
            if (status.getEvidenceList().stream()
                    .noneMatch(evidence -> evidence.getKind().equals(TrustRegistry.OPERATOR_EVIDENCE))) {
                status.addEvidenceBuilder()
                        .setKind(TrustRegistry.OPERATOR_EVIDENCE)
                        .setDetail(truncate(decision.getQuarantine().getReason()))
                        .setObservedAtMs(decision.getIssuedAtMs());
            }
        } else if (status.getState() != TrustState.UNREACHABLE) {
            status.setState(TrustState.HEALTHY).clearEvidence();
        }
    }

    public int countDownLinks() {
        return (int) topology.getInventory().getBoundaryLinksList().stream()
                .filter(link -> network.getLinkState(link.getNumber()) == LinkStatus.State.DOWN)
                .count();
    }

    private void addTrustAlarm(Map<String, Alarm> alarms, String subject, DomainStatus status) {
        String evidence = String.join(
                "; ",
                status.getEvidenceList().stream()
                        .map(item -> item.getKind() + ": " + item.getDetail())
                        .toList());
        List<Long> evidenceKeys = status.getEvidenceList().stream()
                .map(item -> Hashing.farmHashFingerprint64()
                                .hashUnencodedChars(item.getKind())
                                .asLong()
                        ^ item.getObservedAtMs())
                .toList();
        if (status.getState() == TrustState.QUARANTINED) {
            addAlarm(alarms, "domain_quarantined", subject, evidence, 1, evidenceKeys);
        } else if (status.getState() == TrustState.SUSPECT) {
            addAlarm(alarms, "domain_suspect", subject, evidence, 1, evidenceKeys);
        }
    }

    private void addDomainAlarms(Map<String, Alarm> alarms, Child child, DomainStatus status) {
        addTrustAlarm(alarms, child.id, status);
        if (isUnreachable(child)) {
            Alarm added = addAlarm(
                    alarms,
                    "domain_unreachable",
                    child.id,
                    "it has no leader with a session; its flows keep forwarding",
                    1,
                    List.of());
            putAlarm(alarms, added.toBuilder().addAllUnreportedLinks(listUnreportedLinks(child)));
        } else if (child.getSession() != null && trust.isSlow(child.number, environment.getTimeNs())) {
            addAlarm(alarms, "domain_slow", child.id, "it missed a deadline, and is a last resort for new paths");
        }
        // The prefix keeps a child from raising an alarm in another domain's name.
        for (ChildAlarm alarm : child.getAlarms()) {
            Alarm added = addAlarm(
                    alarms,
                    truncate(alarm.getKind()),
                    child.id + "/" + truncate(alarm.getSubject()),
                    truncate(alarm.getDetail()),
                    alarm.getElementCount(),
                    alarm.getElementKeysList().stream()
                            .limit(AlarmLimits.MAX_ELEMENT_KEY_COUNT)
                            .toList());
            List<String> unreportedLinks = alarm.getUnreportedLinksList().stream()
                    .limit(MAX_UNREPORTED_LINK_COUNT)
                    .filter(link -> link.length() <= MAX_LINK_SUBJECT_LENGTH)
                    .map(link -> child.id + "/" + link)
                    .toList();
            putAlarm(alarms, added.toBuilder().setDrained(alarm.getDrained()).addAllUnreportedLinks(unreportedLinks));
        }
    }

    /**
     * A healthy child opens a new session after an election or a change of its inventory. A region's new leader does not wait for
     * that, since the top group would clear the alarms of a child that is really absent.
     */
    private boolean isUnreachable(Child child) {
        boolean isNewInRegion = topology.getInventory().hasOutsideDomain() && !child.hasHadSession();
        long nowNs = environment.getTimeNs();
        return child.getSession() == null
                && (isNewInRegion || !(child.isFailingOver(nowNs) || child.isHelloAwaited(nowNs)));
    }

    private List<String> listUnreportedLinks(Child child) {
        return child.hasHadSession()
                ? List.of()
                : Arrays.stream(topology.exits[child.number])
                        .filter(exit -> !topology.isOuterLink(exit >> 1))
                        .mapToObj(exit -> topology.getLink(exit >> 1).getId())
                        .toList();
    }

    private static void putAlarm(Map<String, Alarm> alarms, Alarm.Builder alarm) {
        alarms.put(alarm.getKind() + " " + alarm.getSubject(), alarm.build());
    }

    private static String truncate(String text) {
        return text.substring(0, Math.min(text.length(), MAX_CHILD_TEXT_LENGTH));
    }

    private void addAlarm(Map<String, Alarm> alarms, String kind, String subject, String detail) {
        addAlarm(alarms, kind, subject, detail, 1, List.of());
    }

    private Alarm addAlarm(
            Map<String, Alarm> alarms,
            String kind,
            String subject,
            String detail,
            int elementCount,
            List<Long> elementKeys) {
        String key = kind + " " + subject;
        Alarm previous = alarmsByKey.get(key);
        long raisedAtMs = previous == null ? environment.getWallTimeMs() : previous.getRaisedAtMs();
        Alarm alarm = Alarm.newBuilder()
                .setKind(kind)
                .setSubject(subject)
                .setDetail(detail)
                .setElementCount(elementCount)
                .addAllElementKeys(elementKeys)
                .setRaisedAtMs(raisedAtMs)
                .build();
        alarms.put(key, alarm);
        return alarm;
    }
}
