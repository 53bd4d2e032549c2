#!/usr/bin/env bash
# A running node's tables are deleted, but not its write-ahead log. WHAT='MANIFEST*' deletes its manifest instead.
# CONTROL=1 deletes nothing.
. "$(dirname "$0")/../lib.sh"
cluster 3 3
kv fill k 100 100000 || broken fill
stop s1; start s1 # A start turns its log into tables.
within 30 meridian ready "${ip[s1]}:20160" && within 30 healthy && kv put a 0 || broken restart
sleep 2
control || rm s1/current/${WHAT:-*.sst} || broken "nothing to delete"
sleep 20
alive s1 || fine "the node stopped"
meridian status | head -n 2
crash s2
kv put a confirmed || fine "no write was confirmed"
crash s3; stop s1; start s1; start s2
for try in 1 2 3; do [[ $(WAIT=8s kv get a 2>/dev/null) == confirmed ]] && fine "s1 had the write that it confirmed"; done
tail -n 3 s1.log | cut -c1-400
fault "20 s after its files were deleted, s1 confirmed a write that it cannot give back after a restart"
