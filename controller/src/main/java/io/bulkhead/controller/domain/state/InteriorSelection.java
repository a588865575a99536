package io.bulkhead.controller.domain.state;

import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.model.SwitchEntry;
import io.bulkhead.protocol.Element;
import io.bulkhead.routing.Leg;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Links and switches of this domain that are drained, or that fail with a risk. */
public final class InteriorSelection {
    public final BitSet links = new BitSet();
    public final BitSet switches = new BitSet();

    private final Interior interior;

    public InteriorSelection(Interior interior) {
        this.interior = interior;
    }

    /** Adds a switch, an interior link or the interior links of an SRLG. Returns whether the inventory has it. */
    public boolean addElement(Element element) {
        DomainInventory inventory = interior.inventory;
        String id = element.getId();
        return switch (element.getKind()) {
            case LINK -> addLinks(link -> link.getId().equals(id));
            case SWITCH -> addSwitch(id);
            case SRLG -> {
                int privateSrlg = inventory.getPrivateSrlgsList().indexOf(id);
                yield addLinks(link -> link.getPrivateSrlgsList().contains(privateSrlg))
                        || inventory.getSharedSrlgsList().stream()
                                .anyMatch(srlg -> srlg.getId().equals(id) && addSharedSrlg(srlg.getNumber()));
            }
            case DOMAIN, UNRECOGNIZED -> false;
        };
    }

    public boolean addSharedSrlg(int srlg) {
        return addLinks(link -> link.getSharedSrlgsList().contains(srlg));
    }

    private boolean addLinks(Predicate<InteriorLink> filter) {
        List<InteriorLink> matches =
                interior.inventory.getLinksList().stream().filter(filter).toList();
        matches.forEach(link -> links.set(link.getNumber()));
        return !matches.isEmpty();
    }

    private boolean addSwitch(String id) {
        for (SwitchEntry entry : interior.inventory.getSwitchesList()) {
            if (entry.getId().equals(id)) {
                switches.set(entry.getNumber());
                return true;
            }
        }
        return false;
    }

    public boolean isEmpty() {
        return links.isEmpty() && switches.isEmpty();
    }

    public boolean isCrossedBy(Leg leg) {
        for (int index = 0; index < leg.getLinkCount(); index++) {
            if (links.get(leg.getLink(index) >> 1) || switches.get(interior.getSwitch(leg, index + 1))) {
                return true;
            }
        }
        return switches.get(leg.getStartSwitch());
    }

    /** Returns the selected links, and those of the selected switches. */
    private Stream<InteriorLink> streamLinks() {
        return interior.inventory.getLinksList().stream()
                .filter(link -> links.get(link.getNumber())
                        || switches.get(link.getSwitchA())
                        || switches.get(link.getSwitchB()));
    }

    public boolean hasReservation() {
        return streamLinks()
                .flatMapToInt(link -> IntStream.of(2 * link.getNumber(), 2 * link.getNumber() + 1))
                .anyMatch(link ->
                        interior.router.getLedger().getResidualKbps(link) < interior.graph.getCapacityKbps(link));
    }

    /**
     * A switch that is ahead of the log may start legs on any link, unless it is fenced. A leg has a rule at both ends of each
     * link, so only a link between two unread switches can have one without a sign of the loss.
     */
    public boolean mayHaveUnknownLegs(DomainContext context) {
        SwitchGenerations generations = context.generations;
        IntPredicate mayForward = number -> !interior.network.isSwitchSettled(number, false);
        IntPredicate isUnknown = mayForward.and(generations::isUnread);
        return !isEmpty()
                && (interior.inventory.getSwitchesList().stream()
                                .mapToInt(SwitchEntry::getNumber)
                                .anyMatch(mayForward.and(generations::isAhead).or(generations::isPartlyAdopted))
                        || streamLinks()
                                .anyMatch(link ->
                                        isUnknown.test(link.getSwitchA()) && isUnknown.test(link.getSwitchB())));
    }

    /** Returns the IDs of the installed and held legs that cross the selection, sorted. */
    public List<Long> findLegIds(DomainContext context) {
        if (links.isEmpty() && switches.isEmpty()) {
            return List.of();
        }
        return Stream.concat(context.legs.streamLegs(), context.holds.streamLegs())
                .filter(this::isCrossedBy)
                .map(Leg::getId)
                .distinct()
                .sorted()
                .toList();
    }
}
