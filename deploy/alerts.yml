# Scrape members as the job meridian-member, relays as meridian-relay, and storage nodes as meridian-store.
# Each alert has a runbook under its own name in docs/runbooks.md.
groups:
  - name: meridian
    rules:
      - alert: MeridianNoLeader
        expr: absent(meridian_member_leads == 1)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "No member leads, so timestamps and routes are refused."
          runbook: docs/runbooks.md#meridiannoleader
      - alert: MeridianMemberOut
        expr: up{job="meridian-member"} == 0 or meridian_member_current == 0 or meridian_member_sick == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Member {{ $labels.instance }} is down, catching up, or has a sick disk."
          runbook: docs/runbooks.md#meridianmemberout
      - alert: MeridianFrequentElections
        expr: max(changes(meridian_member_term[15m])) > 5
        for: 0s
        labels: {severity: ticket}
        annotations:
          summary: "The term changed {{ $value }} times in 15 minutes."
          runbook: docs/runbooks.md#meridianfrequentelections
      - alert: MeridianSlowTimestamps
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(meridian_door_wait_seconds_bucket[2m]))) > 0.025
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The door at {{ $labels.instance }} holds requests for {{ $value | humanizeDuration }} at p99."
          runbook: docs/runbooks.md#meridianslowtimestamps
      - alert: MeridianRequestsRefused
        expr: rate(meridian_door_refused_total[2m]) > 0.01 * rate(meridian_door_answers_total[2m])
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The door at {{ $labels.instance }} refuses more than 1% of requests."
          runbook: docs/runbooks.md#meridianrequestsrefused
      - alert: MeridianClockSkew
        expr: abs(meridian_peer_clock_skew_seconds) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The clocks of {{ $labels.instance }} and {{ $labels.peer }} are {{ $value | humanizeDuration }} apart."
          runbook: docs/runbooks.md#meridianclockskew
      - alert: MeridianRangesWithoutMajority
        expr: max(meridian_ranges_troubled{trouble="no_majority"}) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} ranges cannot be read or written."
          runbook: docs/runbooks.md#meridianrangeswithoutmajority
      - alert: MeridianRepairStalled
        expr: max(meridian_ranges_troubled{trouble="degraded"}) > 0 and max(meridian_copies) == 0
        for: 45m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} ranges are short of a replica, and nothing is being copied."
          runbook: docs/runbooks.md#meridianrepairstalled
      - alert: MeridianStorageNodeSilent
        expr: max by (node, rack) (meridian_node_silent) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Storage node {{ $labels.node }} in rack {{ $labels.rack }} is silent."
          runbook: docs/runbooks.md#meridianstoragenodesilent
      - alert: MeridianDiskFilling
        expr: max by (node) (meridian_node_used_bytes / meridian_node_capacity_bytes) > 0.8
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Storage node {{ $labels.node }} is {{ $value | humanizePercentage }} full."
          runbook: docs/runbooks.md#meridiandiskfilling
      - alert: MeridianCertificateExpiring
        expr: meridian_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 0s
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          runbook: docs/runbooks.md#meridiancertificateexpiring
