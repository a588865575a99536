package io.bulkhead.controller.parent.operations;

import com.google.protobuf.ByteString;
import io.bulkhead.controller.DrainSet;
import io.bulkhead.controller.parent.api.RequestHandler;
import io.bulkhead.controller.parent.child.AbstractNetwork;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.protocol.Drain;
import io.bulkhead.protocol.DrainList;
import io.bulkhead.protocol.DrainedLegs;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.SetDrain;
import io.bulkhead.protocol.SrlgLegs;
import io.bulkhead.protocol.SrlgList;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.routing.BoundaryTopology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The parent's drains, which are durable, and the legs that the domains report for theirs. */
final class DrainTable {
    private final BoundaryTopology topology;
    private final LogBatch batch;
    private final Children children;
    private final AbstractNetwork network;
    private final DrainSet drains = new DrainSet();
    private final DrainedLegs[] reportsByDomain;
    private List<Integer> sharedSrlgs = List.of();
    /** In a region: the shared SRLGs that its parent has drained. */
    private List<Integer> inheritedSrlgs = List.of();

    private @Nullable Selection selection;

    DrainTable(
            BoundaryTopology topology,
            StoreContents store,
            LogBatch batch,
            Children children,
            AbstractNetwork network) {
        this.topology = topology;
        this.batch = batch;
        this.children = children;
        this.network = network;
        reportsByDomain = new DrainedLegs[topology.getDomainCount()];
        Arrays.fill(reportsByDomain, DrainedLegs.getDefaultInstance());
        for (ByteString value : store.getTable(LogBatch.DRAIN_TABLE).values()) {
            DrainList stored = LogBatch.parseValue(DrainList.parser(), value);
            drains.addDrains(stored);
            inheritedSrlgs = stored.getSharedSrlgsList();
        }
        applyDrains();
    }

    Outcome checkChange(SetDrain change) {
        Element element = change.getDrain().getElement();
        // An element that has left the inventory can still be undrained.
        if (drains.findDrain(element) == null && !new Selection(topology).addElement(element)) {
            return RequestHandler.buildError(Outcome.Code.NOT_FOUND, "id", element.getId(), "is not in the inventory");
        }
        return drains.exceedsLimit(change) ? createLimitError(element.getId()) : Outcome.getDefaultInstance();
    }

    void applyChange(SetDrain change) {
        drains.applyChange(change);
        saveDrains();
    }

    static Outcome createLimitError(String elementId) {
        String detail = "would exceed the limit of " + DrainSet.MAX_DRAIN_COUNT + " drains";
        return RequestHandler.buildError(Outcome.Code.INVALID, "id", elementId, detail);
    }

    List<Integer> getInheritedSrlgs() {
        return inheritedSrlgs;
    }

    void setInheritedSrlgs(List<Integer> srlgs) {
        if (!srlgs.equals(inheritedSrlgs)) {
            inheritedSrlgs = srlgs;
            saveDrains();
        }
    }

    boolean hasSharedSrlg(int srlg) {
        return sharedSrlgs.contains(srlg);
    }

    private void saveDrains() {
        batch.put(
                LogBatch.DRAIN_TABLE,
                0,
                drains.createList().addAllSharedSrlgs(inheritedSrlgs).build());
        applyDrains();
    }

    private void applyDrains() {
        selection = null;
        network.setDrained(getSelection().links, getSelection().domains);
        sharedSrlgs = Stream.concat(
                        inheritedSrlgs.stream(),
                        drains.getElements().stream().map(element -> Selection.findSharedSrlg(topology, element)))
                .filter(srlg -> srlg >= 0)
                .toList();
    }

    DrainList getDrains() {
        return drains.createList().build();
    }

    @Nullable
    Drain findDrain(Element element) {
        return drains.findDrain(element);
    }

    void onReport(Child child, DrainedLegs report) {
        reportsByDomain[child.number] = report;
        selection = null;
    }

    /** Returns all that is drained, here and in the domains. */
    Selection getSelection() {
        if (selection == null) {
            Selection drained = new Selection(topology);
            drains.getElements().forEach(drained::addElement);
            inheritedSrlgs.forEach(drained::addSharedSrlg);
            for (Child child : children.getAll()) {
                DrainedLegs report = reportsByDomain[child.number];
                drained.addLegs(child.number, report.getLegIdsList());
                report.getSrlgsList().forEach(legs -> drained.addLegs(child.number, legs.getLegIdsList()));
            }
            selection = drained;
        }
        return selection;
    }

    /** Adds the reported legs of a shared SRLG to {@code target}, and returns the domains that have not reported all. */
    List<String> addSrlgLegs(int srlg, Selection target) {
        List<String> unconfirmedDomains = new ArrayList<>();
        for (Child child : children.getAll()) {
            SrlgLegs reported = reportsByDomain[child.number].getSrlgsList().stream()
                    .filter(legs -> legs.getSrlg() == srlg)
                    .findAny()
                    .orElse(SrlgLegs.newBuilder().setIsIncomplete(true).build());
            target.addLegs(child.number, reported.getLegIdsList());
            if (reported.getIsIncomplete()) {
                unconfirmedDomains.add(child.id);
            }
        }
        return unconfirmedDomains;
    }

    /** Sends the drained shared SRLGs to each domain whose report has others. */
    void sendSharedSrlgs() {
        for (Child child : children.getAll()) {
            Session session = child.getSession();
            List<Integer> reported = reportsByDomain[child.number].getSrlgsList().stream()
                    .map(SrlgLegs::getSrlg)
                    .toList();
            if (session != null && !reported.equals(sharedSrlgs)) {
                SrlgList srlgs = SrlgList.newBuilder().addAllSrlgs(sharedSrlgs).build();
                batch.runAfterCommit(() -> session.getOutbox().setDrainedSrlgs(srlgs));
            }
        }
    }
}
