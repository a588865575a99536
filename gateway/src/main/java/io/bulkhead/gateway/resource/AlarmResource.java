package io.bulkhead.gateway.resource;

import io.bulkhead.gateway.domain.DomainLinks;
import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.http.ApiRouter;
import io.bulkhead.gateway.http.ChangeSender;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.protocol.AcknowledgeAlarm;
import io.bulkhead.protocol.AlarmRecord;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.GetAlarms;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.InteriorRequest;
import io.vertx.core.Future;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
            @Nullable Long clearedAtMs,
            List<Element> elements) {}

    private record Element(String id, String detail) {}

    /** A region prefixes its own ID. */
    private static final Pattern INTERIOR_SUBJECT = Pattern.compile("(?:.*/)?([^/]+)/interior");

    /** A domain that does not answer must not hold up the other domains' alarms. */
    private static final long DOMAIN_TIMEOUT_MS = 1_000;

    private static final int MAX_ELEMENT_COUNT = 100;
    private static final int MAX_TEXT_LENGTH = 300;

    private final ParentLink parent;
    private final ChangeSender sender;
    private final DomainLinks domains;

    public AlarmResource(ParentLink parent, ChangeSender sender, DomainLinks domains) {
        this.parent = parent;
        this.sender = sender;
        this.domains = domains;
    }

    public void bindOperations(ApiRouter router) {
        router.bindOperation("listAlarms", this::listAlarms);
        router.bindOperation("acknowledgeAlarm", this::acknowledgeAlarm);
    }

    private Future<?> listAlarms(ApiRequest request) {
        boolean includeCleared = request.getFlagParameter("include_cleared");
        return parent.sendRequest(GatewayMessage.newBuilder().setGetAlarms(GetAlarms.getDefaultInstance()))
                .compose(reply -> {
                    List<AlarmRecord> alarms = reply.getAlarmList().getAlarmsList().stream()
                            .filter(alarm -> includeCleared || alarm.getClearedAtMs() == 0)
                            .toList();
                    Map<String, Future<InteriorReply>> repliesByDomain = new HashMap<>();
                    List<Future<Alarm>> views = alarms.stream()
                            .map(alarm -> fetchElements(alarm, repliesByDomain)
                                    .map(elements -> describeAlarm(alarm, elements)))
                            .toList();
                    return Future.all(views).compose(all -> request.sendJson(200, Map.of("alarms", all.list())));
                });
    }

    /** The parent never learns interior names, so they come from the domain itself. */
    private Future<List<Element>> fetchElements(AlarmRecord alarm, Map<String, Future<InteriorReply>> repliesByDomain) {
        Matcher subject = INTERIOR_SUBJECT.matcher(alarm.getSubject());
        if (alarm.getClearedAtMs() != 0 || !subject.matches()) {
            return Future.succeededFuture(List.of());
        }
        return repliesByDomain
                .computeIfAbsent(subject.group(1), this::fetchInteriorAlarms)
                .map(reply -> reply.getAlarmsList().stream()
                        .filter(interior -> interior.getKind().equals(alarm.getKind()))
                        .limit(MAX_ELEMENT_COUNT)
                        .map(interior ->
                                new Element(truncateText(interior.getElementId()), truncateText(interior.getDetail())))
                        .toList());
    }

    private Future<InteriorReply> fetchInteriorAlarms(String domain) {
        return domains.sendRequest(domain, InteriorRequest.newBuilder().setListAlarms(true))
                .timeout(DOMAIN_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .otherwise(InteriorReply.getDefaultInstance());
    }

    private static String truncateText(String text) {
        return text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH));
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

    private static Alarm describeAlarm(AlarmRecord alarm, List<Element> elements) {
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
                isCleared ? alarm.getClearedAtMs() : null,
                elements);
    }
}
