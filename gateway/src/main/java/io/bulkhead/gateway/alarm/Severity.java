package io.bulkhead.gateway.alarm;

import io.bulkhead.protocol.AlarmRecord;

/** The perceived severities of ITU-T X.733, the highest first. */
public enum Severity {
    CRITICAL,
    MAJOR,
    MINOR,
    WARNING;

    /** A kind that is not listed, which a child may invent, is minor. */
    public static Severity forAlarm(AlarmRecord alarm) {
        if (alarm.hasOnsetSequence()) {
            int priority = FlowConditions.parsePriority(alarm.getSubject());
            Severity ofDownFlow = priority >= 6 ? CRITICAL : priority >= 3 ? MAJOR : MINOR;
            return alarm.getKind().equals(FlowConditions.DOWN) ? ofDownFlow : values()[ofDownFlow.ordinal() + 1];
        }
        return switch (alarm.getKind()) {
            case "domain_quarantined", "domain_unreachable", "parent_state_lost", "parent_unreachable" -> CRITICAL;
            case "link_down",
                    "interior_link_down",
                    "access_port_down",
                    "switch_unavailable",
                    "switch_rejected_change",
                    "switch_tables_altered",
                    "duplicate_datapath_id",
                    "interior_link_miscabled",
                    "interior_link_lossy",
                    "interior_path_lossy",
                    "hop_limit_reached",
                    "domain_suspect",
                    "flows_blocked_by_detours",
                    "state_recovery",
                    "unknown_flows",
                    "contract_missing",
                    "export_failed",
                    "replica_unreachable",
                    "replica_diverged",
                    "replica_deposed",
                    "replica_false_output",
                    "replica_other_version" -> MAJOR;
            case "domain_slow",
                    "link_overcommitted",
                    "interior_link_overcommitted",
                    "reply_limit_reached",
                    "audit_log_unarchived",
                    "replica_recovering" -> WARNING;
            default -> MINOR;
        };
    }
}
