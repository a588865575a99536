package io.bulkhead.gateway.alarm;

import io.bulkhead.gateway.domain.DomainLinks;
import io.bulkhead.protocol.AlarmRecord;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.InteriorRequest;
import io.vertx.core.Future;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Names the elements of active alarms. The parent's records name neither flows nor anything inside a domain. */
public final class AlarmElements {
    /** A region prefixes its own ID. */
    private static final Pattern INTERIOR_SUBJECT = Pattern.compile("(?:.*/)?([^/]+)/interior");

    /** A domain that does not answer must not hold up the other domains' alarms. */
    private static final long DOMAIN_TIMEOUT_MS = 1_000;

    private static final int MAX_TEXT_LENGTH = 300;

    private final DomainLinks domains;
    private final FlowConditions flowConditions;

    public AlarmElements(DomainLinks domains, FlowConditions flowConditions) {
        this.domains = domains;
        this.flowConditions = flowConditions;
    }

    /** Returns a view of each of {@code alarms}, with the elements that its condition has now. Never fails. */
    public Future<List<AlarmView>> describeAlarms(List<AlarmRecord> alarms, int maxElementCount) {
        Map<String, Future<InteriorReply>> repliesByDomain = new HashMap<>();
        return Future.all(alarms.stream()
                        .map(alarm -> fetchElements(alarm, repliesByDomain)
                                .map(elements -> AlarmView.create(
                                        alarm, elements.limit(maxElementCount).toList())))
                        .toList())
                .map(all -> all.<AlarmView>list());
    }

    private Future<Stream<AlarmView.Element>> fetchElements(
            AlarmRecord alarm, Map<String, Future<InteriorReply>> repliesByDomain) {
        if (alarm.getClearedAtMs() != 0) {
            return Future.succeededFuture(Stream.empty());
        }
        Matcher subject = INTERIOR_SUBJECT.matcher(alarm.getSubject());
        if (!subject.matches()) {
            return Future.succeededFuture(flowConditions.streamElements(alarm));
        }
        return repliesByDomain
                .computeIfAbsent(subject.group(1), this::fetchInteriorAlarms)
                .map(reply -> reply.getAlarmsList().stream()
                        .filter(interior -> interior.getKind().equals(alarm.getKind()))
                        .map(interior -> new AlarmView.Element(
                                truncateText(interior.getElementId()), truncateText(interior.getDetail()))));
    }

    private Future<InteriorReply> fetchInteriorAlarms(String domain) {
        return domains.sendRequest(domain, InteriorRequest.newBuilder().setListAlarms(true))
                .timeout(DOMAIN_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .otherwise(InteriorReply.getDefaultInstance());
    }

    private static String truncateText(String text) {
        return text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH));
    }
}
