rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a failover is no alert, but a minute without a leader is
    interval: 15s
    input_series:
      - {series: 'meridian_member_leads{instance="a"}', values: 1 1 0x12}
      - {series: 'meridian_member_leads{instance="b"}', values: 0 0 0 1 1 1 0x8}
    alert_rule_test:
      - {alertname: MeridianNoLeader, eval_time: 1m}
      - alertname: MeridianNoLeader
        eval_time: 2m30s
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: No member leads, so timestamps and routes are refused.
              runbook: docs/runbooks.md#meridiannoleader
  - name: a repair is stalled only while nothing is copied
    interval: 1m
    input_series:
      - {series: 'meridian_ranges_troubled{trouble="degraded"}', values: 7x120}
      - {series: meridian_copies, values: 4x60 0x60}
    alert_rule_test:
      - {alertname: MeridianRepairStalled, eval_time: 60m}
      - alertname: MeridianRepairStalled
        eval_time: 110m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: 7 ranges are short of a replica, and nothing is being copied.
              runbook: docs/runbooks.md#meridianrepairstalled
