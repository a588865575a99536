package io.bulkhead.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.client.ApiJson;
import io.bulkhead.client.Flow;
import io.bulkhead.client.FlowEvent;
import io.bulkhead.lab.evidence.StateRecord;
import io.bulkhead.model.FlowState;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class StateLogTest {
    @Test
    void listedRowDoesNotFollowALaterEvent() throws IOException {
        StateLog log = new StateLog();
        log.trackChanges();
        log.onEvent(parseState("changed", "pending", FlowEvent.class));

        log.recordListedFlow(parseState("changed", "installed", Flow.class));
        log.recordListedFlow(parseState("unchanged", "refused", Flow.class));
        log.recordFlow(parseState("changed", "deleted", Flow.class));

        assertThat(log.getRecords(0))
                .map(StateRecord::state)
                .containsExactly(FlowState.PENDING, FlowState.REFUSED, FlowState.DELETED);
    }

    private static <T> T parseState(String id, String state, Class<T> type) throws IOException {
        return ApiJson.MAPPER.readValue("""
                {"id": "%s", "revision": 1, "state": "%s"}""".formatted(id, state), type);
    }
}
