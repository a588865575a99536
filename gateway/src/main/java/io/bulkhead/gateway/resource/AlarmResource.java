package io.bulkhead.gateway.resource;

import io.bulkhead.gateway.alarm.AlarmElements;
import io.bulkhead.gateway.alarm.Severity;
import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.http.ApiRouter;
import io.bulkhead.gateway.http.ChangeSender;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.model.EnumNames;
import io.bulkhead.protocol.AcknowledgeAlarm;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.GetAlarms;
import io.vertx.core.Future;
import java.util.Map;

/** Lists and acknowledges alarms. The parent raises and clears them. */
public final class AlarmResource {
    private static final int MAX_ELEMENT_COUNT = 100;

    private final ParentLink parent;
    private final ChangeSender sender;
    private final AlarmElements elements;

    public AlarmResource(ParentLink parent, ChangeSender sender, AlarmElements elements) {
        this.parent = parent;
        this.sender = sender;
        this.elements = elements;
    }

    public void bindOperations(ApiRouter router) {
        router.bindOperation("listAlarms", this::listAlarms);
        router.bindOperation("acknowledgeAlarm", this::acknowledgeAlarm);
    }

    private Future<?> listAlarms(ApiRequest request) {
        boolean includeCleared = request.getFlagParameter("include_cleared") || request.findParameter("since") != null;
        long sinceMs = request.getTimeParameterMs("since", 0);
        String severityName = request.findParameter("min_severity");
        Severity minSeverity = severityName == null
                ? Severity.WARNING
                : EnumNames.parseName(Severity.class, "min_severity", severityName);
        return parent.sendRequest(GatewayMessage.newBuilder().setGetAlarms(GetAlarms.getDefaultInstance()))
                .compose(reply -> elements.describeAlarms(
                        reply.getAlarmList().getAlarmsList().stream()
                                .filter(alarm -> alarm.getClearedAtMs() == 0
                                        || (includeCleared && alarm.getClearedAtMs() >= sinceMs))
                                .filter(alarm -> Severity.forAlarm(alarm).compareTo(minSeverity) <= 0)
                                .toList(),
                        MAX_ELEMENT_COUNT))
                .compose(alarms -> request.sendJson(200, Map.of("alarms", alarms)));
    }

    private Future<?> acknowledgeAlarm(ApiRequest request) {
        long id = ApiRequest.parseLong("id", request.getPathId("id"), 1, Long.MAX_VALUE);
        return sender.sendChange(
                        request,
                        GatewayMessage.newBuilder()
                                .setAcknowledgeAlarm(
                                        AcknowledgeAlarm.newBuilder().setId(id)),
                        ChangeSender.createAuditItem("alarm.acknowledge", Long.toString(id), ""))
                .compose(unused -> request.getResponse().setStatusCode(204).end());
    }
}
