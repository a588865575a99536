package io.bulkhead.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RequestLogTest {
    @Test
    void onlyAnUnacknowledgedLastDeleteLeavesAFlowPossiblyUndeleted() {
        RequestLog log = new RequestLog();
        for (String id : List.of("deleted", "unacknowledged", "put-again")) {
            log.recordSend(id, createFlow(id)).recordAcknowledgement(1);
        }
        log.recordSend("deleted", null).recordAcknowledgement(2);
        log.recordSend("unacknowledged", null);
        log.recordSend("put-again", null);
        log.recordSend("put-again", createFlow("put-again"));

        assertThat(log.listPossiblyUndeletedFlows()).containsExactly(createFlow("unacknowledged"));
    }

    private static FlowSpec createFlow(String id) {
        return FlowSpec.newBuilder().setId(id).build();
    }
}
