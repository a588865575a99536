package io.bulkhead.allocation;

import static io.bulkhead.routing.InvalidClaimException.MALFORMED;
import static io.bulkhead.routing.InvalidClaimException.PHANTOM_ENDPOINT;

import io.bulkhead.model.EndpointEntry;
import io.bulkhead.protocol.AccessCosts;
import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.protocol.UplinkCosts;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.InvalidClaimException;
import io.bulkhead.routing.Latency;
import io.bulkhead.routing.PortContract;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A validated advertisement, raised to the floors of the domain's contract.
 * Immutable. A port or an endpoint that it omits is unreachable.
 */
public final class DomainCosts {
    /** Bounds the time that {@link #isMetric} takes to test, which is cubic. */
    private static final int MAX_METRIC_PORT_COUNT = 64;

    private static final int MAX_UPLINK_COUNT = 8;
    private static final Uplink[] NO_UPLINKS = {};

    /** What endpoints have in common. Arrays of latencies are by terminal, as in {@link LegBounds}. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Access(int[] latenciesUs, int group, Uplink[] uplinks) {
        /** Has {@code latencyUs} to each of {@code portCount} ports. */
        Access(int portCount, int latencyUs) {
            this(createRow(portCount, latencyUs), 0, NO_UPLINKS);
        }
    }

    /** {@code latenciesUs} are those of a path that avoids the uplink. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Uplink(int id, int[] latenciesUs) {}

    /** The latencies between ports are known to satisfy the triangle inequality. */
    final boolean isMetric;

    /** By port index, and then by terminal. Each value is the greater of the two directions, which only a liar's differ in. */
    final int[][] portLatenciesUs;

    /** By port index. The terminals of one group fail together; 0 is no group. */
    final int[] portGroups;

    /** The first is for the omitted endpoints. */
    final Access[] accesses;

    /** By the endpoint's index in the domain. */
    final int[] accessIndexes;

    /** These are a region's costs without some of its domains. */
    final boolean omitsDomains;

    /** See {@link CostAdvertisement#getAwaitsDomain}. */
    public final boolean awaitsDomain;

    /** See {@link CostAdvertisement#getWithSilentSwitches}. */
    final @Nullable DomainCosts withSilentSwitches;

    private DomainCosts(
            int[][] portLatenciesUs,
            int[] portGroups,
            Access[] accesses,
            int[] accessIndexes,
            boolean omitsDomains,
            boolean awaitsDomain,
            @Nullable DomainCosts withSilentSwitches) {
        this.omitsDomains = omitsDomains;
        this.awaitsDomain = awaitsDomain;
        this.withSilentSwitches = withSilentSwitches;
        this.portLatenciesUs = portLatenciesUs;
        this.portGroups = portGroups;
        this.accesses = accesses;
        this.accessIndexes = accessIndexes;
        for (int entry = 0; entry < portGroups.length; entry++) {
            for (int exit = 0; exit < portGroups.length; exit++) {
                portLatenciesUs[entry][exit] = Math.max(portLatenciesUs[entry][exit], portLatenciesUs[exit][entry]);
            }
        }
        isMetric = portGroups.length <= MAX_METRIC_PORT_COUNT && satisfiesTriangleInequality(portLatenciesUs);
    }

    private static boolean satisfiesTriangleInequality(int[][] symmetricUs) {
        for (int from = 0; from < symmetricUs.length; from++) {
            for (int to = 0; to <= from; to++) {
                for (int via = 0; via < symmetricUs.length; via++) {
                    if (symmetricUs[from][via] + symmetricUs[to][via] < symmetricUs[from][to]) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    /** Returns these costs without transit through the ports that {@code contract} lacks, whose costs nothing bounds. */
    public DomainCosts restrictTransit(PortContract contract) {
        int[][] latenciesUs = Arrays.stream(portLatenciesUs).map(int[]::clone).toArray(int[][]::new);
        for (int entry = 0; entry < latenciesUs.length; entry++) {
            for (int exit = 0; exit < latenciesUs.length; exit++) {
                if (entry != exit && !contract.isCovered(entry, exit)) {
                    latenciesUs[entry][exit] = Latency.UNREACHABLE;
                }
            }
        }
        return Arrays.deepEquals(latenciesUs, portLatenciesUs)
                ? this
                : new DomainCosts(
                        latenciesUs,
                        portGroups,
                        accesses,
                        accessIndexes,
                        omitsDomains,
                        awaitsDomain,
                        withSilentSwitches == null ? null : withSilentSwitches.restrictTransit(contract));
    }

    public boolean omitsDomains() {
        return omitsDomains;
    }

    public static DomainCosts parse(BoundaryTopology topology, int domain, CostAdvertisement advertisement)
            throws InvalidClaimException {
        int[] portIndexes = parsePorts(topology, domain, advertisement);
        int portCount = topology.exits[domain].length;
        int[][] portLatenciesUs = parsePortLatencies(advertisement, portIndexes, portCount);
        for (int entry : portIndexes) {
            for (int exit : portIndexes) {
                topology.checkLatency(domain, entry, exit, portLatenciesUs[entry][exit]);
                portLatenciesUs[entry][exit] = Math.max(
                        portLatenciesUs[entry][exit],
                        topology.getContract(domain).getFloorUs(entry, exit));
            }
        }
        int[] portGroups = new int[portCount];
        if (advertisement.getPortGroupsCount() > 0) {
            checkSize("port_groups", advertisement.getPortGroupsCount(), portIndexes.length);
            for (int column = 0; column < portIndexes.length; column++) {
                portGroups[portIndexes[column]] = advertisement.getPortGroups(column);
            }
        }
        int[] accessIndexes = new int[topology.getEndpointCount(domain)];
        if (advertisement.getAccessCostsCount() > accessIndexes.length) {
            throw new InvalidClaimException(
                    MALFORMED,
                    "access_costs has " + advertisement.getAccessCostsCount() + " rows for " + accessIndexes.length
                            + " endpoints");
        }
        Access[] accesses = new Access[advertisement.getAccessCostsCount() + 1];
        accesses[0] = new Access(portCount, Latency.UNREACHABLE);
        for (int row = 1; row < accesses.length; row++) {
            AccessCosts costs = advertisement.getAccessCosts(row - 1);
            accesses[row] = parseAccess(costs, portIndexes, portCount);
            for (int index = 0; index < costs.getEndpointsCount(); index++) {
                int endpointIndex = parseEndpoint(topology, domain, costs.getEndpoints(index));
                if (accessIndexes[endpointIndex] != 0) {
                    throw new InvalidClaimException(MALFORMED, "duplicate endpoint " + costs.getEndpoints(index));
                }
                accessIndexes[endpointIndex] = row;
            }
        }
        if (advertisement.getWithSilentSwitches().hasWithSilentSwitches()) {
            throw new InvalidClaimException(MALFORMED, "with_silent_switches is nested");
        }
        boolean omitsDomains = advertisement.getOmitsDomains() && topology.isRegion(domain);
        return new DomainCosts(
                portLatenciesUs,
                portGroups,
                accesses,
                accessIndexes,
                omitsDomains,
                omitsDomains && advertisement.getAwaitsDomain(),
                advertisement.hasWithSilentSwitches()
                        ? parse(topology, domain, advertisement.getWithSilentSwitches())
                        : null);
    }

    private static Access parseAccess(AccessCosts costs, int[] portIndexes, int portCount)
            throws InvalidClaimException {
        checkSize("access_costs.latencies_us", costs.getLatenciesUsCount(), portIndexes.length);
        checkMaxSize("uplinks", costs.getUplinksCount(), MAX_UPLINK_COUNT);
        Uplink[] uplinks = new Uplink[costs.getUplinksCount()];
        for (int index = 0; index < uplinks.length; index++) {
            UplinkCosts uplink = costs.getUplinks(index);
            checkSize("uplinks.latencies_us", uplink.getLatenciesUsCount(), portIndexes.length);
            if (uplink.getId() == 0) {
                throw new InvalidClaimException(MALFORMED, "uplink ID is 0");
            }
            uplinks[index] = new Uplink(uplink.getId(), parseRow(uplink::getLatenciesUs, portIndexes, portCount));
        }
        return new Access(parseRow(costs::getLatenciesUs, portIndexes, portCount), costs.getGroup(), uplinks);
    }

    private static int[] parseRow(IntUnaryOperator getLatencyUs, int[] portIndexes, int portCount) {
        int[] latenciesUs = createRow(portCount, Latency.UNREACHABLE);
        for (int column = 0; column < portIndexes.length; column++) {
            latenciesUs[portIndexes[column]] = Latency.clampLatency(getLatencyUs.applyAsInt(column));
        }
        return latenciesUs;
    }

    /** Returns costs with {@code latencyUs} between all terminals. */
    static DomainCosts createUniformCosts(BoundaryTopology topology, int domain, int latencyUs) {
        return createCosts(topology, domain, createMatrix(topology.exits[domain].length, latencyUs), latencyUs);
    }

    private static DomainCosts createCosts(
            BoundaryTopology topology, int domain, int[][] portLatenciesUs, int accessLatencyUs) {
        return new DomainCosts(
                portLatenciesUs,
                new int[portLatenciesUs.length],
                new Access[] {new Access(portLatenciesUs.length, accessLatencyUs)},
                new int[topology.getEndpointCount(domain)],
                false,
                false,
                null);
    }

    /** Parses, in a region, the result of {@link OutsideCosts#compute}. */
    public static DomainCosts parseOutsideCosts(BoundaryTopology topology, CostAdvertisement advertisement)
            throws InvalidClaimException {
        int outside = topology.getOutsideDomain();
        int[] portIndexes = parsePorts(topology, outside, advertisement);
        int[][] portLatenciesUs = parsePortLatencies(advertisement, portIndexes, topology.exits[outside].length);
        return createCosts(topology, outside, portLatenciesUs, Latency.UNREACHABLE);
    }

    private static int[] parsePorts(BoundaryTopology topology, int domain, CostAdvertisement advertisement)
            throws InvalidClaimException {
        int[] portIndexes = new int[advertisement.getPortsCount()];
        BitSet seenIndexes = new BitSet();
        for (int index = 0; index < portIndexes.length; index++) {
            portIndexes[index] = topology.getPortIndex(domain, advertisement.getPorts(index));
            if (seenIndexes.get(portIndexes[index])) {
                throw new InvalidClaimException(MALFORMED, "duplicate port " + advertisement.getPorts(index));
            }
            seenIndexes.set(portIndexes[index]);
        }
        return portIndexes;
    }

    private static int[][] parsePortLatencies(CostAdvertisement advertisement, int[] portIndexes, int portCount)
            throws InvalidClaimException {
        checkSize(
                "port_latencies_us", advertisement.getPortLatenciesUsCount(), portIndexes.length * portIndexes.length);
        int[][] matrix = createMatrix(portCount, Latency.UNREACHABLE);
        for (int row = 0; row < portIndexes.length; row++) {
            int offset = row * portIndexes.length;
            matrix[portIndexes[row]] =
                    parseRow(column -> advertisement.getPortLatenciesUs(offset + column), portIndexes, portCount);
        }
        return matrix;
    }

    private static int parseEndpoint(BoundaryTopology topology, int domain, int number) throws InvalidClaimException {
        EndpointEntry endpoint = topology.findEndpoint(number);
        if (endpoint == null || endpoint.getDomain() != domain) {
            throw new InvalidClaimException(
                    PHANTOM_ENDPOINT,
                    "endpoint " + Integer.toUnsignedString(number) + " is not in "
                            + topology.getDomain(domain).getId());
        }
        return topology.getEndpointIndex(number);
    }

    static void checkSize(String field, int size, int expectedSize) throws InvalidClaimException {
        if (size != expectedSize) {
            throw new InvalidClaimException(MALFORMED, field + " has " + size + " values, expected " + expectedSize);
        }
    }

    static void checkMaxSize(String field, int size, int maxSize) throws InvalidClaimException {
        if (size > maxSize) {
            throw new InvalidClaimException(
                    MALFORMED, field + " has " + size + " values, at most " + maxSize + " allowed");
        }
    }

    private static int[][] createMatrix(int portCount, int latencyUs) {
        int[][] matrix = new int[portCount][];
        Arrays.setAll(matrix, row -> createRow(portCount, latencyUs));
        return matrix;
    }

    /** The last value, that of the flow's endpoint, is 0. */
    private static int[] createRow(int portCount, int latencyUs) {
        int[] latenciesUs = new int[portCount + 1];
        Arrays.fill(latenciesUs, 0, portCount, latencyUs);
        return latenciesUs;
    }
}
