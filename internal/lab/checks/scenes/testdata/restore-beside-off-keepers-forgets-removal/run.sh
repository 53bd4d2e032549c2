#!/usr/bin/env bash
# A dead node is removed after the backup, and every keeper stores that. A power cut takes all machines, and the members' disks.
# The backup is restored while the storage nodes are still off. CONTROL=1 starts them before the restore.
. "$(dirname "$0")/../lib.sh"
cluster 3 4
nodes="s1 s2 s3 s4"
id=$(meridian node list --json | jq -e --arg a "${ip[s4]}:20160" '.[] | select(.addr == $a) | .id') || broken "no ID"
meridian backup saved >/dev/null || broken backup
crash s4; sleep 13
within 30 meridian node remove "$id" --yes || broken remove
sleep 6

poweroff m1 m2 m3 s1 s2 s3 && rm -r m1 m2 m3
start_nodes() { local s; for s in $nodes; do start $s; done; sleep 4; }
! control || start_nodes
restore() { meridian restore saved --name m1 --data m1 --yes "$@" >plan 2>&1; }
restore; restore $(grep -o -- '--switched-off [m0-9,]*' plan) || broken "restore: $(cat plan)"
control || start_nodes
start m1; start m2; start m3
within 90 meridian timestamp || broken "no service after the restore"
sleep 15; meridian node list
case $(meridian node show "$id" --json | jq -r .state) in
lost | removed) fine "the node stays removed" ;;
"" | null) broken "no state" ;;
esac
fault "node $id was given up for good, and is back, although keepers that knew of it run again"
