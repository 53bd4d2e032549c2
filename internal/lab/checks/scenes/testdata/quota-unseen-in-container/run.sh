#!/usr/bin/env bash
# A busy member is throttled by a CPU quota on the control group above its own, as in a pod or a slice of systemd.
# CONTROL=1 puts the same quota on the member's own group.
. "$(dirname "$0")/../lib.sh"
. "$HERE/../cgroups.sh"

cluster 1 0
confine m1
limited=$(control && echo m1 || echo .)
quota "$limited" 5000 100000
start gw meridian-lab bench timestamps --gateways 20 --rate 5000 --duration 5m
throttled() { (($(awk '$1 == "nr_throttled" { print $2 }' "$top/$limited/cpu.stat") >= 50)); }
within 60 throttled || broken "the quota does not run out"

tells() { meridian status | grep 'CPU quota of'; }
within 10 tells && fine "$(tells)"
meridian status | grep -E '^(HEALTHY|DEGRADED)' || broken "status does not answer"
fault "the quota has stopped the member over 50 times, and status does not say so"
