package io.bulkhead.lab.generate;

import com.google.common.collect.Lists;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Lays out a utility's network on areas of 1,200 by 800 km, in two columns.
 * Each substation domain fills one cell of a grid with a backbone ring,
 * chords, and access chains between ring switches. Each carrier is a mesh over a band of rows or columns. Every domain
 * survives the loss of any one of its switches. Links have no capacity yet.
 */
final class TopologyGenerator {
    private static final double WIDTH_KM = 1200;
    private static final double HEIGHT_KM = 800;
    private static final int CHAIN_SWITCH_COUNT = 6;
    private static final int MESH_NEIGHBOR_COUNT = 3;
    private static final double DUCT_PROBABILITY = 0.25;
    private static final double CONDUIT_PROBABILITY = 0.07;

    private record Site(int index, double x, double y) {
        double getDistanceKm(Site other) {
            return StrictMath.hypot(x - other.x, y - other.y);
        }
    }

    private record Span(Site a, Site b) {
        double getLengthKm() {
            return a.getDistanceKm(b);
        }
    }

    private final TopologyOptions options;
    private final Random random;
    private final int gridCount;
    private final int columnCount;
    private final int rowCount;
    private final List<Domain> domains = new ArrayList<>();
    private final List<Switch> switches = new ArrayList<>();
    private final List<Span> spans = new ArrayList<>();
    private final Set<Span> connectedPairs = new HashSet<>();
    /** The backbone rings of each area so far. */
    private final List<List<List<Site>>> ringsByArea = new ArrayList<>();

    private int area;
    private int domainStartIndex;

    TopologyGenerator(TopologyOptions options, Random random) {
        this.options = options;
        this.random = random;
        gridCount = options.getAreaDomainCount() - options.getAreaCarrierCount();
        rowCount = (int) Math.max(1, Math.round(Math.sqrt(gridCount / 2.0)));
        columnCount = (gridCount + rowCount - 1) / rowCount;
    }

    Network generate() {
        for (area = 0; area < options.areaCount(); area++) {
            ringsByArea.add(addArea());
            connectAreas();
        }
        return new Network(options.regionCount() == 0 ? domains : assignRegions(), switches, createLinks(), List.of());
    }

    /** Returns the area's backbone rings. */
    private List<List<Site>> addArea() {
        int carrierSize = Math.max(
                TopologyOptions.MIN_DOMAIN_SWITCH_COUNT, options.switchCount() * 2 / 3 / options.domainCount());
        List<List<Site>> rings = new ArrayList<>();
        for (int size :
                divideSwitches(options.getAreaSwitchCount(area) - carrierSize * options.getAreaCarrierCount())) {
            int grid = rings.size();
            rings.add(addGrid(grid, size));
            if (grid % columnCount > 0) {
                connectNearest(rings.get(grid - 1), rings.get(grid), 2 + random.nextInt(2));
            }
            if (grid >= columnCount) {
                connectNearest(rings.get(grid - columnCount), rings.get(grid), 2 + random.nextInt(2));
            }
        }
        addCarriers(rings, carrierSize);
        return rings;
    }

    /** Links the latest area's grids to the adjacent ones of the areas to its east and north. */
    private void connectAreas() {
        List<List<Site>> rings = ringsByArea.get(area);
        for (int grid = 0; grid < gridCount; grid++) {
            int column = grid % columnCount;
            if (area % 2 == 1 && (column == columnCount - 1 || grid == gridCount - 1)) {
                connectNearest(rings.get(grid), ringsByArea.get(area - 1).get(grid - column), 2);
            }
            if (area >= 2 && grid + columnCount >= gridCount) {
                connectNearest(rings.get(grid), ringsByArea.get(area - 2).get(column), 2);
            }
        }
    }

    /** Divides each area from west to east, into regions with equal numbers of domains. */
    private List<Domain> assignRegions() {
        Map<String, Double> longitudes = switches.stream()
                .collect(Collectors.groupingBy(
                        Switch::domain,
                        Collectors.averagingDouble(element ->
                                Objects.requireNonNull(element.location()).longitude())));
        Map<String, String> regionIds = new HashMap<>();
        for (List<Domain> members : Lists.partition(domains, options.getAreaDomainCount())) {
            for (String id : members.stream()
                    .map(Domain::id)
                    .sorted(Comparator.comparing(longitudes::get))
                    .toList()) {
                regionIds.put(id, "region-" + (regionIds.size() * options.regionCount() / domains.size() + 1));
            }
        }
        return domains.stream()
                .map(domain -> new Domain(domain.id(), regionIds.get(domain.id()), domain.kind()))
                .toList();
    }

    private int[] divideSwitches(int switchCount) {
        int[] sizes = new int[gridCount];
        double[] weights = random.doubles(gridCount, 0.7, 1.3).toArray();
        double remainingWeight = Arrays.stream(weights).sum();
        int spareCount = switchCount - gridCount * TopologyOptions.MIN_DOMAIN_SWITCH_COUNT;
        for (int grid = 0; grid < gridCount; grid++) {
            int share = (int) Math.round(spareCount * weights[grid] / remainingWeight);
            sizes[grid] = TopologyOptions.MIN_DOMAIN_SWITCH_COUNT + share;
            spareCount -= share;
            remainingWeight -= weights[grid];
        }
        return sizes;
    }

    /** Returns the backbone ring. */
    private List<Site> addGrid(int grid, int size) {
        startDomain(String.format(Locale.ROOT, "grid-%02d", area * gridCount + grid + 1), "substation");
        int row = grid / columnCount;
        int areaRow = area / 2;
        double westKm = -WIDTH_KM * (area % 2);
        double southKm = -HEIGHT_KM * areaRow;
        double width = WIDTH_KM / columnCount;
        double height = HEIGHT_KM / rowCount;
        int ringSize = Math.max(TopologyOptions.MIN_DOMAIN_SWITCH_COUNT, (int) (1.3 * Math.sqrt(size)));
        List<Site> ring = new ArrayList<>();
        for (int i = 0; i < ringSize; i++) {
            double angle = 2 * Math.PI * i / ringSize;
            double radius = random.nextDouble(0.25, 0.35);
            ring.add(addSite(
                    westKm + width * (grid % columnCount + 0.5 + radius * StrictMath.cos(angle)),
                    southKm + height * (row + 0.5 + radius * StrictMath.sin(angle))));
        }
        connectRing(ring);
        for (int i = 0; i < ringSize / 2; i += 2) {
            connect(ring.get(i), ring.get(i + ringSize / 2));
        }
        for (int remaining = size - ringSize; remaining > 0; remaining -= CHAIN_SWITCH_COUNT) {
            int start = random.nextInt(ringSize);
            addChain(ring.get(start), ring.get((start + 1) % ringSize), Math.min(remaining, CHAIN_SWITCH_COUNT));
        }
        return ring;
    }

    private void addChain(Site start, Site end, int size) {
        double bulge = random.nextDouble(-1, 1);
        double dx = end.x() - start.x();
        double dy = end.y() - start.y();
        Site previous = start;
        for (int i = 1; i <= size; i++) {
            double along = (double) i / (size + 1);
            double across = bulge * StrictMath.sin(Math.PI * along);
            Site site = addSite(start.x() + along * dx - across * dy, start.y() + along * dy + across * dx);
            connect(previous, site);
            previous = site;
        }
        connect(previous, end);
    }

    /** Half the carriers serve bands of rows and half bands of columns, so each grid has two, if there are two. */
    private void addCarriers(List<List<Site>> rings, int size) {
        List<List<Site>> ringsByColumn = new ArrayList<>(rings);
        ringsByColumn.sort(Comparator.comparingInt(ring -> rings.indexOf(ring) % columnCount));
        int rowCarrierCount = (options.getAreaCarrierCount() + 1) / 2;
        List<List<Site>> rowCarriers = addCarrierBands(rings, rowCarrierCount, size);
        for (List<Site> mesh : addCarrierBands(ringsByColumn, options.getAreaCarrierCount() - rowCarrierCount, size)) {
            rowCarriers.forEach(other -> connectNearest(other, mesh, 2));
        }
    }

    private List<List<Site>> addCarrierBands(List<List<Site>> rings, int count, int size) {
        List<List<Site>> meshes = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            meshes.add(addCarrier(rings.subList(i * gridCount / count, (i + 1) * gridCount / count), size));
        }
        return meshes;
    }

    private List<Site> addCarrier(List<List<Site>> rings, int size) {
        startDomain("carrier-" + (domains.size() - (area + 1) * gridCount + 1), "carrier");
        List<Site> mesh = new ArrayList<>();
        for (int i = 0; i < size; i++) {
            List<Site> ring = rings.get(i % rings.size());
            Site anchor = ring.get(random.nextInt(ring.size()));
            // The first two sites of each grid are points of presence, and the others lie along the way.
            double spreadKm = i < 2 * rings.size() ? 5 : WIDTH_KM / columnCount / 3;
            mesh.add(addSite(
                    anchor.x() + random.nextDouble(-spreadKm, spreadKm),
                    anchor.y() + random.nextDouble(-spreadKm, spreadKm)));
        }
        double centerX = mesh.stream().mapToDouble(Site::x).average().orElseThrow();
        double centerY = mesh.stream().mapToDouble(Site::y).average().orElseThrow();
        mesh.sort(Comparator.comparingDouble(site -> StrictMath.atan2(site.y() - centerY, site.x() - centerX)));
        connectRing(mesh);
        for (Site site : mesh) {
            mesh.stream()
                    .sorted(Comparator.comparingDouble(site::getDistanceKm))
                    .limit(MESH_NEIGHBOR_COUNT + 1)
                    .forEach(neighbor -> connect(site, neighbor));
        }
        rings.forEach(ring -> connectNearest(ring, mesh, 2));
        return mesh;
    }

    private void connectRing(List<Site> ring) {
        for (int i = 0; i < ring.size(); i++) {
            connect(ring.get(i), ring.get((i + 1) % ring.size()));
        }
    }

    /** Adds the {@code count} shortest links between two domains that share no switch. */
    private void connectNearest(List<Site> first, List<Site> second, int count) {
        Set<Site> usedSites = new HashSet<>();
        for (int i = 0; i < count; i++) {
            Span span = first.stream()
                    .flatMap(a -> second.stream().map(b -> new Span(a, b)))
                    .filter(candidate -> !usedSites.contains(candidate.a()) && !usedSites.contains(candidate.b()))
                    .min(Comparator.comparingDouble(Span::getLengthKm))
                    .orElseThrow();
            Collections.addAll(usedSites, span.a(), span.b());
            connect(span.a(), span.b());
        }
    }

    private void connect(Site a, Site b) {
        if (!a.equals(b) && !connectedPairs.contains(new Span(b, a)) && connectedPairs.add(new Span(a, b))) {
            spans.add(new Span(a, b));
        }
    }

    private void startDomain(String id, String kind) {
        domains.add(new Domain(id, null, kind));
        domainStartIndex = switches.size();
    }

    private Site addSite(double x, double y) {
        String domain = domains.get(domains.size() - 1).id();
        String id = String.format(Locale.ROOT, "%s-s%03d", domain, switches.size() - domainStartIndex + 1);
        switches.add(new Switch(id, domain, Network.UNASSIGNED, Geography.locate(x, y)));
        return new Site(switches.size() - 1, x, y);
    }

    /** A duct holds two links that leave one junction, and a conduit the two links of a switch on a chain. */
    private List<Link> createLinks() {
        List<List<Integer>> linksBySwitch = new ArrayList<>();
        switches.forEach(element -> linksBySwitch.add(new ArrayList<>()));
        List<List<String>> srlgs = new ArrayList<>();
        for (Span span : spans) {
            linksBySwitch.get(span.a().index()).add(srlgs.size());
            linksBySwitch.get(span.b().index()).add(srlgs.size());
            srlgs.add(new ArrayList<>());
        }
        int srlgCount = 0;
        for (List<Integer> incident : linksBySwitch) {
            boolean isJunction = incident.size() > 2;
            if (random.nextDouble() < (isJunction ? DUCT_PROBABILITY : CONDUIT_PROBABILITY)) {
                String srlg = (isJunction ? "duct-" : "conduit-") + ++srlgCount;
                Collections.shuffle(incident, random);
                incident.subList(0, 2).forEach(link -> srlgs.get(link).add(srlg));
            }
        }
        List<Link> links = new ArrayList<>();
        for (Span span : spans) {
            links.add(new Link(
                    "l" + (links.size() + 1),
                    switches.get(span.a().index()).id(),
                    switches.get(span.b().index()).id(),
                    Geography.getLatencyUs(span.getLengthKm()),
                    WorkloadGenerator.UNKNOWN_CAPACITY,
                    srlgs.get(links.size()),
                    Network.UNASSIGNED,
                    Network.UNASSIGNED));
        }
        return links;
    }
}
