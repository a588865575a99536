package io.bulkhead.controller.domain;

import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_DRAINS;

import io.bulkhead.controller.DrainSet;
import io.bulkhead.protocol.DrainList;
import io.bulkhead.protocol.DrainedLegs;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.SetDrain;
import io.bulkhead.protocol.SrlgLegs;
import io.bulkhead.replication.StoreContents;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The domain's drains, and the shared SRLGs that the parent has drained. Searches avoid them. The parent moves the flows
 * that use them, local ones too, and learns only the IDs of their legs.
 */
final class InteriorDrains {
    /** An update that began before a drain can still install a leg on the element, so the scan is repeated. */
    private static final long SCAN_INTERVAL_NS = 500_000_000;

    private final DomainContext context;
    private final DrainSet drains = new DrainSet();
    private List<Integer> sharedSrlgs = List.of();

    /** Null if the parent's copy is obsolete. */
    private @Nullable DrainedLegs reportedLegs;

    private long scannedNs;

    InteriorDrains(DomainContext context) {
        this.context = context;
    }

    void restore(StoreContents store) {
        for (DrainList stored : StoreTables.readTable(store, DOMAIN_TABLE_DRAINS, DrainList.parser())) {
            drains.addDrains(stored);
            sharedSrlgs = stored.getSharedSrlgsList();
            applyDrains();
        }
    }

    DrainSet getDrains() {
        return drains;
    }

    /** Appends the change to the log at once. */
    InteriorReply.Code setDrain(SetDrain change) {
        Element element = change.getDrain().getElement();
        // An element that has left the inventory can still be undrained.
        if (drains.findDrain(element) == null && !new InteriorSelection(context.interior).addElement(element)) {
            return InteriorReply.Code.NOT_FOUND;
        }
        if (!drains.applyChange(change)) {
            return InteriorReply.Code.TOO_MANY_DRAINS;
        }
        saveDrains();
        return InteriorReply.Code.OK;
    }

    void setSharedSrlgs(List<Integer> srlgs) {
        if (!srlgs.equals(sharedSrlgs)) {
            sharedSrlgs = srlgs;
            saveDrains();
        }
    }

    private void saveDrains() {
        DrainList stored = drains.createList().addAllSharedSrlgs(sharedSrlgs).build();
        context.environment.getLog().append(List.of(StoreTables.createWrite(DOMAIN_TABLE_DRAINS, 0, stored)), () -> {});
        applyDrains();
    }

    private void applyDrains() {
        InteriorSelection drained = selectOwnDrains();
        sharedSrlgs.forEach(drained::addSharedSrlg);
        context.interior.setDrained(drained.links, drained.switches);
        reportedLegs = null;
    }

    private InteriorSelection selectOwnDrains() {
        InteriorSelection selection = new InteriorSelection(context.interior);
        drains.getElements().forEach(selection::addElement);
        return selection;
    }

    /** Adds the drained legs to a Hello, or to another report if they have changed. */
    void addDrainedLegs(Report.Builder report, boolean isHello, long nowNs) {
        boolean hasDrains = !drains.getElements().isEmpty() || !sharedSrlgs.isEmpty();
        if (!isHello && reportedLegs != null && !(hasDrains && nowNs - scannedNs >= SCAN_INTERVAL_NS)) {
            return;
        }
        scannedNs = nowNs;
        DrainedLegs.Builder builder =
                DrainedLegs.newBuilder().addAllLegIds(selectOwnDrains().findLegIds(context));
        for (int srlg : sharedSrlgs) {
            InteriorSelection selection = new InteriorSelection(context.interior);
            selection.addSharedSrlg(srlg);
            builder.addSrlgs(SrlgLegs.newBuilder().setSrlg(srlg).addAllLegIds(selection.findLegIds(context)));
        }
        DrainedLegs legs = builder.build();
        if (isHello || reportedLegs == null || !legs.equals(reportedLegs)) {
            reportedLegs = legs;
            report.setDrainedLegs(legs);
        }
    }
}
