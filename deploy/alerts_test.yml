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
              summary: No member that Prometheus scrapes is the leader, so timestamps and routes are probably refused.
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
  - name: ranges that wait for maintenance are no stalled repair, and hide none
    interval: 1m
    input_series:
      - {series: 'meridian_ranges_troubled{trouble="degraded"}', values: 7x60 9x60}
      - {series: 'meridian_ranges_waiting{cause="maintenance"}', values: 7x120}
      - {series: meridian_copies, values: 0x120}
    alert_rule_test:
      - {alertname: MeridianRepairStalled, eval_time: 60m}
      - alertname: MeridianRepairStalled
        eval_time: 110m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: 2 ranges are short of a replica, and nothing is being copied.
              runbook: docs/runbooks.md#meridianrepairstalled
  - name: a long wait names its cause, and a crash loop its node
    interval: 1m
    input_series:
      - {series: 'meridian_ranges_waiting{cause="paused"}', values: 7x60}
      - {series: 'meridian_ranges_waiting{cause="budget-spent"}', values: 9x60}
      - {series: 'meridian_node_flapping{node="4"}', values: 1x8 0 1x50}
      - {series: 'meridian_node_flapping{node="5"}', values: 1x10 0x50}
    alert_rule_test:
      - alertname: MeridianMovesWaiting
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: ticket, cause: paused}
            exp_annotations:
              summary: "The moves of 7 ranges cannot begin: paused."
              runbook: docs/runbooks.md#meridianmoveswaiting
      - alertname: MeridianStorageNodeFlapping
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: ticket, node: "4"}
            exp_annotations:
              summary: Storage node 4 keeps falling silent or crashing.
              runbook: docs/runbooks.md#meridianstoragenodeflapping
  - name: a zone that is off under maintenance pages only once that has ended
    interval: 1m
    input_series:
      - {series: 'meridian_zone_silent{zone="east"}', values: 1x20}
      - {series: 'meridian_node_silent{node="1", zone="east"}', values: 1x20}
      - {series: 'meridian_node_silent{node="2", zone="east"}', values: 1x20}
      - {series: 'meridian_node_in_maintenance{node="1", zone="east"}', values: 1x20}
      - {series: 'meridian_node_in_maintenance{node="2", zone="east"}', values: 1x10 0x10}
    alert_rule_test:
      - {alertname: MeridianZoneSilent, eval_time: 9m}
      - alertname: MeridianZoneSilent
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: page, zone: east}
            exp_annotations:
              summary: Zone east is silent.
              runbook: docs/runbooks.md#meridianzonesilent
  - name: a member is awaited only while nobody leads
    interval: 15s
    input_series:
      - {series: 'meridian_member_leads{instance="a"}', values: 1x12 0x12}
      - {series: 'meridian_member_waits_for{instance="b",peer="a"}', values: 0x24}
      - {series: 'meridian_member_waits_for{instance="b",peer="c"}', values: 1x24}
    alert_rule_test:
      - {alertname: MeridianMemberAwaited, eval_time: 3m}
      - alertname: MeridianMemberAwaited
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: page, peer: c}
            exp_annotations:
              summary: Restarted members wait for member c, and serve nothing until it returns or an operator acts.
              runbook: docs/runbooks.md#meridianmemberawaited
  - name: a member that is cut off is reported, and not those that it cannot hear
    interval: 15s
    input_series:
      - {series: 'meridian_member_leads{instance="a"}', values: 1x4 0x12}
      - {series: 'meridian_member_leads{instance="b"}', values: 0x4 1x12}
      - {series: 'meridian_member_leads{instance="c"}', values: 0x17}
      - {series: 'meridian_peer_up{instance="a",peer="b"}', values: 1x17}
      - {series: 'meridian_peer_up{instance="a",peer="c"}', values: 0x17}
      - {series: 'meridian_peer_up{instance="b",peer="c"}', values: 0x17}
      - {series: 'meridian_peer_up{instance="c",peer="a"}', values: 0x17}
    alert_rule_test:
      - {alertname: MeridianMemberUnheard, eval_time: 1m}
      - alertname: MeridianMemberUnheard
        eval_time: 2m30s
        exp_alerts:
          - exp_labels: {severity: ticket, peer: c}
            exp_annotations:
              summary: The leader does not hear member c.
              runbook: docs/runbooks.md#meridianmemberunheard
  - name: a short wait after a reboot is no alert, but a wait for a node that stays away is
    interval: 15s
    input_series:
      - {series: 'meridian_node_awaited_by{node="1"}', values: 5x12}
      - {series: 'meridian_node_awaited_by{node="2"}', values: 5 5 0x10}
    alert_rule_test:
      - {alertname: MeridianStorageNodeAwaited, eval_time: 45s}
      - alertname: MeridianStorageNodeAwaited
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page, node: "1"}
            exp_annotations:
              summary: 5 storage nodes wait for node 1 after a reboot, restore or recovery.
              runbook: docs/runbooks.md#meridianstoragenodeawaited
  - name: ranges that are out of touch are not said to be unavailable until there is evidence
    interval: 15s
    input_series:
      - {series: 'meridian_ranges_troubled{trouble="no_majority"}', values: 9x20}
      - {series: 'meridian_ranges_by_availability{state="unknown"}', values: 9x10 0x10}
      - {series: 'meridian_ranges_by_availability{state="unavailable"}', values: 0x10 9x10}
    alert_rule_test:
      - {alertname: MeridianRangesWithoutMajority, eval_time: 2m}
      - alertname: MeridianRangesUnknown
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: There is no evidence of whether 9 ranges are served.
              runbook: docs/runbooks.md#meridianrangesunknown
      - {alertname: MeridianRangesUnknown, eval_time: 4m}
      - alertname: MeridianRangesWithoutMajority
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: 9 ranges cannot be read or written.
              runbook: docs/runbooks.md#meridianrangeswithoutmajority
  - name: a relay that stops reporting is lost, and one that said goodbye is not
    interval: 15s
    input_series:
      - {series: 'meridian_frontend_reporting{frontend="r1:1", role="relay"}', values: 1x4 0x20}
      - {series: 'meridian_frontend_reporting{frontend="r2:1", role="relay"}', values: 1x4 stale}
      - {series: 'meridian_frontend_reporting{frontend="b", role="member"}', values: 0x24}
    alert_rule_test:
      - {alertname: MeridianRelayLost, eval_time: 2m}
      - alertname: MeridianRelayLost
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: ticket, frontend: "r1:1"}
            exp_annotations:
              summary: The leader gets no more reports from relay r1:1.
              runbook: docs/runbooks.md#meridianrelaylost
  - name: a degraded link is reported through a change of leader, and a hiccup is not
    interval: 15s
    input_series:
      - {series: 'meridian_member_term{instance="a"}', values: 2x60}
      - series: 'meridian_degraded{instance="a", kind="link", frontend="r1:1", member="c"}'
        values: _x20 1x10 stale
      - series: 'meridian_degraded{instance="b", kind="link", frontend="r1:1", member="c"}'
        values: _x33 1x27
      - {series: 'meridian_degraded{instance="b", kind="member", member="a"}', values: _x40 1x4 stale}
    alert_rule_test:
      - {alertname: MeridianLinkDegraded, eval_time: 8m}
      - alertname: MeridianLinkDegraded
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: ticket, kind: link, frontend: "r1:1", member: c}
            exp_annotations:
              summary: Quorum checks show a slow, lossy or silent link, frontend r1:1, member c.
              runbook: docs/runbooks.md#meridianlinkdegraded
  - name: a silent zone raises one alert for all its nodes, and leaves the others needed
    interval: 1m
    input_series:
      - {series: 'meridian_zone_silent{zone="east"}', values: 1x40}
      - {series: 'meridian_zone_silent{zone="west"}', values: 0x40}
      - {series: 'meridian_zone_needed{zone="east"}', values: 0x40}
      - {series: 'meridian_zone_needed{zone="west"}', values: 1x40}
      - {series: 'meridian_node_silent{node="1", zone="east", rack="r1"}', values: 1x40}
      - {series: 'meridian_node_silent{node="2", zone="west", rack="r1"}', values: 1x40}
    alert_rule_test:
      - alertname: MeridianZoneSilent
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: page, zone: east}
            exp_annotations:
              summary: Zone east is silent.
              runbook: docs/runbooks.md#meridianzonesilent
      - alertname: MeridianStorageNodeSilent
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: ticket, node: "2", zone: west, rack: r1}
            exp_annotations:
              summary: Storage node 2 in rack west/r1 is silent.
              runbook: docs/runbooks.md#meridianstoragenodesilent
      - alertname: MeridianZoneNeeded
        eval_time: 35m
        exp_alerts:
          - exp_labels: {severity: ticket, zone: west}
            exp_annotations:
              summary: The loss of zone west could stop timestamps or some ranges.
              runbook: docs/runbooks.md#meridianzoneneeded
  - name: an only zone raises no alert
    interval: 1m
    input_series:
      - {series: 'meridian_zone_needed{zone="west"}', values: 1x40}
    alert_rule_test:
      - {alertname: MeridianZoneNeeded, eval_time: 35m}
  - name: garbage collection is stuck only once it is over an hour overdue
    interval: 1m
    input_series:
      - {series: meridian_gc_overdue_seconds, values: 0+60x90}
    alert_rule_test:
      - {alertname: MeridianGCStuck, eval_time: 70m}
      - alertname: MeridianGCStuck
        eval_time: 80m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: Garbage collection is 1h 20m 0s overdue.
              runbook: docs/runbooks.md#meridiangcstuck
  - name: held deletions are not forgotten
    interval: 1m
    input_series:
      - {series: meridian_deletions_held, values: 1x30}
    alert_rule_test:
      - {alertname: MeridianDeletionsHeld, eval_time: 10m}
      - alertname: MeridianDeletionsHeld
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: Since a recovery, a restore or moving in, deletions wait for an operator.
              runbook: docs/runbooks.md#meridiandeletionsheld
  - name: keepers die, and the lead moves meanwhile
    interval: 1m
    input_series:
      - {series: 'meridian_keepers_away{instance="a"}', values: 0 1 2 2 stale}
      - {series: 'meridian_keepers_away{instance="b"}', values: _ _ _ _ 2x5}
      - {series: 'meridian_member_roll_overdue{instance="a"}', values: 0 0 0 1 0x5}
      - {series: 'meridian_member_roll_overdue{instance="b"}', values: 0 0 0 0 1x5}
    alert_rule_test:
      - {alertname: MeridianRollOverdue, eval_time: 2m}
      - alertname: MeridianRollOverdue
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: The roll is not renewed, so timestamps have stopped, or will if any member fails.
              runbook: docs/runbooks.md#meridianrolloverdue
      - alertname: MeridianKeeperAway
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: A keeper is silent, or does not store the roll.
              runbook: docs/runbooks.md#meridiankeeperaway
  - name: gateways wait, though no frontend holds their requests
    interval: 1m
    input_series:
      - {series: 'meridian_gateway_p99_wait_seconds_bucket{instance="a",le="0.256"}', values: 0+300x10}
      - {series: 'meridian_gateway_p99_wait_seconds_count{instance="a"}', values: 0+600x10}
      - {series: 'meridian_gateway_p99_wait_seconds_bucket{instance="b",le="0.256"}', values: 0+600x10}
      - {series: 'meridian_gateway_p99_wait_seconds_count{instance="b"}', values: 0+600x10}
    alert_rule_test:
      - alertname: MeridianGatewaysWait
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: 25% of gateways measure a p99 wait of over 256 ms.
              runbook: docs/runbooks.md#meridiangatewayswait
  - name: a frontend is slow only beyond what its distance explains
    interval: 1m
    input_series:
      - {series: 'meridian_frontend_wait_seconds_bucket{instance="far",le="0.0256"}', values: 0x10}
      - {series: 'meridian_frontend_wait_seconds_bucket{instance="far",le="0.0512"}', values: 0+600x10}
      - {series: 'meridian_frontend_wait_seconds_bucket{instance="far",le="+Inf"}', values: 0+600x10}
      - {series: 'meridian_frontend_usual_round_trip_seconds{instance="far"}', values: 0.03x10}
      - {series: 'meridian_frontend_wait_seconds_bucket{instance="near",le="0.0256"}', values: 0x10}
      - {series: 'meridian_frontend_wait_seconds_bucket{instance="near",le="0.0512"}', values: 0+600x10}
      - {series: 'meridian_frontend_wait_seconds_bucket{instance="near",le="+Inf"}', values: 0+600x10}
      - {series: 'meridian_frontend_usual_round_trip_seconds{instance="near"}', values: 0.002x10}
    alert_rule_test:
      - alertname: MeridianSlowTimestamps
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: page, instance: near}
            exp_annotations:
              summary: The frontend at near holds requests for 50.94ms at p99.
              runbook: docs/runbooks.md#meridianslowtimestamps
  - name: a short-lived certificate is no alert until its renewal is due
    interval: 1m
    input_series:
      - {series: 'meridian_certificate_expiry_timestamp_seconds{instance="a"}', values: 3600x60}
      - {series: 'meridian_certificate_renewal_due_timestamp_seconds{instance="a"}', values: 2700x60}
    alert_rule_test:
      - {alertname: MeridianCertificateExpiring, eval_time: 40m}
      - alertname: MeridianCertificateExpiring
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: The certificate of a expires in 10m 0s.
              runbook: docs/runbooks.md#meridiancertificateexpiring
