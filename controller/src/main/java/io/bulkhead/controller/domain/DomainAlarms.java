package io.bulkhead.controller.domain;

import io.bulkhead.protocol.ChildAlarm;
import io.bulkhead.protocol.ChildAlarms;
import java.util.List;

/** What the parent is told of trouble inside a domain. The domain's own log names the switches and links. */
final class DomainAlarms {
    /** The parent prefixes it with the domain's ID. */
    private static final String SUBJECT = "interior";

    private DomainAlarms() {}

    static ChildAlarms createAlarms(NetworkState network) {
        ChildAlarms.Builder alarms = ChildAlarms.newBuilder();
        int switchCount = network.countUnreadySwitches();
        if (switchCount > 0) {
            alarms.addAlarms(createAlarm(
                    "switch_unavailable", "switches that are not synchronized: " + switchCount, switchCount));
        }
        int linkCount = network.countDownLinks();
        if (linkCount > 0) {
            alarms.addAlarms(
                    createAlarm("interior_link_down", "interior links that are down: " + linkCount, linkCount));
        }
        List<String> rejections = network.listRejections();
        if (!rejections.isEmpty()) {
            alarms.addAlarms(createAlarm(
                    "switch_rejected_change", "a switch " + String.join("; ", rejections), rejections.size()));
        }
        return alarms.build();
    }

    private static ChildAlarm createAlarm(String kind, String detail, int elementCount) {
        return ChildAlarm.newBuilder()
                .setKind(kind)
                .setSubject(SUBJECT)
                .setDetail(detail)
                .setElementCount(elementCount)
                .build();
    }
}
