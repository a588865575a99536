package io.bulkhead.controller.domain;

import static io.bulkhead.controller.domain.DomainFixture.EAST;
import static io.bulkhead.controller.domain.DomainFixture.INVENTORY;
import static io.bulkhead.controller.domain.DomainFixture.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.InventoryUsage;
import io.bulkhead.controller.PatchedStore;
import io.bulkhead.protocol.Commands;
import io.bulkhead.replication.StoreContents;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class DomainUsageTest {
    private static final int LABEL = 100;

    private final DomainFixture domain = new DomainFixture();

    @Test
    void hopOfAFlowUsesItsLinksAndPorts() {
        domain.installTransitHop(LABEL, 100);

        InventoryUsage usage = DomainUsage.read(INVENTORY, domain.environment);

        assertThat(usage.links().stream()).containsExactly(0, 1);
        assertThat(usage.boundaryLinks().stream()).containsExactly(WEST, EAST);
    }

    @Test
    void hopOfAPlanUsesNothingAndEndsWithAChangeOfItsLink() {
        long legId = domain.reserve(LABEL, 100, WEST, EAST).get(0);
        domain.apply(Commands.newBuilder()
                .addHops(DomainFixture.createHop(LABEL, legId, 1).toBuilder().setIsDormant(true))
                .addReleasedHolds(LABEL));
        assertThat(domain.environment.getTable(DomainTable.DOMAIN_TABLE_HOPS_VALUE))
                .hasSize(1);

        assertThat(DomainUsage.read(INVENTORY, domain.environment)).isEqualTo(new InventoryUsage());
        StoreContents changed = new PatchedStore(
                domain.environment,
                DomainCleanup.listWritesForChangedLinks(BitSet.valueOf(new long[] {1}), domain.environment));
        assertThat(changed.getTable(DomainTable.DOMAIN_TABLE_HOPS_VALUE)).isEmpty();
        assertThat(changed.getTable(DomainTable.DOMAIN_TABLE_LEGS_VALUE)).isEmpty();
    }
}
