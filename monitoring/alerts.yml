# Prometheus alert rules. They expect every process to be scraped by a job named "bulkhead".
groups:
  - name: bulkhead
    rules:
      - alert: BulkheadProcessDown
        expr: up{job="bulkhead"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: BulkheadGroupWithoutLeader
        expr: max by (group) (bulkhead_replica_leader) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} has no leader. Its rules keep forwarding, but it repairs nothing."
      # BulkheadGroupWithoutLeader needs a replica that answers, and only the parent reports an unreachable domain.
      # A carrier scrapes neither a gateway nor the parent, whose loss makes four scrapes fail.
      - alert: BulkheadParentDown
        expr: >-
          absent(bulkhead_replica_leader{group="parent"})
          and on () (count(bulkhead_gateway_faults) or count(up{job="bulkhead"} == 0) >= 4)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No parent replica answers scrapes. No flow between domains is placed or rerouted."
      - alert: BulkheadParentWithoutQuorum
        expr: max(bulkhead_replica_ready{group="parent"}) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The parent commits nothing. Its replicas' logs give the reason and the remedy."
      # Two replicas must agree, since one may lie or be the faulty one.
      - alert: BulkheadParentRedundancyLost
        expr: count by (fault) (bulkhead_replica_faulty_peers{group="parent"} > 0) >= 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A parent replica has the fault {{ $labels.fault }}. 'bulkhead alarm list' names it."
      - alert: BulkheadGroupRedundancyLost
        expr: max by (group) (bulkhead_replica_faulty_peers{group!="parent"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The leader of group {{ $labels.group }} cannot replicate to a follower. Its log names it."
      - alert: BulkheadReplicaNotReady
        expr: bulkhead_replica_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up with group {{ $labels.group }}."
      - alert: BulkheadFrequentElections
        expr: max by (group) (changes(bulkhead_replica_term[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} keeps changing its leader."
      - alert: BulkheadParentReplicaAccused
        expr: max(bulkhead_replica_alarms) > 0
        labels: {severity: warning}
        annotations:
          summary: "A parent replica was deposed, sent a false output or is faulty. 'bulkhead alarm list' shows the evidence."
      - alert: BulkheadOrphans
        expr: max(bulkhead_orphans) > 0
        labels: {severity: warning}
        annotations:
          summary: "The parent has lost {{ $value }} entries, and cannot repair them. 'bulkhead orphan list' shows which."
      - alert: BulkheadDomainQuarantined
        expr: bulkhead_domains_quarantined > 0
        labels: {severity: critical}
        annotations:
          summary: "A domain is quarantined. 'bulkhead domain list' shows the evidence."
      - alert: BulkheadDomainSuspect
        expr: bulkhead_domains_suspect > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A domain is suspect. 'bulkhead domain list' shows the evidence."
      - alert: BulkheadDomainUnreachable
        expr: bulkhead_domains_unreachable > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The parent cannot reach a domain."
      - alert: BulkheadGatewayWithoutParent
        expr: bulkhead_gateway_parent_connected == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the parent. It accepts no change, and knows no flow's health."
      # A carrier that monitors only its own domain has no parent to report this.
      - alert: BulkheadGroupWithoutParent
        expr: bulkhead_domain_parent_session_open == 0 or bulkhead_region_parent_session_open == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no session with its parent."
      - alert: BulkheadFlowsDown
        expr: max(bulkhead_gateway_flow_health{health="down"}) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} flows deliver nothing. 'bulkhead flow list --health down' shows which."
      # Unlike BulkheadFlowsDown, these two leave out new flows that have no path yet.
      - alert: BulkheadUrgentFlowsDown
        expr: max by (priority) (bulkhead_gateway_flows_down{priority=~"6|7"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} flows of priority {{ $labels.priority }} are down. 'bulkhead flow list --health down --priority {{ $labels.priority }}' shows which."
      - alert: BulkheadFlowsUnprotected
        expr: max by (priority) (bulkhead_gateway_flows_unprotected) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} flows of priority {{ $labels.priority }} have lost their second path. 'bulkhead alarm list' names them."
      - alert: BulkheadGatewayFault
        expr: bulkhead_gateway_faults > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot export records or store availability. 'bulkhead alarm list' has the cause."
      # A gateway without its parent counts every flow as unknown.
      - alert: BulkheadFlowsImpaired
        expr: >-
          max by (health) (bulkhead_gateway_flow_health{health=~"degraded|unknown"}
          and on (instance) bulkhead_gateway_parent_connected == 1) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} flows are {{ $labels.health }}. 'bulkhead flow list --health {{ $labels.health }}' shows which."
      - alert: BulkheadFlowsRefused
        expr: bulkhead_flows_refused > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} flows have no compliant path."
      - alert: BulkheadSwitchUnavailable
        expr: bulkhead_domain_unavailable_switches > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not control all its switches."
      - alert: BulkheadLinkDown
        expr: bulkhead_domain_down_links > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A link is down in the domain of {{ $labels.instance }}."
      - alert: BulkheadBoundaryLinkDown
        expr: bulkhead_boundary_down_links > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A link between domains is down. 'bulkhead domain links' shows which."
      - alert: BulkheadUpgradeUnfinished
        expr: bulkhead_openflow_authority_missing == 1
        labels: {severity: critical}
        annotations:
          summary: "The switches of {{ $labels.group }} accept any certificate of the network as their controller. Run 'bulkhead upgrade', and copy the files that it names."
      # Covers the alarms that have no rule of their own, such as those of ports and of the audit log.
      - alert: BulkheadAlarmUnacknowledged
        expr: max(bulkhead_alarms_unacknowledged) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An alarm is unacknowledged. 'bulkhead alarm list' shows which."
      - alert: BulkheadTokenExpiring
        expr: max(bulkhead_gateway_tokens_expiring) > 0
        labels: {severity: warning}
        annotations:
          summary: "A token expires soon. 'bulkhead token list' shows which; revoke it once its clients have another."
      - alert: BulkheadCertificateExpiring
        expr: bulkhead_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
      - alert: BulkheadSwitchCertificateExpiring
        expr: bulkhead_switch_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of a switch that is connected to {{ $labels.instance }} expires within 30 days."
