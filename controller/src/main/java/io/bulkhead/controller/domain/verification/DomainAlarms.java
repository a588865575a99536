package io.bulkhead.controller.domain.verification;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.controller.domain.state.NetworkState;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.model.SwitchEntry;
import io.bulkhead.model.network.LinkCapacities;
import io.bulkhead.protocol.AlarmLimits;
import io.bulkhead.protocol.ChildAlarm;
import io.bulkhead.protocol.ChildAlarms;
import io.bulkhead.protocol.InteriorAlarm;
import io.bulkhead.routing.CapacityLedger;
import io.bulkhead.routing.Leg;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A domain's alarms at one instant. Its operators get the elements' names, and the parent only their number. */
public final class DomainAlarms {
    /** The parent prefixes it with the domain's ID. */
    private static final String SUBJECT = "interior";

    private enum Kind {
        SWITCH_UNAVAILABLE("switches that are not synchronized"),
        INTERIOR_LINK_DOWN("interior links that are down"),
        SWITCH_REJECTED_CHANGE("switches that rejected a change"),
        SWITCH_TABLES_ALTERED("switches whose entries or meters had to be repaired"),
        DUPLICATE_DATAPATH_ID("switches whose datapath ID a second device uses"),
        INTERIOR_LINK_MISCABLED("interior links that join other ports than the inventory names"),
        INTERIOR_LINK_LOSSY("interior links that lose packets"),
        INTERIOR_LINK_SLOW("interior links whose latency exceeds the inventory's"),
        INTERIOR_LINK_OVERCOMMITTED("interior links whose reservations leave too little for labels and framing"),
        INTERIOR_PATH_LOSSY("switches that fewer packets reach than were sent to them"),
        INTERIOR_LINK_UNVERIFIED("interior links whose tokens are missing"),
        INTERIOR_LINK_FLAPPING("interior links that keep failing"),
        INTERIOR_LINK_MTU_TOO_SMALL("interior links that pass no frames of full size"),
        INTERIOR_LINK_SPEED_TOO_LOW("interior links with a port that is slower than their capacity"),
        INTERIOR_LINK_DROPPING_FRAMES("interior links with a port that drops frames"),
        ACCESS_PORT_FLAPPING("endpoints whose access port keeps failing"),
        ACCESS_PORT_SPEED_TOO_LOW("endpoints whose access port is slower than their flows' bandwidth"),
        ACCESS_PORT_DROPPING_FRAMES("endpoints whose access port drops frames"),
        HOP_LIMIT_REACHED("domains whose heap holds no further route"),
        ACCESS_PORT_DOWN("endpoints whose access port is down");

        final String summary;

        Kind(String summary) {
            this.summary = summary;
        }

        String getName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private final Interior interior;
    private final NetworkState network;
    private final HashFunction elementHash;

    /** Each element's detail, by its ID. */
    private final Map<Kind, Map<String, String>> elementsByKind = new EnumMap<>(Kind.class);

    public DomainAlarms(DomainContext context) {
        interior = context.interior;
        network = context.interior.network;
        long secret = context.interior.inventory.getLegIdKey();
        elementHash = Hashing.sipHash24(~secret, secret);
        addSwitchAlarms(context);
        addLinkAlarms(context);
        addLegAlarms(context);
        context.linkVerifier.ports.getFaultyPorts().forEach(this::addPortAlarms);
        if (!context.switchResources.hasHeapForHops(1)) {
            addAlarm(Kind.HOP_LIMIT_REACHED, context.interior.inventory.getId(), "its heap holds no further route");
        }
        if (network.hasDownEndpoints()) {
            for (AccessPort endpoint : context.interior.inventory.getEndpointsList()) {
                if (network.isEndpointDown(endpoint.getNumber())) {
                    String port = describePort(endpoint.getSwitchNumber(), endpoint.getSwitchPort());
                    addAlarm(Kind.ACCESS_PORT_DOWN, endpoint.getId(), port + " is down");
                }
            }
        }
    }

    private void addSwitchAlarms(DomainContext context) {
        for (SwitchEntry entry : context.interior.inventory.getSwitchesList()) {
            for (String problem : context.switchResources.listProblems(entry.getNumber())) {
                addAlarm(Kind.SWITCH_REJECTED_CHANGE, entry.getId(), problem);
            }
            if (!network.isSwitchReady(entry.getNumber())) {
                addAlarm(Kind.SWITCH_UNAVAILABLE, entry.getId(), network.getUnavailableReason(entry.getNumber()));
                String rejection = network.findRejection(entry.getNumber());
                if (rejection != null) {
                    addAlarm(Kind.SWITCH_REJECTED_CHANGE, entry.getId(), rejection);
                }
            }
        }
        context.switchFindings.getFailedAudits().forEach((switchNumber, audit) -> {
            String detail = "entries or meters missing or altered: "
                    + (audit.result().missingCount() + audit.result().repairedMeterCount()) + "; unexpected: "
                    + audit.result().unexpectedCount();
            addAlarm(Kind.SWITCH_TABLES_ALTERED, network.getSwitchId(switchNumber), detail);
        });
        context.switchFindings.getDuplicateAddresses().forEach((switchNumber, address) -> {
            String detail = "the device at " + address + " has the same datapath ID, and gets no rules";
            addAlarm(Kind.DUPLICATE_DATAPATH_ID, network.getSwitchId(switchNumber), detail);
        });
    }

    private void addLinkAlarms(DomainContext context) {
        for (InteriorLink link : context.interior.inventory.getLinksList()) {
            if (network.isLinkDown(link.getNumber())) {
                addAlarm(Kind.INTERIOR_LINK_DOWN, link.getId(), "is down");
            }
            CapacityLedger ledger = context.interior.router.getLedger();
            long reservedKbps = LinkCapacities.getReservableKbps(link)
                    - Math.min(
                            ledger.getResidualKbps(2 * link.getNumber()),
                            ledger.getResidualKbps(2 * link.getNumber() + 1));
            if (LinkCapacities.isOvercommitted(link, reservedKbps)) {
                String detail =
                        LinkCapacities.describeOvercommitment(link.hasReservableKbps(), link.getReservableKbps());
                addAlarm(Kind.INTERIOR_LINK_OVERCOMMITTED, link.getId(), detail);
            }
        }
        for (LinkDirection direction : context.linkVerifier.getDirections()) {
            if (direction.isMiscabled) {
                addLinkAlarm(Kind.INTERIOR_LINK_MISCABLED, direction, "does not lead");
            } else if (!network.isLinkDown(direction.linkNumber)) {
                addImpairmentAlarms(direction);
            }
        }
    }

    private void addLegAlarms(DomainContext context) {
        for (LossyLegs.Verdict verdict : context.linkVerifier.lossyLegs.getVerdicts()) {
            Leg leg = verdict.leg();
            if (leg != null) {
                List<String> switchIds = IntStream.rangeClosed(0, leg.getLinkCount())
                        .mapToObj(index -> network.getSwitchId(context.interior.getSwitch(leg, index)))
                        .toList();
                addAlarm(
                        Kind.INTERIOR_PATH_LOSSY,
                        switchIds.get(leg.getLinkCount()),
                        "packets " + (verdict.isProven() ? "are" : "may be") + " lost along "
                                + String.join(", ", switchIds));
            }
        }
    }

    /** The parent raises those of boundary links, from the findings. */
    private void addPortAlarms(PortCondition port) {
        if (port.kind != PortCondition.Kind.BOUNDARY) {
            String prefix = port.kind == PortCondition.Kind.INTERIOR ? "INTERIOR_LINK_" : "ACCESS_PORT_";
            String name = describePort(port.switchNumber, port.switchPort);
            port.describeFaults()
                    .forEach((fault, detail) ->
                            addAlarm(Kind.valueOf(prefix + fault), port.elementId, name + " " + detail));
        }
    }

    private void addImpairmentAlarms(LinkDirection direction) {
        if (direction.deliversNothing()) {
            addLinkAlarm(Kind.INTERIOR_LINK_LOSSY, direction, "delivers nothing");
        } else if (direction.loss.isLossy()) {
            addLinkAlarm(Kind.INTERIOR_LINK_LOSSY, direction, "loses packets");
        } else if (direction.heartbeat.isMissing()) {
            addLinkAlarm(Kind.INTERIOR_LINK_UNVERIFIED, direction, "has passed none of the last three tokens");
        }
        int excessUs = direction.delay.getExcessUs();
        if (excessUs > 0) {
            addLinkAlarm(Kind.INTERIOR_LINK_SLOW, direction, "exceeds its latency_us by at least " + excessUs);
        }
    }

    private void addLinkAlarm(Kind kind, LinkDirection direction, String condition) {
        String detail = condition + " from " + describePort(direction.fromSwitch, direction.fromPort) + " to "
                + describePort(direction.toSwitch, direction.toPort);
        addAlarm(kind, network.getLinkId(direction.linkNumber), detail);
    }

    private String describePort(int switchNumber, int switchPort) {
        return "port " + Integer.toUnsignedString(switchPort) + " of " + network.getSwitchId(switchNumber);
    }

    private void addAlarm(Kind kind, String elementId, String detail) {
        elementsByKind
                .computeIfAbsent(kind, unused -> new LinkedHashMap<>())
                .merge(elementId, detail, (first, second) -> first + "; " + second);
    }

    public List<InteriorAlarm> listForOperators() {
        List<InteriorAlarm> alarms = new ArrayList<>();
        elementsByKind.forEach(
                (kind, elements) -> elements.forEach((id, detail) -> alarms.add(InteriorAlarm.newBuilder()
                        .setKind(kind.getName())
                        .setElementId(id)
                        .setDetail(detail)
                        .build())));
        return alarms;
    }

    /** Keyed hashes, so that the parent cannot guess the IDs. The last one covers all elements beyond the limit. */
    private List<Long> computeKeys(Kind kind, Set<String> elementIds) {
        long[] keys = new long[Math.min(elementIds.size(), AlarmLimits.MAX_ELEMENT_KEY_COUNT)];
        int index = 0;
        for (String id : elementIds) {
            keys[Math.min(index++, keys.length - 1)] +=
                    elementHash.hashUnencodedChars(kind.getName() + " " + id).asLong();
        }
        return Longs.asList(keys);
    }

    /** Returns the IDs of the drained elements of the type that {@code kind} is about. */
    private Set<String> listDrainedIds(Kind kind) {
        DomainInventory inventory = interior.inventory;
        Stream<String> ids;
        if (kind.name().startsWith("INTERIOR_LINK_")) {
            ids = inventory.getLinksList().stream()
                    .filter(interior::isLinkDrained)
                    .map(InteriorLink::getId);
        } else if (kind.name().startsWith("ACCESS_PORT_")) {
            ids = inventory.getEndpointsList().stream()
                    .filter(endpoint -> interior.isSwitchDrained(endpoint.getSwitchNumber()))
                    .map(AccessPort::getId);
        } else {
            ids = inventory.getSwitchesList().stream()
                    .filter(entry -> kind != Kind.HOP_LIMIT_REACHED && interior.isSwitchDrained(entry.getNumber()))
                    .map(SwitchEntry::getId);
        }
        return ids.collect(Collectors.toSet());
    }

    ChildAlarms summarizeForParent() {
        ChildAlarms.Builder alarms = ChildAlarms.newBuilder();
        elementsByKind.forEach((kind, elements) -> {
            // An OpenFlow error names no element.
            String detail = kind == Kind.SWITCH_REJECTED_CHANGE
                    ? "a switch "
                            + String.join(
                                    "; ", elements.values().stream().distinct().toList())
                    : kind.summary + ": " + elements.size();
            alarms.addAlarms(ChildAlarm.newBuilder()
                    .setKind(kind.getName())
                    .setSubject(SUBJECT)
                    .setDetail(detail)
                    .setElementCount(elements.size())
                    .setDrained(listDrainedIds(kind).containsAll(elements.keySet()))
                    .addAllElementKeys(computeKeys(kind, elements.keySet())));
        });
        return alarms.build();
    }
}
