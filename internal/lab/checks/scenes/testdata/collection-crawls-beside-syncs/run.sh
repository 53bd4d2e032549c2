#!/usr/bin/env bash
# With syncs of 20 ms, a search for locks takes minutes.
# CONTROL=1 leaves the writes out. Crowded cores slow the search too.
. "$(dirname "$0")/../lib.sh"
cluster 3 0
for i in 1 2 3; do
	host s$i
	start s$i strace -f --seccomp-bpf -qq -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_exit=20000 \
		meridian-store --data s$i --listen "${ip[s$i]}:20160" --insecure --layout $((i - 1))/3/3/3000
done
meridian gc set --lifetime 1m -y >/dev/null || broken "gc set"
within 120 healthy && within 30 kv put k00000001 first || broken "never HEALTHY"
shows() { meridian gc | grep -qE "^$1 +[0-9]"; }
within 150 shows "Safe point" || broken "the safe point never moved"
began=$SECONDS
control || while :; do kv put "k0000$((RANDOM % 2000 + 1000))x" value; sleep .1; done >/dev/null 2>&1 &
until shows Cleared; do
	((SECONDS - began < ${PATIENCE:-75})) || { meridian gc; fault "the first search for locks had not ended after $((SECONDS - began)) s"; }
	sleep 2
done
((SECONDS - began < 75)) || fault "the first search for locks took $((SECONDS - began)) s"
fine "the first search for locks took $((SECONDS - began)) s"
