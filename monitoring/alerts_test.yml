# Run with: promtool test rules monitoring/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy network raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="bulkhead", instance="a"}', values: 1+0x20}
      - {series: 'bulkhead_replica_leader{group="north", instance="a"}', values: 0+0x20}
      - {series: 'bulkhead_replica_leader{group="north", instance="b"}', values: 1+0x20}
      - {series: 'bulkhead_replica_leader{group="parent", instance="c"}', values: 1+0x20}
      - {series: 'bulkhead_replica_ready{group="north", instance="a"}', values: 1+0x20}
      - {series: 'bulkhead_replica_term{group="north", instance="a"}', values: 3 4+0x19}
      - {series: 'bulkhead_domains_quarantined{instance="a"}', values: 0+0x20}
      - {series: 'bulkhead_domains_suspect{instance="a"}', values: 0+0x20}
      - {series: 'bulkhead_domains_unreachable{instance="a"}', values: 0+0x20}
      - {series: 'bulkhead_flows_refused{instance="a"}', values: 0+0x20}
      - {series: 'bulkhead_domain_unavailable_switches{instance="a"}', values: 0+0x20}
      - {series: 'bulkhead_domain_down_links{instance="a"}', values: 0+0x20}
      - {series: 'bulkhead_boundary_down_links{instance="a"}', values: 0+0x20}
      - {series: 'bulkhead_certificate_expiry_timestamp_seconds{instance="a"}', values: 63072000+0x20}
      - {series: 'bulkhead_switch_certificate_expiry_timestamp_seconds{instance="a"}', values: 63072000+0x20}
      - {series: 'bulkhead_domain_parent_session_open{instance="a"}', values: 1+0x20}
      - {series: 'bulkhead_gateway_parent_connected{instance="g"}', values: 1+0x20}
      - {series: 'bulkhead_gateway_flow_health{instance="g", health="ok"}', values: 5+0x20}
      - {series: 'bulkhead_gateway_flow_health{instance="g", health="down"}', values: 0+0x20}
      - {series: 'bulkhead_gateway_flow_health{instance="g", health="degraded"}', values: 0+0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="bulkhead", instance="a"}', values: 0+0x20}
      - {series: 'bulkhead_replica_leader{group="north", instance="a"}', values: 0+0x20}
      - {series: 'bulkhead_replica_leader{group="north", instance="b"}', values: 0+0x20}
      - {series: 'bulkhead_replica_ready{group="north", instance="a"}', values: 0+0x20}
      - {series: 'bulkhead_replica_term{group="north", instance="a"}', values: 3+1x20}
      - {series: 'bulkhead_gateway_faults{instance="g"}', values: 0+0x20}
      - {series: 'bulkhead_domains_quarantined{instance="a"}', values: 1+0x20}
      - {series: 'bulkhead_domains_suspect{instance="a"}', values: 1+0x20}
      - {series: 'bulkhead_domains_unreachable{instance="a"}', values: 1+0x20}
      - {series: 'bulkhead_flows_refused{instance="a"}', values: 1+0x20}
      - {series: 'bulkhead_domain_unavailable_switches{instance="a"}', values: 1+0x20}
      - {series: 'bulkhead_domain_down_links{instance="a"}', values: 1+0x20}
      - {series: 'bulkhead_boundary_down_links{instance="a"}', values: 1+0x20}
      - {series: 'bulkhead_certificate_expiry_timestamp_seconds{instance="a"}', values: 86400+0x20}
      - {series: 'bulkhead_switch_certificate_expiry_timestamp_seconds{instance="a"}', values: 86400+0x20}
      - {series: 'bulkhead_domain_parent_session_open{instance="a"}', values: 0+0x20}
      - {series: 'bulkhead_region_parent_session_open{instance="b"}', values: 0+0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="BulkheadProcessDown"}', value: 1}
          - {labels: '{alertname="BulkheadGroupWithoutLeader"}', value: 1}
          - {labels: '{alertname="BulkheadParentDown"}', value: 1}
          - {labels: '{alertname="BulkheadReplicaNotReady"}', value: 1}
          - {labels: '{alertname="BulkheadFrequentElections"}', value: 1}
          - {labels: '{alertname="BulkheadDomainQuarantined"}', value: 1}
          - {labels: '{alertname="BulkheadDomainSuspect"}', value: 1}
          - {labels: '{alertname="BulkheadDomainUnreachable"}', value: 1}
          - {labels: '{alertname="BulkheadFlowsRefused"}', value: 1}
          - {labels: '{alertname="BulkheadSwitchUnavailable"}', value: 1}
          - {labels: '{alertname="BulkheadLinkDown"}', value: 1}
          - {labels: '{alertname="BulkheadBoundaryLinkDown"}', value: 1}
          - {labels: '{alertname="BulkheadCertificateExpiring"}', value: 1}
          - {labels: '{alertname="BulkheadSwitchCertificateExpiring"}', value: 1}
          - {labels: '{alertname="BulkheadGroupWithoutParent"}', value: 2}
  - name: the three replicas of a carrier are not the parent, but a fourth failed scrape may be
    interval: 1m
    input_series:
      - {series: 'up{job="bulkhead", instance="a"}', values: 1x5 0x15}
      - {series: 'up{job="bulkhead", instance="b"}', values: 1x5 0x15}
      - {series: 'up{job="bulkhead", instance="c"}', values: 1x5 0x15}
      - {series: 'up{job="bulkhead", instance="d"}', values: _x15 0x5}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="BulkheadParentDown"})', eval_time: 4m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BulkheadParentDown"})', eval_time: 10m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BulkheadParentDown"})', eval_time: 18m, exp_samples: [{labels: '{}', value: 1}]}
  - name: a parent with two replicas left has neither quorum nor redundancy
    interval: 1m
    input_series:
      - {series: 'bulkhead_replica_ready{group="parent", instance="a"}', values: 0+0x20}
      - {series: 'bulkhead_replica_faulty_peers{group="parent", fault="unreachable", instance="a"}', values: 2+0x20}
      - {series: 'bulkhead_replica_faulty_peers{group="parent", fault="unreachable", instance="b"}', values: 2+0x20}
      - {series: 'bulkhead_replica_faulty_peers{group="parent", fault="diverged", instance="a"}', values: 1+0x20}
    promql_expr_test:
      - expr: count by (alertname, fault) (ALERTS{alertstate="firing", alertname!="BulkheadParentDown"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="BulkheadParentWithoutQuorum"}', value: 1}
          - {labels: '{alertname="BulkheadParentRedundancyLost", fault="unreachable"}', value: 1}
          - {labels: '{alertname="BulkheadReplicaNotReady"}', value: 1}

  - name: A domain has lost a follower
    interval: 15s
    input_series:
      - {series: 'bulkhead_replica_faulty_peers{group="north", fault="unreachable"}', values: 1+0x20}
      - {series: 'bulkhead_replica_faulty_peers{group="parent", fault="unreachable"}', values: 1+0x20}
    alert_rule_test:
      - {eval_time: 2m, alertname: BulkheadParentRedundancyLost}
      - eval_time: 2m
        alertname: BulkheadGroupRedundancyLost
        exp_alerts:
          - exp_labels: {severity: warning, group: north}
            exp_annotations:
              summary: The leader of group north cannot replicate to a follower. Its log names it.

  - name: flows are down or degraded, and one gateway has lost its parent
    interval: 15s
    input_series:
      - {series: 'bulkhead_gateway_parent_connected{instance="g1"}', values: 1+0x20}
      - {series: 'bulkhead_gateway_flow_health{instance="g1", health="down"}', values: 5+0x20}
      - {series: 'bulkhead_gateway_flow_health{instance="g1", health="degraded"}', values: 2+0x20}
      - {series: 'bulkhead_gateway_flow_health{instance="g1", health="unknown"}', values: 0+0x20}
      - {series: 'bulkhead_gateway_parent_connected{instance="g2"}', values: 0+0x20}
      - {series: 'bulkhead_gateway_flow_health{instance="g2", health="down"}', values: 0+0x20}
      - {series: 'bulkhead_gateway_flow_health{instance="g2", health="unknown"}', values: 7+0x20}
    alert_rule_test:
      - eval_time: 1m
        alertname: BulkheadFlowsDown
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: 5 flows deliver nothing. 'bulkhead flow list --health down' shows which.
      - eval_time: 2m
        alertname: BulkheadFlowsImpaired
        exp_alerts:
          - exp_labels: {severity: warning, health: degraded}
            exp_annotations:
              summary: 2 flows are degraded. 'bulkhead flow list --health degraded' shows which.
      - eval_time: 1m
        alertname: BulkheadGatewayWithoutParent
        exp_alerts:
          - exp_labels: {severity: critical, instance: g2}
            exp_annotations:
              summary: g2 cannot reach the parent. It accepts no change, and knows no flow's health.

  - name: flows that are down or unprotected alert by priority, once for both gateways
    interval: 30s
    input_series:
      - {series: 'bulkhead_gateway_flows_down{priority="7", instance="g1"}', values: 0 2 2 2 0}
      - {series: 'bulkhead_gateway_flows_down{priority="7", instance="g2"}', values: 0 2 2 2 0}
      - {series: 'bulkhead_gateway_flows_down{priority="5", instance="g1"}', values: 0 9 9 9 9}
      - {series: 'bulkhead_gateway_flows_unprotected{priority="3", instance="g1"}', values: 4 4 4 4 4}
      - {series: 'bulkhead_gateway_flows_unprotected{priority="6", instance="g1"}', values: 1 0 0 0 0}
      - {series: 'bulkhead_gateway_faults{instance="g2"}', values: 1 1 1 1 1}
    alert_rule_test:
      - eval_time: 1m
        alertname: BulkheadUrgentFlowsDown
        exp_alerts:
          - exp_labels: {severity: critical, priority: "7"}
            exp_annotations:
              summary: 2 flows of priority 7 are down. 'bulkhead flow list --health down --priority 7' shows which.
      - {eval_time: 2m, alertname: BulkheadUrgentFlowsDown}
      - eval_time: 2m
        alertname: BulkheadFlowsUnprotected
        exp_alerts:
          - exp_labels: {severity: warning, priority: "3"}
            exp_annotations:
              summary: 4 flows of priority 3 have lost their second path. 'bulkhead alarm list' names them.
      - eval_time: 2m
        alertname: BulkheadGatewayFault
        exp_alerts:
          - exp_labels: {severity: warning, instance: g2}
            exp_annotations:
              summary: g2 cannot export records or store availability. 'bulkhead alarm list' has the cause.
  - name: an unacknowledged alarm and an expiring token alert once for all processes
    interval: 1m
    input_series:
      - {series: 'bulkhead_alarms_unacknowledged{instance="a"}', values: 2+0x10}
      - {series: 'bulkhead_alarms_unacknowledged{instance="b"}', values: 2+0x10}
      - {series: 'bulkhead_gateway_tokens_expiring{instance="g"}', values: 0 1}
    alert_rule_test:
      - {eval_time: 4m, alertname: BulkheadAlarmUnacknowledged}
      - eval_time: 6m
        alertname: BulkheadAlarmUnacknowledged
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: An alarm is unacknowledged. 'bulkhead alarm list' shows which.
      - {eval_time: 0m, alertname: BulkheadTokenExpiring}
      - eval_time: 1m
        alertname: BulkheadTokenExpiring
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A token expires soon. 'bulkhead token list' shows which; revoke it once its clients have another.
