package io.bulkhead.gateway.http;

import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.protocol.AuditRecord;
import io.bulkhead.protocol.GatewayMessage;
import io.vertx.core.Vertx;
import java.time.Clock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Audits failed logins and denied requests, at a bounded rate: anyone who can connect can cause them. */
public final class AccessFailureLog {
    private static final Logger LOG = LoggerFactory.getLogger(AccessFailureLog.class);
    private static final int MAX_RECORDS_PER_INTERVAL = 10;
    private static final long INTERVAL_MS = 10_000;

    private final Vertx vertx;
    private final ParentLink parent;
    private final Clock clock;
    private long intervalFailureCount;

    public AccessFailureLog(Vertx vertx, ParentLink parent, Clock clock) {
        this.vertx = vertx;
        this.parent = parent;
        this.clock = clock;
    }

    void recordFailure(String action, String actor, String address, String operation, String detail) {
        if (++intervalFailureCount == 1) {
            vertx.setTimer(INTERVAL_MS, unused -> endInterval());
        }
        if (intervalFailureCount <= MAX_RECORDS_PER_INTERVAL) {
            sendRecord(action, actor, address, operation, detail);
        }
    }

    private void endInterval() {
        long omittedCount = intervalFailureCount - MAX_RECORDS_PER_INTERVAL;
        if (omittedCount > 0) {
            sendRecord("login.failed", "", "", "", omittedCount + " more failures within " + INTERVAL_MS + " ms");
        }
        intervalFailureCount = 0;
    }

    private void sendRecord(String action, String actor, String address, String operation, String detail) {
        AuditRecord record = AuditRecord.newBuilder()
                .setTimeMs(clock.millis())
                .setActor(actor)
                .setAddress(address)
                .addItems(ChangeSender.createAuditItem(action, operation, detail))
                .build();
        parent.sendRequest(GatewayMessage.newBuilder().setAccessFailure(record))
                .onFailure(failure -> LOG.warn("Cannot audit {} from {}: {}", action, address, detail));
    }
}
