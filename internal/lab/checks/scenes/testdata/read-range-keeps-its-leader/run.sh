#!/usr/bin/env bash
# A range that is only read cannot be rid of its leader, so maintenance hangs.
# CONTROL=1 also writes to each range about once a second, which keeps it awake, so that Raft makes the transfer.
# SYNC_MS=0 leaves the disks as they are: tries then succeed now and then, as they do on crowded cores.
# SCENE=maintenance or SCENE=cut plays one part. Release 0.2.0 has no such bug.
. "$(dirname "$0")/../lib.sh"
keys=() faults=
show() { meridian range show --key "$1" --json | jq -r "$2"; }
leaders() { local k; for k in "${keys[@]}"; do show "$k" '"  range \(.id): led by node \(.leader) in term \(.term)"'; done; }
whole() { [[ $(show a '.replicas | length') == 3 ]] && healthy; }
lead() { [[ $(show "$1" .leader) == "$node" ]] || meridian range transfer --key "$1" --to "$node"; }
begin() { # has s1 lead the ranges, and starts the reads
	local k; meridian pause >/dev/null
	for k in "${keys[@]}"; do within 20 lead "$k" || broken "s1 does not lead $k"; done
	: >reader.log; start reader prog "${keys[@]}"; sleep 6
	tail -1 reader.log | grep -qE '^([1-9][0-9]* ){5}$' || broken "the reads fail: $(tail -1 reader.log)"
}

cluster 3 0
slow=(strace -f --seccomp-bpf -qq -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_exit=$((${SYNC_MS:=20} * 1000)))
((SYNC_MS > 0)) || slow=()
for i in 1 2 3; do
	host s$i; start s$i "${slow[@]}" meridian-store --data s$i --listen "${ip[s$i]}:20160" --insecure --labels rack=r$i
	within 60 meridian ready "${ip[s$i]}:20160" || broken "s$i is not ready"
done
within 90 whole || broken "never HEALTHY"
node=$(show a ".homes | to_entries[] | select(.value.addr == \"${ip[s1]}:20160\") | .key")
meridian pause >/dev/null
for k in k{00..14}; do meridian range split --key "$k" >/dev/null || broken split; done
for k in k{00..14}; do
	if [[ $(show "$k" '.replicas[.id % 3].node') == "$node" ]] && ((${#keys[@]} < 4)); then keys+=("$k"); else other=$k; fi
done
keys+=("$other"); ((${#keys[@]} == 5)) && kv put $(printf '%s value ' "${keys[@]}") || broken split
if control; then while :; do kv put $(printf '%sx value ' "${keys[@]}"); sleep .5; done >/dev/null 2>&1 & fi

if [[ ${SCENE:-} != cut ]]; then
	begin; meridian resume >/dev/null
	timeout 40 meridian maintenance start "$node" 2>&1 | tail -2; rc=${PIPESTATUS[0]}
	leaders
	((rc == 0 || rc == 124)) || broken "maintenance was refused"
	((rc == 0)) || faults+="maintenance of a healthy node had not begun after 40 s. "
	crash reader; meridian maintenance end "$node" >/dev/null
fi
if [[ ${SCENE:-} != maintenance ]]; then
	begin; sever s1 m1 m2 m3; sleep "${CUT:-60}"
	answered=$(tail -10 reader.log | awk '{for (i = 1; i <= 5; i++) n[i] += $i} END {print n[1], n[2], n[3], n[4], n[5]}')
	echo "reads answered in the last 10 s of the cut, of 1,000 in each range: $answered"
	[[ $answered == *[1-9]* ]] || broken "no range is served"
	[[ " $answered " != *" 0 "* ]] || faults+="A range serves nothing ${CUT:-60} s after its leader was cut off from the coordinator."
fi
[[ -z $faults ]] || fault "$faults"
fine "the ranges that are read were handed over"
