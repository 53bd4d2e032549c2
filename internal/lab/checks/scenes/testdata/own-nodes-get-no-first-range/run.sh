#!/usr/bin/env bash
# After an unattended recovery, a cluster's first `nodekit` nodes never get a range.
# CONTROL=1 leaves the loss of power out.
. "$(dirname "$0")/../lib.sh"
tool example-engine ./examples/engine

keeper() { host "$1"; start "$1" meridian keeper --data "$1" --listen "${ip[$1]}:2389" --insecure --labels "rack=$1"; }
served() { meridian range list --json | jq -e 'length == 1' && meridian status | grep -q "all keys are served"; }

cluster 3 0
for k in k1 k2 k3; do keeper $k; within 30 meridian ready "${ip[$k]}:2389" || broken "$k is not ready"; done
within 60 healthy || broken "never HEALTHY"
sleep 6
if ! control; then
	poweroff m2 m3; start m2
	within 90 meridian timestamp --timeout 2s || broken "the members have not recovered by themselves"
	start m3
fi
within 60 healthy || broken "not HEALTHY again"

meridian settings set merge_bytes=0 >/dev/null || broken settings
for s in s1 s2 s3; do host $s; start $s example-engine -data $s -listen "${ip[$s]}:20160" -labels rack=$s; done
within 30 eval 'meridian status | grep -q "^Storage  *3 nodes"' || broken "the nodes have not joined"
within 30 served && fine "the first range is served"
meridian status | grep -E '^(UNKNOWN|HEALTHY|DEGRADED|Data|!)' | cut -c1-220
timeout 80 meridian range recover --accept-total-loss --yes 2>&1 | tail -n 1 | cut -c1-220
within 15 served && fine "the first range is served, after the command that status gives"
fault "the cluster never gets a first range, and the command that should give it one is refused"
