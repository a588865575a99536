package io.bulkhead.controller.domain.state;

import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_DECISIONS;
import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_DRAINS;

import io.bulkhead.controller.Decisions;
import io.bulkhead.controller.DrainSet;
import io.bulkhead.protocol.Decision;
import io.bulkhead.protocol.Drain;
import io.bulkhead.protocol.DrainList;
import io.bulkhead.protocol.DrainedLegs;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.SetDrain;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The domain's drains, and the shared SRLGs that the parent has drained. Searches avoid them. The parent moves the flows
 * that use them, local ones too, and learns only the IDs of their legs.
 */
public final class InteriorDrains {
    private static final Logger LOGGER = LoggerFactory.getLogger(InteriorDrains.class);

    /** An update that began before a drain can still install a leg on the element, so the scan is repeated. */
    private static final long SCAN_INTERVAL_NS = 500_000_000;

    private final DomainContext context;
    private final DrainSet drains = new DrainSet();
    private final DrainCipher cipher;

    /** The latest about each element, undrains included, by the element's hash. */
    private final Map<Long, Decision> decisions = new TreeMap<>();

    private long revision;
    private List<Integer> sharedSrlgs = List.of();

    /** Null if the parent's copy is obsolete. */
    private @Nullable DrainedLegs reportedLegs;

    private long scannedNs;

    InteriorDrains(DomainContext context) {
        this.context = context;
        cipher = new DrainCipher(context.interior.inventory, context.environment.getRandom());
    }

    public void restore(StoreContents store) {
        for (DrainList stored : StoreTables.readTable(store, DOMAIN_TABLE_DRAINS, DrainList.parser())) {
            drains.addDrains(stored);
            sharedSrlgs = stored.getSharedSrlgsList();
            applyDrains();
        }
        StoreTables.readTable(store, DOMAIN_TABLE_DECISIONS, Decision.parser()).forEach(this::indexDecision);
        for (Drain drain : drains.createList().getDrainsList()) {
            if (!decisions.containsKey(cipher.hashElement(drain.getElement()))) {
                indexDecision(Decision.newBuilder()
                        .setRevision(Decisions.APPLIED_LEGACY_REVISION)
                        .setInteriorDrain(cipher.encryptDrain(SetDrain.newBuilder()
                                .setDrain(drain)
                                .setDrained(true)
                                .build()))
                        .build());
            }
        }
    }

    private void indexDecision(Decision decision) {
        decisions.put(decision.getInteriorDrain().getElementHash(), decision);
        revision = Math.max(revision, decision.getRevision());
    }

    public Collection<Decision> getDecisions() {
        return decisions.values();
    }

    /** Decisions arrive in order, so the domain has all up to this revision. */
    public long getRevision() {
        return revision;
    }

    public DrainSet getDrains() {
        return drains;
    }

    /** Checks the change, and adds the form in which the parent logs it. */
    public void encryptDrain(SetDrain change, InteriorReply.Builder reply) {
        Element element = change.getDrain().getElement();
        // An element that has left the inventory can still be undrained.
        if (drains.findDrain(element) == null && !new InteriorSelection(context.interior).addElement(element)) {
            reply.setCode(InteriorReply.Code.NOT_FOUND);
        } else if (drains.exceedsLimit(change)) {
            reply.setCode(InteriorReply.Code.TOO_MANY_DRAINS);
        } else {
            reply.setEncryptedDrain(cipher.encryptDrain(
                    change.getDrained()
                            ? change.toBuilder()
                                    .setDrain(drains.resolveDrain(change.getDrain()))
                                    .build()
                            : change));
        }
    }

    /** Appends the decisions that are new to the log at once. */
    public void applyDecisions(List<Decision> received) {
        List<Write> writes = new ArrayList<>();
        for (Decision decision : received) {
            long hash = decision.getInteriorDrain().getElementHash();
            if (decision.getRevision()
                    > decisions
                            .getOrDefault(hash, Decision.getDefaultInstance())
                            .getRevision()) {
                applyDecision(decision);
                writes.add(StoreTables.createWrite(DOMAIN_TABLE_DECISIONS, hash, decision));
            }
        }
        if (!writes.isEmpty()) {
            saveDrains(writes);
        }
    }

    /** The parent's audit log cannot name the element, so this log does. */
    private void applyDecision(Decision decision) {
        indexDecision(decision);
        SetDrain change = cipher.decryptDrain(decision.getInteriorDrain());
        if (change == null) {
            LOGGER.warn("Ignoring the drain of revision {}, which has another leg_id_key", decision.getRevision());
            return;
        }
        drains.applyChange(change);
        Drain drain = change.getDrain();
        LOGGER.info(
                "{} of {} {} by {} with reason '{}', at revision {}",
                change.getDrained() ? "Drain" : "Undrain",
                drain.getElement().getKind(),
                drain.getElement().getId(),
                drain.getActor(),
                drain.getReason(),
                decision.getRevision());
    }

    public void setSharedSrlgs(List<Integer> srlgs) {
        if (!srlgs.equals(sharedSrlgs)) {
            sharedSrlgs = srlgs;
            saveDrains(new ArrayList<>());
        }
    }

    /** Adds the drains to {@code writes}, and appends those. */
    private void saveDrains(List<Write> writes) {
        DrainList stored = drains.createList().addAllSharedSrlgs(sharedSrlgs).build();
        Write write = StoreTables.createWrite(DOMAIN_TABLE_DRAINS, 0, stored);
        writes.add(write);
        context.environment.getLog().append(writes, () -> {});
        // Only a batch raises the switches' generation, by which a leader notices disks from before the drain.
        context.pipeline.addWrite(write);
        context.pipeline.addSwitchChange(() -> context.interior
                .inventory
                .getSwitchesList()
                .forEach(entry -> context.dataPlane.markChanged(entry.getNumber())));
        context.pipeline.markAwaited();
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
    public void addDrainedLegs(Report.Builder report, boolean isHello, long nowNs) {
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
            builder.addSrlgsBuilder()
                    .setSrlg(srlg)
                    .addAllLegIds(selection.findLegIds(context))
                    .setIsIncomplete(selection.mayHaveUnknownLegs(context));
        }
        DrainedLegs legs = builder.build();
        if (isHello || reportedLegs == null || !legs.equals(reportedLegs)) {
            reportedLegs = legs;
            report.setDrainedLegs(legs);
        }
    }
}
