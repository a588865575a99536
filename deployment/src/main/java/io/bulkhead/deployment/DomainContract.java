package io.bulkhead.deployment;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.bulkhead.model.Contract;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.network.Contracts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** The file in which an external domain gives the parent's operator its {@link Contract}. It names no interior element. */
public record DomainContract(
        String domain,
        List<String> linkIds,
        List<Integer> latencyFloorsUs,
        List<Long> bandwidthCeilingsKbps,
        boolean listsSrlgs,

        @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
        List<String> sharedSrlgs) {
    public DomainContract {
        if (linkIds.stream().anyMatch(Objects::isNull)
                || !linkIds.equals(linkIds.stream().sorted().distinct().toList())) {
            throw new IllegalArgumentException("link_ids must be sorted and distinct");
        }
        checkMatrix("latency_floors_us", latencyFloorsUs, linkIds.size());
        checkMatrix("bandwidth_ceilings_kbps", bandwidthCeilingsKbps, linkIds.size());
    }

    static DomainContract fromInventory(DomainInventory inventory) {
        Contract contract = Contracts.computeDomainContract(inventory);
        return new DomainContract(
                inventory.getId(),
                contract.getLinkIdsList(),
                contract.getLatencyFloorsUsList(),
                contract.getBandwidthCeilingsKbpsList(),
                contract.getListsSrlgs(),
                contract.getSharedSrlgsList());
    }

    static DomainContract readFile(Path file, String domain) throws IOException {
        DomainContract contract = JsonFiles.read(file, DomainContract.class);
        if (!contract.domain.equals(domain)) {
            throw new IOException(file + " is the contract of domain " + contract.domain + "; expected " + domain);
        }
        return contract;
    }

    Contract toMessage() {
        return Contract.newBuilder()
                .addAllLinkIds(linkIds)
                .addAllLatencyFloorsUs(latencyFloorsUs)
                .addAllBandwidthCeilingsKbps(bandwidthCeilingsKbps)
                .setListsSrlgs(listsSrlgs)
                .addAllSharedSrlgs(sharedSrlgs.stream().sorted().toList())
                .build();
    }

    private static void checkMatrix(String field, List<? extends Number> values, long linkCount) {
        if (values.size() != linkCount * linkCount
                || values.stream().anyMatch(value -> value == null || value.longValue() < 0)) {
            throw new IllegalArgumentException(field + " must have " + linkCount * linkCount + " values of at least 0");
        }
    }
}
