package io.bulkhead.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Clock;
import java.util.List;
import org.junit.jupiter.api.Test;

class OperationsApiTest extends GatewayTestBase {
    @Test
    void drainsAndAuditsBoundaryLink() throws Exception {
        String path = "/v1/drains/link/west-core";
        assertThat(cluster.send("PUT", path, "{\"reason\": \"ticket-7\"}").getStatus())
                .isEqualTo(204);

        assertThat(cluster.send("GET", path, "").getJson().path("state").asText())
                .isEqualTo("blocked");
        assertThat(listValues("/v1/drains", "drains", "reason")).containsExactly("ticket-7");
        assertThat(cluster.send("GET", "/v1/drains", "").getJson().path("unanswered_domains"))
                .hasSize(3);

        assertThat(cluster.send("DELETE", path, "").getStatus()).isEqualTo(204);
        assertProblem(cluster.send("GET", path, ""), 404, "id", "west-core");
        assertThat(listValues("/v1/audit", "entries", "action")).containsExactly("link.undrain", "link.drain");
    }

    /** The list of drains gives the region as such a drain's domain, and the console passes that on. */
    @Test
    void acceptsTheRegionOfADrainedDomain() throws Exception {
        cluster.parent.addSilentRegion(1, "member");
        int index = cluster.startGateway(Clock.systemUTC(), TestCluster.TIMEOUT);

        assertThat(cluster.sendRequest(
                                index, TestCluster.ADMIN_TOKEN, "DELETE", "/v1/drains/domain/member?domain=core", "")
                        .getStatus())
                .isEqualTo(204);
        assertProblem(
                cluster.sendRequest(index, TestCluster.ADMIN_TOKEN, "DELETE", "/v1/drains/domain/west?domain=core", ""),
                404,
                "domain",
                "core");
    }

    @Test
    void secondDrainReplacesTheReasonUnlessItHasNone() throws Exception {
        for (String body : List.of("{\"reason\": \"ticket-7\"}", "{\"reason\": \"ticket-8\"}", "{}")) {
            cluster.send("PUT", "/v1/drains/link/west-core", body);
        }

        assertThat(listValues("/v1/drains", "drains", "reason")).containsExactly("ticket-8");
    }

    @Test
    void listsContingencies() throws Exception {
        assertThat(cluster.send("GET", "/v1/contingencies", "")
                        .getJson()
                        .path("contingencies")
                        .isArray())
                .isTrue();
        assertProblem(cluster.send("GET", "/v1/contingencies?largest=0", ""), 400, "largest", "0");
        assertProblem(cluster.send("GET", "/v1/contingencies?cursor=xy", ""), 400, "cursor", "xy");
    }

    @Test
    void rejectsInvalidRequestsWithoutAuditingThem() throws Exception {
        assertProblem(cluster.send("PUT", "/v1/drains/switch/core-1", ""), 404, "id", "core-1");
        assertProblem(cluster.send("GET", "/v1/what-if/cuts/link/core-ring", ""), 404, "id", "core-ring");
        assertProblem(cluster.send("PUT", "/v1/drains/fiber/west-core", ""), 400, "kind", "fiber");
        assertProblem(cluster.send("PUT", "/v1/drains/switch/core-1?domain=south", ""), 404, "domain", "south");
        assertProblem(cluster.send("PUT", "/v1/drains/switch/core-1?domain=core", ""), 409, "domain", "core");
        assertProblem(cluster.send("POST", "/v1/reoptimization", "{\"flows\": []}"), 400, "flows", "[]");
        assertThat(cluster.send("POST", "/v1/reoptimization", "{}").getStatus()).isEqualTo(400);

        assertThat(listValues("/v1/audit", "entries", "action")).isEmpty();
    }

    @Test
    void reoptimizesAllFlowsDespiteAnEmptyArray() throws Exception {
        assertThat(cluster.send("POST", "/v1/reoptimization", "{\"all\": true, \"flows\": []}")
                        .getStatus())
                .isEqualTo(202);
        assertThat(cluster.send("POST", "/v1/reoptimization", "{\"flows\": []}").getStatus())
                .isEqualTo(400);
    }

    @Test
    void releasesADomainOnlyAtItsRevision() throws Exception {
        String path = "/v1/domains/core/quarantine";
        String staleRevision = listValues("/v1/domains", "domains", "revision").get(1);
        cluster.send("PUT", path, "");

        assertThat(cluster.send("DELETE", path, "", "If-Match", staleRevision).getStatus())
                .isEqualTo(412);
        assertThat(cluster.send("DELETE", path, "", "If-None-Match", "*").getStatus())
                .isEqualTo(400);
        cluster.createClient()
                .releaseDomain(
                        "core",
                        Long.parseLong(
                                listValues("/v1/domains", "domains", "revision").get(1)));

        assertThat(listValues("/v1/domains", "domains", "state")).containsOnly("healthy");
    }
}
