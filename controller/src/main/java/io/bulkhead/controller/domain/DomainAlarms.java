package io.bulkhead.controller.domain;

import io.bulkhead.protocol.ChildAlarm;
import io.bulkhead.protocol.ChildAlarms;
import java.util.List;

/** What the parent is told of trouble inside a domain. The domain's own log names the switches and links. */
final class DomainAlarms {
    private DomainAlarms() {}

    static ChildAlarms createAlarms(String domainId, NetworkState network) {
        ChildAlarms.Builder alarms = ChildAlarms.newBuilder();
        int switchCount = network.countUnreadySwitches();
        if (switchCount > 0) {
            alarms.addAlarms(
                    createAlarm("switch_unavailable", domainId, "switches that are not synchronized: " + switchCount));
        }
        int linkCount = network.countDownLinks();
        if (linkCount > 0) {
            alarms.addAlarms(createAlarm("interior_link_down", domainId, "interior links that are down: " + linkCount));
        }
        List<String> rejections = network.listRejections();
        if (!rejections.isEmpty()) {
            alarms.addAlarms(
                    createAlarm("switch_rejected_change", domainId, "a switch " + String.join("; ", rejections)));
        }
        return alarms.build();
    }

    private static ChildAlarm createAlarm(String kind, String subject, String detail) {
        return ChildAlarm.newBuilder()
                .setKind(kind)
                .setSubject(subject)
                .setDetail(detail)
                .build();
    }
}
