#!/usr/bin/env bash
# While DNS is down, a failover stops timestamps 27 s later.
# CONTROL=1 leaves the name server running. KEEPERS=1 runs `meridian keeper`s in place of the storage nodes, with the
# same result.
. "$(dirname "$0")/../lib.sh"
. "$HERE/../names.sh"

for h in m1 m2 m3 s1 s2 s3; do host $h; done
serve_names
plan 3 # The script's own commands use IP addresses.
names=m1.db:2379,m2.db:2379,m3.db:2379
for m in m1 m2 m3; do
	start $m meridian serve --name $m --data $m --listen 0.0.0.0:2379 --peers m1=m1.db:2379,m2=m2.db:2379,m3=m3.db:2379 --insecure
done
within 30 meridian init && within 30 meridian timestamp || broken init
program=meridian-store; [[ -z ${KEEPERS:-} ]] || program="meridian keeper"
for s in s1 s2 s3; do
	start $s $program --data $s --listen 0.0.0.0:20160 --advertise $s.db:20160 --addr $names --labels rack=$s --insecure
done
for s in s1 s2 s3; do within 60 meridian ready "${ip[$s]}:20160" || broken "$s is not ready"; done
within 90 healthy || broken "never HEALTHY"
sleep 10
old=$(leader)

MERIDIAN_ADDR=$names start gateway prog 65
sleep 3
control || crash dns
sleep 2
crash "$old"
wait "${pid[gateway]}"
read -r count longest <gateway.log
[[ $count =~ ^[0-9]+$ ]] || broken "the gateway has failed: $(cat gateway.log)"
for h in "${!ip[@]}"; do echo "${ip[$h]} $h.db"; done >hosts
unshare --mount sh -c 'mount --bind hosts /etc/hosts && meridian status' 2>&1 | grep -v 'to do' | head -12
((longest < 5000)) || fault "two members and three nodes run and reach each other, but a timestamp was awaited for $longest ms, until the end"
fine "$count timestamps, and the longest wait was $longest ms"
