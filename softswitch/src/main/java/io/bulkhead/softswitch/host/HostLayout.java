package io.bulkhead.softswitch.host;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.bulkhead.softswitch.link.Wiring;
import io.bulkhead.transport.Address;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * How a network is divided among hosts, all of which must have the same layout. Each thread runs one partition, which
 * is a set of whole domains, so only boundary links cross threads. If there are as many partitions as switches,
 * each has one switch instead.
 *
 * @param addresses the UDP address of each host; a single host does not use its own
 */
public record HostLayout(List<Address> addresses, int threadsPerHost) {
    public HostLayout {
        if (addresses.isEmpty() || threadsPerHost < 1) {
            throw new IllegalArgumentException("addresses=" + addresses + " and threadsPerHost=" + threadsPerHost
                    + "; expected at least 1 of each");
        }
    }

    @JsonIgnore
    public int getPartitionCount() {
        return addresses.size() * threadsPerHost;
    }

    public boolean hasPartitionPerSwitch(Wiring wiring) {
        return getPartitionCount() == wiring.getNetwork().switches().size();
    }

    public int getHostOfPartition(int partition) {
        return partition % addresses.size();
    }

    public List<Integer> listPartitions(int hostIndex) {
        return IntStream.range(0, threadsPerHost)
                .mapToObj(thread -> thread * addresses.size() + hostIndex)
                .toList();
    }

    /** Returns each switch's partition: domains go, largest first, to the partition with the fewest switches. */
    public int[] assignSwitches(Wiring wiring) {
        if (hasPartitionPerSwitch(wiring)) {
            return IntStream.range(0, getPartitionCount()).toArray();
        }
        int[] domainBySwitch = IntStream.range(0, wiring.getNetwork().switches().size())
                .map(wiring::getDomainOfSwitch)
                .toArray();
        int[] domainSizes = new int[wiring.getNetwork().domains().size()];
        Arrays.stream(domainBySwitch).forEach(domain -> domainSizes[domain]++);
        int[] partitionByDomain = new int[domainSizes.length];
        int[] partitionSizes = new int[getPartitionCount()];
        IntStream.range(0, domainSizes.length)
                .boxed()
                .sorted(Comparator.comparingInt(domain -> -domainSizes[domain]))
                .forEachOrdered(domain -> {
                    int partition = findIndexOfMinimum(partitionSizes);
                    partitionByDomain[domain] = partition;
                    partitionSizes[partition] += domainSizes[domain];
                });
        return Arrays.stream(domainBySwitch)
                .map(domain -> partitionByDomain[domain])
                .toArray();
    }

    /** Returns the other hosts that share a link with {@code hostIndex}. */
    int[] listNeighbours(Wiring wiring, int hostIndex) {
        int[] partitionBySwitch = assignSwitches(wiring);
        IntUnaryOperator getHost = linkEnd -> getHostOfPartition(partitionBySwitch[wiring.getSwitchOfLinkEnd(linkEnd)]);
        return IntStream.range(0, wiring.getLinkEndCount())
                .filter(linkEnd -> getHost.applyAsInt(linkEnd) == hostIndex)
                .map(Wiring::getOppositeEnd)
                .map(getHost)
                .filter(host -> host != hostIndex)
                .distinct()
                .toArray();
    }

    private static int findIndexOfMinimum(int[] values) {
        int best = 0;
        for (int index = 1; index < values.length; index++) {
            best = values[index] < values[best] ? index : best;
        }
        return best;
    }
}
