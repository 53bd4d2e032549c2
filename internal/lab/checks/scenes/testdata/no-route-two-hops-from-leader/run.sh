#!/usr/bin/env bash
# Without TLS, a gateway two hops from the leader gets timestamps, and no routes.
# CONTROL=1 leaves out the cut between the follower and the leader.
. "$(dirname "$0")/../lib.sh"
tool fleet "$HERE/../fleet"

for d in m1 m2 m3 s1 s2 s3; do mkdir $d && mount -t tmpfs -o size=1g tmpfs $d || broken tmpfs; done # No slow disk is involved.
cluster 3 3
relay r1; within 30 meridian ready "${ip[r1]}:2390" || broken "r1 is not ready"
start gw fleet -gateways 1 -rate 2 -routes 2
sum() { tail -n "$2" gw.log | awk -v name="$1" '{ for (i = 2; i < NF; i += 2) if ($i == name) n += $(i + 1) } END { print n + 0 }'; }
has_routes() { (($(sum found 3) > 3)); }
within 30 has_routes || broken "no routes before the cuts"
sleep 3
lead=$(leader); [[ $lead == m? ]] || broken "no leader"
read -r near third < <(printf '%s\n' m1 m2 m3 | grep -vx "$lead" | xargs)
sever gw m1 m2 m3
sever r1 "$lead" "$third"
control || sever "$near" "$lead"
sleep 35
! grep WRONG gw.log || fault "a wrong answer"
echo "from 15 to 35 s after the cuts: $(sum served 20) of $(sum asked 20) timestamps, and $(sum found 20) of $(sum lookups 20) routes"
(($(sum served 20) > 30)) || broken "timestamps do not flow"
[[ $(leader) == "$lead" ]] || broken "leadership has moved, which leaves a shorter way"
(($(sum found 20) > 30)) || fault "the gateway gets timestamps, but no routes"
fine "the gateway gets timestamps and routes"
