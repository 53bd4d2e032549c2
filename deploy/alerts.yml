# Prometheus alert rules for Meridian. Each has a runbook under its own name in docs/runbooks.md.
#
# Scrape members as the job meridian-member, relays as meridian-relay, storage nodes as
# meridian-store, and keepers as meridian-keeper. Only the leader exports the metrics of ranges,
# storage nodes and links. The rules aggregate those over instances, so that a change of leader does
# not restart an alert.
groups:
  - name: meridian
    rules:
      - alert: MeridianNoLeader
        expr: absent(meridian_member_leads == 1)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "No member that Prometheus scrapes is the leader, so timestamps and routes are probably refused."
          runbook: docs/runbooks.md#meridiannoleader
      - alert: MeridianRollOverdue
        expr: max(meridian_member_roll_overdue) == 1
        # After a power cut, the keepers may take 40 s to vouch for the members' log.
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The roll is not renewed, so timestamps have stopped, or will if any member fails."
          runbook: docs/runbooks.md#meridianrolloverdue
      - alert: MeridianMemberAwaited
        expr: max by (peer) (meridian_member_waits_for) == 1 and on () absent(meridian_member_leads == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Restarted members wait for member {{ $labels.peer }}, and serve nothing until it returns or an operator acts."
          runbook: docs/runbooks.md#meridianmemberawaited
      - alert: MeridianMemberOut
        expr: up{job="meridian-member"} == 0 or meridian_member_disk_verified == 0 or meridian_member_disk_failing == 1 or meridian_member_learner == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Member {{ $labels.instance }} does not answer, has no vote, or its writes fail or are slow."
          runbook: docs/runbooks.md#meridianmemberout
      - alert: MeridianMemberUnheard
        # A member that is cut off never hears that it has lost its vote, so only the leader can tell.
        expr: min by (peer) (meridian_peer_up and on (instance) meridian_member_leads == 1) == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The leader does not hear member {{ $labels.peer }}."
          runbook: docs/runbooks.md#meridianmemberunheard
      - alert: MeridianFrequentElections
        expr: max(changes(meridian_member_term[15m])) > 5
        for: 0s
        labels: {severity: ticket}
        annotations:
          summary: "The Raft term changed {{ $value }} times in 15 minutes."
          runbook: docs/runbooks.md#meridianfrequentelections
      - alert: MeridianSlowTimestamps
        # Every wait includes a round trip to a majority, and the buckets may show it as twice as long.
        expr: >
          histogram_quantile(0.99, sum by (instance, le) (rate(meridian_frontend_wait_seconds_bucket[2m]))) > 0.025
          unless
          histogram_quantile(0.99, sum by (instance, le) (rate(meridian_frontend_wait_seconds_bucket[2m])))
          <= 0.025 + 2 * max by (instance) (meridian_frontend_usual_round_trip_seconds)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The frontend at {{ $labels.instance }} holds requests for {{ $value | humanizeDuration }} at p99."
          runbook: docs/runbooks.md#meridianslowtimestamps
      - alert: MeridianGatewaysWait
        # Each report of a gateway counts once, so this is a share of gateways, and not of requests.
        expr: >
          1 - sum(rate(meridian_gateway_p99_wait_seconds_bucket{le="0.256"}[2m]))
          / sum(rate(meridian_gateway_p99_wait_seconds_count[2m])) > 0.05
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of gateways measure a p99 wait of over 256 ms."
          runbook: docs/runbooks.md#meridiangatewayswait
      - alert: MeridianRequestsRefused
        expr: rate(meridian_frontend_refused_total[2m]) > 0.01 * rate(meridian_frontend_answers_total[2m])
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The frontend at {{ $labels.instance }} refuses more than 1% of requests."
          runbook: docs/runbooks.md#meridianrequestsrefused
      - alert: MeridianRelayLost
        expr: max by (frontend) (meridian_frontend_reporting{role="relay"}) == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The leader gets no more reports from relay {{ $labels.frontend }}."
          runbook: docs/runbooks.md#meridianrelaylost
      - alert: MeridianLinkDegraded
        # It fires if the part was degraded in more than half of the last 5 minutes' scrapes. Unlike
        # a test of the latest value, that spans a change of leader, and catches a link that flaps.
        expr: sum by (kind, member, frontend) (sum_over_time(meridian_degraded[5m])) > 0.5 * scalar(max(count_over_time(meridian_member_term[5m])))
        for: 3m
        labels: {severity: ticket}
        annotations:
          summary: "Quorum checks show a slow, lossy or silent {{ $labels.kind }}{{ with $labels.frontend }}, frontend {{ . }}{{ end }}{{ with $labels.member }}, member {{ . }}{{ end }}."
          runbook: docs/runbooks.md#meridianlinkdegraded
      - alert: MeridianClockSkew
        expr: abs(meridian_peer_clock_skew_seconds) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The clocks of {{ $labels.instance }} and {{ $labels.peer }} are {{ $value | humanizeDuration }} apart."
          runbook: docs/runbooks.md#meridianclockskew
      - alert: MeridianRangesWithoutMajority
        expr: max(meridian_ranges_by_availability{state="unavailable"}) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} ranges cannot be read or written."
          runbook: docs/runbooks.md#meridianrangeswithoutmajority
      - alert: MeridianRangesUnknown
        expr: max(meridian_ranges_by_availability{state="unknown"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "There is no evidence of whether {{ $value }} ranges are served."
          runbook: docs/runbooks.md#meridianrangesunknown
      - alert: MeridianStorageNodeAwaited
        expr: max by (node) (meridian_node_awaited_by) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} storage nodes wait for node {{ $labels.node }} after a reboot, restore or recovery."
          runbook: docs/runbooks.md#meridianstoragenodeawaited
      - alert: MeridianRepairStalled
        # A replica on a node in maintenance is not meant to be replaced.
        expr: max(meridian_ranges_troubled{trouble="degraded"}) - (max(meridian_ranges_waiting{cause="maintenance"}) or vector(0)) > 0 and max(meridian_copies) == 0
        # This is longer than the planner waits, by default, for a dead node or rack to return.
        for: 45m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} ranges are short of a replica, and nothing is being copied."
          runbook: docs/runbooks.md#meridianrepairstalled
      - alert: MeridianMovesWaiting
        # These are the waits that neither end by themselves nor have an alert of their own.
        expr: max by (cause) (meridian_ranges_waiting{cause=~"paused|no-target"}) > 0
        for: 45m
        labels: {severity: ticket}
        annotations:
          summary: "The moves of {{ $value }} ranges cannot begin: {{ $labels.cause }}."
          runbook: docs/runbooks.md#meridianmoveswaiting
      - alert: MeridianZoneSilent
        # It does not fire while all of the zone's silent nodes are in maintenance.
        expr: max by (zone) (meridian_zone_silent) == 1 unless on (zone) min by (zone) (meridian_node_in_maintenance and meridian_node_silent == 1) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Zone {{ $labels.zone }} is silent."
          runbook: docs/runbooks.md#meridianzonesilent
      - alert: MeridianZoneNeeded
        # A cluster in a single zone needs it, as its operator knows.
        expr: max by (zone) (meridian_zone_needed) == 1 and on () count(max by (zone) (meridian_zone_needed)) > 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The loss of zone {{ $labels.zone }} could stop timestamps or some ranges."
          runbook: docs/runbooks.md#meridianzoneneeded
      - alert: MeridianStorageNodeSilent
        expr: max by (node, zone, rack) (meridian_node_silent) == 1 unless on (zone) meridian_zone_silent == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Storage node {{ $labels.node }} in rack {{ with $labels.zone }}{{ . }}/{{ end }}{{ $labels.rack }} is silent."
          runbook: docs/runbooks.md#meridianstoragenodesilent
      - alert: MeridianKeeperAway
        expr: max(meridian_keepers_away) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A keeper is silent, or does not store the roll."
          runbook: docs/runbooks.md#meridiankeeperaway
      - alert: MeridianStorageNodeFlapping
        expr: max by (node) (max_over_time(meridian_node_flapping[2m])) == 1
        # This is longer than two outages count against a node.
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Storage node {{ $labels.node }} keeps falling silent or crashing.
          runbook: docs/runbooks.md#meridianstoragenodeflapping
      - alert: MeridianDiskFilling
        expr: max by (node) (meridian_node_used_bytes / meridian_node_capacity_bytes) > 0.8
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Storage node {{ $labels.node }} is {{ $value | humanizePercentage }} full."
          runbook: docs/runbooks.md#meridiandiskfilling
      - alert: MeridianGCStuck
        expr: max(meridian_gc_overdue_seconds) > 3600
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Garbage collection is {{ $value | humanizeDuration }} overdue."
          runbook: docs/runbooks.md#meridiangcstuck
      - alert: MeridianDeletionsHeld
        expr: max(meridian_deletions_held) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Since a recovery, a restore or moving in, deletions wait for an operator.
          runbook: docs/runbooks.md#meridiandeletionsheld
      - alert: MeridianCertificateExpiring
        expr: >-
          meridian_certificate_expiry_timestamp_seconds - time()
          and meridian_certificate_renewal_due_timestamp_seconds < time()
        for: 0s
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          runbook: docs/runbooks.md#meridiancertificateexpiring
