package io.bulkhead.controller.domain.allocation;

import static io.bulkhead.controller.domain.DomainFixture.EAST;
import static io.bulkhead.controller.domain.DomainFixture.WEST;
import static io.bulkhead.controller.domain.DomainFixture.createLocalIngress;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.domain.DomainFixture;
import org.junit.jupiter.api.Test;

class YieldingRepairTest {
    private final DomainFixture domain = new DomainFixture();

    /** The local flow waits for the repair of the transit route. One branch is left, which fits only one wide flow. */
    @Test
    void requestOfTheParentDoesNotTakeTheCapacityOfAWaitingRepair() {
        domain.apply(createLocalIngress(1, 1, 600));
        domain.installTransitHop(100, 600);
        domain.setBranchUp(1, false);
        domain.setBranchUp(2, false);
        domain.settle();

        assertThat(domain.reserve(2, 600, WEST, EAST)).isEmpty();
    }
}
