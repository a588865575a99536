package io.bulkhead.gateway.export;

import java.io.IOException;
import java.util.List;

/** A receiver of events. */
interface Destination {
    int getMaxBatchSize();

    /** Returns once the receiver has confirmed all {@code events}. The message of an exception has no secret. */
    void sendEvents(List<ExportEvent> events) throws IOException, InterruptedException;
}
