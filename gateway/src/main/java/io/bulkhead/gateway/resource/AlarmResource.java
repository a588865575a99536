package io.bulkhead.gateway.resource;

import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.http.ApiRouter;
import io.bulkhead.gateway.http.ChangeSender;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.protocol.AcknowledgeAlarm;
import io.bulkhead.protocol.AlarmRecord;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.GetAlarms;
import io.vertx.core.Future;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Lists and acknowledges alarms. The parent raises and clears them. */
public final class AlarmResource {
    private record Alarm(
            long id,
            String state,
            String kind,
            String subject,
            String detail,
            long raisedAtMs,
            @Nullable String acknowledgedBy,
            @Nullable Long acknowledgedAtMs,
            @Nullable Long clearedAtMs) {}

    private final ParentLink parent;
    private final ChangeSender sender;

    public AlarmResource(ParentLink parent, ChangeSender sender) {
        this.parent = parent;
        this.sender = sender;
    }

    public void bindOperations(ApiRouter router) {
        router.bindOperation("listAlarms", this::listAlarms);
        router.bindOperation("acknowledgeAlarm", this::acknowledgeAlarm);
    }

    private Future<?> listAlarms(ApiRequest request) {
        boolean includeCleared = request.getFlagParameter("include_cleared");
        return parent.sendRequest(GatewayMessage.newBuilder().setGetAlarms(GetAlarms.getDefaultInstance()))
                .compose(reply -> {
                    List<Alarm> alarms = reply.getAlarmList().getAlarmsList().stream()
                            .filter(alarm -> includeCleared || alarm.getClearedAtMs() == 0)
                            .map(AlarmResource::describeAlarm)
                            .toList();
                    return request.sendJson(200, Map.of("alarms", alarms));
                });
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

    private static Alarm describeAlarm(AlarmRecord alarm) {
        boolean isAcknowledged = !alarm.getAcknowledgedBy().isEmpty();
        boolean isCleared = alarm.getClearedAtMs() != 0;
        String activeState = isAcknowledged ? "acknowledged" : "raised";
        return new Alarm(
                alarm.getId(),
                isCleared ? "cleared" : activeState,
                alarm.getKind(),
                alarm.getSubject(),
                alarm.getDetail(),
                alarm.getRaisedAtMs(),
                isAcknowledged ? alarm.getAcknowledgedBy() : null,
                isAcknowledged ? alarm.getAcknowledgedAtMs() : null,
                isCleared ? alarm.getClearedAtMs() : null);
    }
}
