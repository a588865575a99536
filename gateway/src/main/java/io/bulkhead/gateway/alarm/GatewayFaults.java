package io.bulkhead.gateway.alarm;

import io.bulkhead.protocol.Alarm;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The present faults of this gateway, for which the parent raises alarms. Thread-safe. */
public final class GatewayFaults {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayFaults.class);

    private final String gatewayName;
    private final Map<String, Alarm> conditions = new ConcurrentSkipListMap<>();

    public GatewayFaults(String gatewayName) {
        this.gatewayName = gatewayName;
    }

    /** {@code component} distinguishes the faults of one kind. {@code detail} must have no secret. */
    public void setFault(String kind, String component, String detail) {
        Alarm condition = Alarm.newBuilder()
                .setKind(kind)
                .setSubject(gatewayName + ":" + component)
                .setDetail(detail)
                .build();
        if (conditions.put(kind + " " + component, condition) == null) {
            LOG.warn("Alarm {} for {}: {}", kind, component, detail);
        }
    }

    public void clearFault(String kind, String component) {
        if (conditions.remove(kind + " " + component) != null) {
            LOG.info("Alarm {} for {} has ended", kind, component);
        }
    }

    public List<Alarm> listConditions() {
        return List.copyOf(conditions.values());
    }
}
