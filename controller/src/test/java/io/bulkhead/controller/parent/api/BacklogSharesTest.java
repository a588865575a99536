package io.bulkhead.controller.parent.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogSharesTest {
    private final BacklogShares shares = new BacklogShares();

    @Test
    void backlogOfAnotherTokenCountsTwoThirds() {
        shares.addChanges("importer", 30_000);

        assertThat(shares.computeCharge("importer", 60_000)).isEqualTo(60_000);
        assertThat(shares.computeCharge("console", 60_000)).isEqualTo(40_000);
    }

    @Test
    void changesBeforeTheBacklogDoNotCount() {
        shares.addChanges("console", 90_000);
        shares.addChanges("importer", 3_000);

        assertThat(shares.computeCharge("console", 3_000)).isEqualTo(2_000);
        assertThat(shares.computeCharge("console", 0)).isZero();
        assertThat(shares.computeCharge("console", 9_000)).isEqualTo(9_000);
    }
}
