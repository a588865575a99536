package io.bulkhead.gateway.resource;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.AuditItem;
import io.bulkhead.protocol.AuditRecord;
import org.jspecify.annotations.Nullable;

/** The {@code AuditEntry} schema. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record AuditEntry(
        long sequence,
        long timeMs,
        String actor,
        String address,
        String action,
        String subject,
        String detail,
        @Nullable Long revision,
        @Nullable FlowSpec spec) {
    public static AuditEntry create(long sequence, AuditRecord record, AuditItem item) {
        return new AuditEntry(
                sequence,
                record.getTimeMs(),
                record.getActor(),
                record.getAddress(),
                item.getAction(),
                item.getSubject(),
                item.getDetail(),
                item.getRevision() == 0 ? null : item.getRevision(),
                item.hasSpec() ? item.getSpec() : null);
    }
}
