package io.bulkhead.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

final class ParentWarmUpTest {
    @Test
    void repairsAndRefusesFlowsWithoutDistrustingItsChildren() {
        Map<String, Double> metrics = ParentWarmUp.run(1, false);

        assertThat(metrics.get("bulkhead_failed_routes_total")).isGreaterThan(1_000);
        assertThat(metrics.get("bulkhead_flows_installed")).isGreaterThan(1_000);
        assertThat(metrics.get("bulkhead_plan_commits_total")).isGreaterThan(1_000);
        assertThat(metrics.get("bulkhead_flows_refused")).isPositive();
        assertThat(metrics.get("bulkhead_domains_quarantined")).isZero();
    }

    @Test
    void repairsFlowsThroughARegion() {
        Map<String, Double> metrics = ParentWarmUp.run(1, true);

        assertThat(metrics.get("bulkhead_failed_routes_total")).isGreaterThan(200);
        assertThat(metrics.get("bulkhead_flows_installed")).isGreaterThan(200);
        assertThat(metrics.get("bulkhead_domains_quarantined")).isZero();
    }
}
