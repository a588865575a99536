package io.bulkhead.gateway.parent;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.GetHistory;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScanQueueTest {
    @Test
    void queuedReadsOfOneTokenDelayAnotherByOneTurn() {
        Vertx vertx = Vertx.vertx();
        try {
            // Without a parent, each request fails, and so ends its turn.
            ScanQueue queue = new ScanQueue(vertx, new ParentLink(vertx, Duration.ofMillis(5)), 1, false);
            Promise<List<String>> result = Promise.promise();
            List<String> owners = List.of("flooding", "flooding", "flooding", "flooding", "other");
            vertx.runOnContext(unused -> {
                List<String> servedOwners = new ArrayList<>();
                List<Future<?>> replies = new ArrayList<>();
                for (String owner : owners) {
                    replies.add(queue.sendRequest(
                                    owner,
                                    GatewayMessage.newBuilder()
                                            .setGetHistory(
                                                    GetHistory.newBuilder().setFlowId("flow-" + replies.size())))
                            .andThen(reply -> servedOwners.add(owner)));
                }
                Future.join(replies).onComplete(done -> result.complete(servedOwners));
            });

            assertThat(result.future().await().indexOf("other")).isEqualTo(1);
        } finally {
            vertx.close().await();
        }
    }
}
