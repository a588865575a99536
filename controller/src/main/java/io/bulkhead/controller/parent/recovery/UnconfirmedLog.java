package io.bulkhead.controller.parent.recovery;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.routing.BoundaryTopology;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Finds where the log may lack paths while no recovery is active. A leader cannot tell old or empty disks from intact ones until
 * a child accepts its log, and a top group that an intact child rejects recovers only after a restore.
 *
 * <p>A path on a link has a rule at both ends, so one end can confirm the link. A child that is only absent therefore blocks no
 * link to a child that has confirmed the log.
 */
public final class UnconfirmedLog {
    private final BoundaryTopology topology;
    private final Children children;
    private final Supplier<List<RetainedHops.Key>> excessHops;

    public UnconfirmedLog(ParentContext context, Supplier<List<RetainedHops.Key>> excessHops) {
        topology = context.topology();
        children = context.children();
        this.excessHops = excessHops;
    }

    /** See {@code StateRecovery.listUntracedChildren}. */
    public List<String> listUntracedChildren(BitSet links, IntPredicate isSelected) {
        BitSet untraced = new BitSet();
        BitSet unconfirmed = new BitSet();
        for (Child child : children.getAll()) {
            unconfirmed.set(
                    child.number, !child.hasHadSession() || child.isAwaitingRestore() || child.unread.hasReadNoPort());
        }
        for (RetainedHops.Key hop : excessHops.get()) {
            // A Hello without a survey does not name the hop's exit port.
            unconfirmed.set(hop.domain());
            if (topology.findExit(hop.domain(), hop.entryPort()) >= 0 && links.get(hop.entryPort())) {
                untraced.set(hop.domain());
            }
        }
        for (BoundaryLink entry : topology.getInventory().getBoundaryLinksList()) {
            int link = entry.getNumber();
            // A region's parent answers for the outer links.
            if (!links.get(link) || topology.isOuterLink(link)) {
                continue;
            }
            List<Child> ends = List.of(
                    children.getChild(topology.getFromDomain(2 * link)),
                    children.getChild(topology.getToDomain(2 * link)));
            boolean isUnconfirmed =
                    ends.stream().allMatch(end -> unconfirmed.get(end.number) || end.unread.isPortUnread(link));
            ends.stream()
                    .filter(end -> isUnconfirmed || end.isAwaitingRestore())
                    .forEach(end -> untraced.set(end.number));
        }
        return children.getAll().stream()
                .filter(child ->
                        untraced.get(child.number) || (isSelected.test(child.number) && unconfirmed.get(child.number)))
                .map(child -> child.id)
                .toList();
    }
}
