package io.bulkhead.allocation;

import static io.bulkhead.routing.InvalidClaimException.MALFORMED;
import static io.bulkhead.routing.InvalidClaimException.PHANTOM_ENDPOINT;

import com.google.common.math.IntMath;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.protocol.AccessCosts;
import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.InvalidClaimException;
import io.bulkhead.routing.Latency;
import io.bulkhead.routing.PortContract;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * A validated advertisement, raised to the floors of the domain's contract.
 * Immutable. A port or an endpoint that it omits is unreachable.
 */
public final class DomainCosts {
    /** Bounds the time that {@link #isMetric} takes to test, which is cubic. */
    private static final int MAX_METRIC_PORT_COUNT = 64;

    final int portCount;

    /** The latencies between ports are known to be symmetric, and to satisfy the triangle inequality. */
    final boolean isMetric;

    /** A square matrix over the domain's port indexes. */
    final int[] portLatenciesUs;

    /** Rows over the port indexes. Row 0 is for the omitted endpoints. */
    final int[][] accessLatenciesUs;

    /** By the endpoint's index in the domain. */
    final int[] accessRows;

    /** These are a region's costs without some of its domains. */
    final boolean omitsDomains;

    private DomainCosts(int[] portLatenciesUs, int[][] accessLatenciesUs, int[] accessRows, boolean omitsDomains) {
        this.omitsDomains = omitsDomains;
        this.portLatenciesUs = portLatenciesUs;
        this.accessLatenciesUs = accessLatenciesUs;
        this.accessRows = accessRows;
        portCount = IntMath.sqrt(portLatenciesUs.length, RoundingMode.UNNECESSARY);
        isMetric = portCount <= MAX_METRIC_PORT_COUNT
                && IntStream.range(0, portLatenciesUs.length).allMatch(this::isMetricAt);
    }

    private boolean isMetricAt(int cell) {
        int from = cell / portCount;
        int to = cell % portCount;
        for (int via = 0; via < portCount; via++) {
            if (portLatenciesUs[from * portCount + via] + portLatenciesUs[to * portCount + via]
                    < portLatenciesUs[cell]) {
                return false;
            }
        }
        return portLatenciesUs[cell] == portLatenciesUs[to * portCount + from];
    }

    /** Returns these costs without transit through the ports that {@code contract} lacks, whose costs nothing bounds. */
    public DomainCosts restrictTransit(PortContract contract) {
        int[] latenciesUs = portLatenciesUs.clone();
        for (int cell = 0; cell < latenciesUs.length; cell++) {
            if (cell / portCount != cell % portCount && !contract.isCovered(cell / portCount, cell % portCount)) {
                latenciesUs[cell] = Latency.UNREACHABLE;
            }
        }
        return Arrays.equals(latenciesUs, portLatenciesUs)
                ? this
                : new DomainCosts(latenciesUs, accessLatenciesUs, accessRows, omitsDomains);
    }

    public boolean omitsDomains() {
        return omitsDomains;
    }

    public static DomainCosts parse(BoundaryTopology topology, int domain, CostAdvertisement advertisement)
            throws InvalidClaimException {
        int[] portIndexes = parsePorts(topology, domain, advertisement);
        int[] portLatenciesUs = parsePortLatencies(topology, domain, advertisement, portIndexes);
        int[] accessRows = new int[topology.getEndpointCount(domain)];
        if (advertisement.getAccessCostsCount() > accessRows.length) {
            throw new InvalidClaimException(
                    MALFORMED,
                    "access_costs has " + advertisement.getAccessCostsCount() + " rows for " + accessRows.length
                            + " endpoints");
        }
        int[][] accessLatenciesUs = new int[advertisement.getAccessCostsCount() + 1][];
        Arrays.setAll(accessLatenciesUs, row -> createUnreachable(topology.exits[domain].length));
        for (int row = 1; row < accessLatenciesUs.length; row++) {
            AccessCosts costs = advertisement.getAccessCosts(row - 1);
            checkSize("access_costs.latencies_us", costs.getLatenciesUsCount(), portIndexes.length);
            for (int column = 0; column < portIndexes.length; column++) {
                accessLatenciesUs[row][portIndexes[column]] = Latency.clampLatency(costs.getLatenciesUs(column));
            }
            for (int index = 0; index < costs.getEndpointsCount(); index++) {
                int endpointIndex = parseEndpoint(topology, domain, costs.getEndpoints(index));
                if (accessRows[endpointIndex] != 0) {
                    throw new InvalidClaimException(MALFORMED, "duplicate endpoint " + costs.getEndpoints(index));
                }
                accessRows[endpointIndex] = row;
            }
        }
        return new DomainCosts(
                portLatenciesUs,
                accessLatenciesUs,
                accessRows,
                advertisement.getOmitsDomains() && topology.isRegion(domain));
    }

    /** Returns the costs against the direction of the traffic, which is this instance if they are symmetric. */
    DomainCosts transposeCosts() {
        int[] transposedUs = new int[portLatenciesUs.length];
        Arrays.setAll(transposedUs, cell -> portLatenciesUs[cell % portCount * portCount + cell / portCount]);
        return Arrays.equals(transposedUs, portLatenciesUs)
                ? this
                : new DomainCosts(transposedUs, accessLatenciesUs, accessRows, omitsDomains);
    }

    static DomainCosts createZeroCosts(BoundaryTopology topology, int domain) {
        int portCount = topology.exits[domain].length;
        return new DomainCosts(
                new int[portCount * portCount],
                new int[1][portCount],
                new int[topology.getEndpointCount(domain)],
                false);
    }

    /** Returns the costs of a region's outside domain, through which no path leads. */
    static DomainCosts createOutsideCosts(BoundaryTopology topology) {
        int portCount = topology.exits[topology.getOutsideDomain()].length;
        return new DomainCosts(createUnreachable(portCount * portCount), new int[0][], new int[0], false);
    }

    /** Parses, in a region, the result of {@link OutsideCosts#compute}. */
    public static DomainCosts parseOutsideCosts(BoundaryTopology topology, CostAdvertisement advertisement)
            throws InvalidClaimException {
        int[] portIndexes = parsePorts(topology, topology.getOutsideDomain(), advertisement);
        int portCount = topology.exits[topology.getOutsideDomain()].length;
        checkSize(
                "port_latencies_us", advertisement.getPortLatenciesUsCount(), portIndexes.length * portIndexes.length);
        DomainCosts costs = createOutsideCosts(topology);
        int position = 0;
        for (int entryIndex : portIndexes) {
            for (int exitIndex : portIndexes) {
                costs.portLatenciesUs[entryIndex * portCount + exitIndex] =
                        Latency.clampLatency(advertisement.getPortLatenciesUs(position++));
            }
        }
        return costs;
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

    private static int[] parsePortLatencies(
            BoundaryTopology topology, int domain, CostAdvertisement advertisement, int[] portIndexes)
            throws InvalidClaimException {
        checkSize(
                "port_latencies_us", advertisement.getPortLatenciesUsCount(), portIndexes.length * portIndexes.length);
        int portCount = topology.exits[domain].length;
        int[] matrix = createUnreachable(portCount * portCount);
        int position = 0;
        for (int entryIndex : portIndexes) {
            for (int exitIndex : portIndexes) {
                int latencyUs = Latency.clampLatency(advertisement.getPortLatenciesUs(position++));
                topology.checkLatency(domain, entryIndex, exitIndex, latencyUs);
                matrix[entryIndex * portCount + exitIndex] =
                        Math.max(latencyUs, topology.getContract(domain).getFloorUs(entryIndex, exitIndex));
            }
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

    private static int[] createUnreachable(int size) {
        int[] latenciesUs = new int[size];
        Arrays.fill(latenciesUs, Latency.UNREACHABLE);
        return latenciesUs;
    }
}
