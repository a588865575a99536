package io.bulkhead.controller.parent.access;

import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.GatewayConditions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The conditions that gateways have reported in this generation. Gateways are trusted. */
final class GatewayReports {
    private final Map<String, List<Alarm>> conditionsByGateway = new TreeMap<>();
    private List<Alarm> flowConditions;
    private long flowSequence;

    /** {@code storedFlowConditions} apply until the first report, so that no alarm clears for lack of a gateway. */
    GatewayReports(List<Alarm> storedFlowConditions) {
        flowConditions = storedFlowConditions;
    }

    void applyReport(GatewayConditions report) {
        conditionsByGateway.put(report.getGateway(), report.getOwnConditionsList());
        if (report.getSequence() > 0 && report.getSequence() >= flowSequence) {
            flowSequence = report.getSequence();
            flowConditions = report.getFlowConditionsList();
        }
    }

    /** Omits a condition in its hold-off time, unless {@code hasAlarm} accepts it. */
    List<Alarm> listConditions(Predicate<Alarm> hasAlarm) {
        return Stream.concat(
                        flowConditions.stream()
                                .filter(condition -> condition.getOnsetSequence() > 0 || hasAlarm.test(condition)),
                        conditionsByGateway.values().stream().flatMap(List::stream))
                .toList();
    }
}
