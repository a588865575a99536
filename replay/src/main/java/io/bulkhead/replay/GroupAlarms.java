package io.bulkhead.replay;

import io.bulkhead.agreement.Deposition;
import io.bulkhead.agreement.PeerFault;
import io.bulkhead.agreement.Quorums;
import io.bulkhead.attestation.wire.FalseOutput;
import io.bulkhead.attestation.wire.FaultReport;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The alarms about the group's own replicas. Each rests on two witnesses, or on a gateway, so no liar can raise one. */
final class GroupAlarms {
    private static final long DURATION_NS = TimeUnit.MINUTES.toNanos(10);

    private record Entry(Alarm alarm, long raisedNs) {}

    private final List<String> replicaNames;
    private final Map<String, Entry> entries = new LinkedHashMap<>();
    private final Map<String, String> firstAccusersByReplica = new HashMap<>();

    private final Map<String, FaultReport> faultReportsByReplica = new TreeMap<>();
    private final List<Alarm> faultAlarms = new ArrayList<>();

    GroupAlarms(List<String> replicaNames) {
        this.replicaNames = replicaNames;
    }

    void addDeposition(Deposition deposition, long nowNs) {
        if (deposition.isResignation()) {
            return;
        }
        String evidence = deposition.complaints().stream()
                .map(complaint -> replicaNames.get(complaint.replica()) + ": " + complaint.reason())
                .collect(Collectors.joining("; "));
        raiseAlarm(
                "replica_deposed",
                replicaNames.get(deposition.leader()),
                "it lost the leadership of view " + deposition.view() + ". " + evidence,
                nowNs);
    }

    void addFalseOutput(Identity accuser, FalseOutput report, long nowNs) {
        if (!replicaNames.contains(report.getReplica())) {
            return;
        }
        String firstAccuser =
                firstAccusersByReplica.computeIfAbsent(report.getReplica(), unused -> accuser.getPeerName());
        boolean isCorroborated = !firstAccuser.equals(accuser.getPeerName());
        if (isCorroborated || accuser.role() == Role.GATEWAY) {
            raiseAlarm(
                    "replica_false_output",
                    report.getReplica(),
                    "its output " + report.getSequence() + " to " + accuser.getPeerName()
                            + " contradicts that of two other replicas"
                            + (isCorroborated ? ", as did one to " + firstAccuser : ""),
                    nowNs);
        }
    }

    void setFaultReport(String reporter, FaultReport report) {
        faultReportsByReplica.put(reporter, report);
        faultAlarms.clear();
        for (int index = 0; index < replicaNames.size(); index++) {
            for (PeerFault fault : PeerFault.values()) {
                if (countReports(index, fault) >= Quorums.WEAK_QUORUM) {
                    faultAlarms.add(Alarm.newBuilder()
                            .setKind("replica_" + fault.name().toLowerCase(Locale.ROOT))
                            .setSubject(replicaNames.get(index))
                            .setDetail(fault.getDescription())
                            .build());
                }
            }
        }
    }

    List<Alarm> listAlarms(long nowNs) {
        return Stream.concat(
                        faultAlarms.stream(),
                        entries.values().stream()
                                .filter(entry -> nowNs - entry.raisedNs <= DURATION_NS)
                                .map(Entry::alarm))
                .toList();
    }

    private long countReports(int index, PeerFault fault) {
        return faultReportsByReplica.values().stream()
                .filter(report -> fault.name().equals(report.getFaultsMap().get(index)))
                .count();
    }

    private void raiseAlarm(String kind, String replica, String detail, long nowNs) {
        Alarm alarm = Alarm.newBuilder()
                .setKind(kind)
                .setSubject(replica)
                .setDetail(detail)
                .build();
        entries.put(kind + " " + replica, new Entry(alarm, nowNs));
    }
}
