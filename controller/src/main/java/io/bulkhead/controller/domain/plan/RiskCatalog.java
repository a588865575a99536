package io.bulkhead.controller.domain.plan;

import io.bulkhead.controller.domain.ingress.PathResources;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.InteriorSelection;
import io.bulkhead.controller.domain.transit.HopTable;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.InteriorRisk;
import io.bulkhead.protocol.InteriorRiskList;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.Risk;
import io.bulkhead.routing.InteriorGraph;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/** The risks that only this domain knows: its private SRLGs, and its links that are in no SRLG. */
public final class RiskCatalog {
    private static final int MAX_REPORTED_COUNT = 8;
    private static final long RANKING_INTERVAL_NS = 2_000_000_000;

    private final DomainContext context;
    private final HopTable hops;
    private final PathResources resources;

    /** By opaque ID. */
    private final Long2ObjectMap<BitSet> linksByRisk = new Long2ObjectLinkedOpenHashMap<>();

    /** Filled at an operator's first request. */
    private final Map<Long, Element> elements = new LinkedHashMap<>();

    private InteriorRiskList ranking = InteriorRiskList.getDefaultInstance();
    private boolean isReported = true;
    private long rankedNs;
    private long rankedReservationKbps;

    RiskCatalog(DomainContext context, HopTable hops, PathResources resources) {
        this.context = context;
        this.hops = hops;
        this.resources = resources;
        rankedNs = context.environment.getTimeNs() - RANKING_INTERVAL_NS;
        Map<Integer, BitSet> linksBySrlg = new TreeMap<>();
        for (InteriorLink link : context.interior.inventory.getLinksList()) {
            link.getPrivateSrlgsList()
                    .forEach(srlg -> linksBySrlg
                            .computeIfAbsent(srlg, unused -> new BitSet())
                            .set(link.getNumber()));
            if (link.getPrivateSrlgsCount() + link.getSharedSrlgsCount() == 0) {
                BitSet links = new BitSet();
                links.set(link.getNumber());
                addRisk(links);
            }
        }
        linksBySrlg.values().forEach(this::addRisk);
    }

    private void addRisk(BitSet links) {
        linksByRisk.put(computeId(links, new BitSet()), links);
    }

    /** Leg IDs are keyed hashes, so their sum is opaque, and the same for every leader. */
    private long computeId(BitSet links, BitSet switches) {
        InteriorGraph graph = context.interior.graph;
        return Stream.concat(
                        links.stream()
                                .mapToObj(link -> graph.createLeg(
                                        graph.getFromSwitch(2 * link),
                                        new int[] {2 * link, 2 * link + 1},
                                        Leg.NO_EXIT_PORT)),
                        switches.stream().mapToObj(number -> graph.createLeg(number, new int[0], Leg.NO_EXIT_PORT)))
                .mapToLong(leg -> 3 * leg.getId())
                .sum();
    }

    /** Returns 0 if the inventory lacks {@code element}. */
    public long identifyElement(Element element) {
        InteriorSelection selection = new InteriorSelection(context.interior);
        selection.addElement(element);
        return computeId(selection.links, selection.switches);
    }

    /** Returns every SRLG, link and switch by its ID. An SRLG of one link takes precedence over the link. */
    public Map<Long, Element> getElements() {
        if (elements.isEmpty()) {
            DomainInventory inventory = context.interior.inventory;
            inventory.getPrivateSrlgsList().forEach(id -> addElement(Element.Kind.SRLG, id));
            inventory.getSharedSrlgsList().forEach(srlg -> addElement(Element.Kind.SRLG, srlg.getId()));
            inventory.getLinksList().forEach(link -> addElement(Element.Kind.LINK, link.getId()));
            inventory.getSwitchesList().forEach(entry -> addElement(Element.Kind.SWITCH, entry.getId()));
        }
        return elements;
    }

    private void addElement(Element.Kind kind, String id) {
        Element element = Element.newBuilder().setKind(kind).setId(id).build();
        elements.putIfAbsent(identifyElement(element), element);
    }

    /** Returns the links and switches that fail with {@code risk}. */
    InteriorSelection findSelection(Risk risk) {
        InteriorSelection selection = new InteriorSelection(context.interior);
        if (risk.hasSharedSrlg()) {
            selection.addSharedSrlg(risk.getSharedSrlg());
        } else if (linksByRisk.containsKey(risk.getInteriorId())) {
            selection.links.or(linksByRisk.get(risk.getInteriorId()));
        } else if (risk.hasInteriorId()) {
            selection.addElement(getElements().getOrDefault(risk.getInteriorId(), Element.getDefaultInstance()));
        }
        return selection;
    }

    void rankRisks(long nowNs) {
        long reservedKbps = context.interior.getReservedKbps();
        // A ranking visits every path, so it waits longer while the load is steady.
        boolean isSteady = Math.abs(reservedKbps - rankedReservationKbps) <= rankedReservationKbps / 50;
        if (nowNs - rankedNs < (isSteady ? 15 : 1) * RANKING_INTERVAL_NS) {
            return;
        }
        rankedNs = nowNs;
        rankedReservationKbps = reservedKbps;
        int[] flowCounts = new int[context.interior.graph.getLinkCount()];
        ObjIntConsumer<Leg> counter = (leg, flowCount) -> {
            for (int index = 0; index < leg.getLinkCount(); index++) {
                flowCounts[leg.getLink(index) >> 1] += flowCount;
            }
        };
        hops.visitLoads(counter);
        resources.getLivePaths().forEach(path -> counter.accept(path.getLeg(), 1));
        InteriorRiskList previous = ranking;
        ranking = InteriorRiskList.newBuilder()
                .addAllRisks(linksByRisk.long2ObjectEntrySet().stream()
                        .map(risk -> InteriorRisk.newBuilder()
                                .setId(risk.getLongKey())
                                .setFlowCount(risk.getValue().stream()
                                        .map(link -> flowCounts[link])
                                        .sum())
                                .build())
                        .filter(risk -> risk.getFlowCount() > 0)
                        .sorted(Comparator.comparingInt(risk -> -risk.getFlowCount()))
                        .limit(MAX_REPORTED_COUNT)
                        .toList())
                .build();
        isReported &= ranking.equals(previous);
    }

    void addRisks(Report.Builder report, boolean includesUnchanged) {
        if (includesUnchanged || !isReported) {
            isReported = true;
            report.setInteriorRisks(ranking);
        }
    }
}
