package io.bulkhead.lab.run;

import io.bulkhead.client.Change;
import io.bulkhead.client.ChangeResult;
import io.bulkhead.model.FlowSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends operator changes without blocking, in order for each flow, and logs them. One thread calls the methods. */
interface ChangeSender extends AutoCloseable {
    @FunctionalInterface
    interface BatchApi {
        List<ChangeResult> submitBatch(List<Change> changes, String idempotencyKey) throws IOException;
    }

    /** A change, and the log entry that receives its acknowledgement. */
    record Request(Change change, RequestLog.Entry logEntry) {
        static Request createAndLog(String flowId, @Nullable FlowSpec flow, RequestLog log) {
            return new Request(
                    flow == null ? Change.createDelete(flowId) : Change.createPut(flow), log.recordSend(flowId, flow));
        }
    }

    /** A null {@code flow} means a delete. */
    void sendChange(String flowId, @Nullable FlowSpec flow);

    /** Waits up to {@code timeout} for the unacknowledged changes. No change may be sent afterwards. */
    void awaitAcknowledgements(Duration timeout) throws InterruptedException;

    @Override
    void close();
}
