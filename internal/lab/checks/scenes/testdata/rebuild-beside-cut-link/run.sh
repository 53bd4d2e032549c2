#!/usr/bin/env bash
# Two disks of a range are lost, while one link is cut: that between the leading member and a storage node that has no part in the range.
# CONTROL=1 cuts that node from a follower instead.
. "$(dirname "$0")/../lib.sh"
cluster 3 3
kv put k 1 && meridian pause >/dev/null || broken put
ids=$(meridian node list --json | jq --arg a "${ip[s3]}:20160" '.[] | select(.addr != $a) | .id')
for s in s4 s5; do node $s --labels rack=$s; within 60 meridian ready "${ip[$s]}:20160" || broken $s; done
sleep 8
m=$(leader); ! control || m=$(printf '%s\n' m1 m2 m3 | grep -vx "$m" | head -n 1)
sever "$m" s5
sleep 20 # s5 finds its way to the leader through another member.
meridian ready "${ip[s5]}:20160" || broken "s5 does not serve"
poweroff s1 s2 && rm -r s1 s2
sleep 13
rebuild() { meridian range recover $ids --yes >out 2>&1; }
within 60 rebuild && [[ $(kv get k) == 1 ]] && fine "the keys are rebuilt"
cat out; meridian status | sed '/^MEMBER/,$d'; meridian node list
meridian member handover && within 30 rebuild && [[ $(kv get k) == 1 ]] || broken "a handover does not help either"
fault "one cut link kept range recover from rebuilding the keys, until the lead was handed over by hand"
