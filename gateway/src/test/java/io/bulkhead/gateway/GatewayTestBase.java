package io.bulkhead.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.gateway.TestCluster.Response;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test its own {@link TestCluster}. */
@Timeout(120)
abstract class GatewayTestBase {
    TestCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    /** Returns the value of {@code field} in each element of {@code array} of the response to a GET. */
    List<String> listValues(String path, String array, String field) throws IOException, InterruptedException {
        return cluster.send("GET", path, "")
                .getJson()
                .required(array)
                .valueStream()
                .map(element -> element.path(field).asText())
                .toList();
    }

    static void assertProblem(Response response, int status, String field, String value) throws IOException {
        assertThat(response.getStatus()).as(response.raw().body()).isEqualTo(status);
        assertThat(response.getHeader("Content-Type")).isEqualTo("application/problem+json");
        assertThat(response.getJson().path("status").asInt()).isEqualTo(status);
        assertThat(response.getJson().path("field").asText()).isEqualTo(field);
        assertThat(response.getJson().path("value").asText()).isEqualTo(value);
        assertThat(response.getJson().path("detail").asText()).contains(field, value);
    }
}
