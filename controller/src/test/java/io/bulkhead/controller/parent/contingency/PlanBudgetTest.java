package io.bulkhead.controller.parent.contingency;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.parent.contingency.RiskRanking.RankedRisk;
import io.bulkhead.protocol.Risk;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlanBudgetTest {
    private static final long BUDGET = 360_000;

    @Test
    void defaultAdmitsOnlyTheLargestRiskOfEachKindBeyondItsLimit() {
        assertThat(listAdmitted(
                        true,
                        createShared(43_000),
                        createShared(9_000),
                        createInterior(8_000),
                        createInterior(7_000),
                        createShared(6_000)))
                .containsExactly(43_000, 8_000);
    }

    @Test
    void defaultAdmitsFurtherRisksWithinItsLimit() {
        assertThat(listAdmitted(
                        true,
                        createShared(30_000),
                        createShared(25_000),
                        createShared(15_000),
                        createShared(5_000),
                        createShared(4_000)))
                .containsExactly(30_000, 15_000, 5_000);
    }

    @Test
    void falseInteriorRiskDoesNotDisplaceTheLargestSharedOne() {
        assertThat(listAdmitted(true, createInterior(120_000), createShared(43_000)))
                .containsExactly(120_000, 43_000);
    }

    @Test
    void explicitBudgetIsTheOnlyLimit() {
        assertThat(listAdmitted(
                        false,
                        createShared(200_000),
                        createShared(100_000),
                        createShared(90_000),
                        createShared(60_000)))
                .containsExactly(200_000, 100_000, 60_000);
    }

    private static List<Integer> listAdmitted(boolean isDefault, RankedRisk... risks) {
        PlanBudget budget = new PlanBudget(BUDGET, isDefault, (risk, smaller) -> false);
        return Stream.of(risks)
                .filter(budget::tryAdmit)
                .map(RankedRisk::flowCount)
                .toList();
    }

    private static RankedRisk createShared(int flowCount) {
        return new RankedRisk(Risk.newBuilder().setSharedSrlg(flowCount).build(), flowCount);
    }

    private static RankedRisk createInterior(int flowCount) {
        return new RankedRisk(Risk.newBuilder().setInteriorId(flowCount).build(), flowCount);
    }
}
