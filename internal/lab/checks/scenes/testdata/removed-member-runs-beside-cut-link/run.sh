#!/usr/bin/env bash
# A follower whose link to the leader is cut is replaced. It still reaches the other members.
# CONTROL=1 cuts no link.
. "$(dirname "$0")/../lib.sh"
cluster 3 0; host m4; sleep 3
l=$(leader); set -- $(printf '%s\n' m1 m2 m3 | grep -vx "$l")
control || sever "$l" "$1"
sleep 3
timeout 60 meridian member replace "$1" "m4=${ip[m4]}:2379" --yes >out 2>&1 & replacing=$!
within 20 grep -q -- '--peers m' out || broken "$(cat out)"
PEERS=$(grep -o -- '--peers m[^ ]*' out | head -n 1 | cut -d' ' -f2); member m4
wait $replacing || broken "$(cat out)"
tail -n 1 out
gone() { ! alive "$1"; }
within 30 gone "$1" && fine "the removed member has stopped"
tail -n 3 "$1.log"; meridian status --addr "${ip[$1]}:2379" | head -n 14
meridian timestamp --addr "${ip[$1]}:2379" --timeout 2s
heal; within 15 gone "$1" && echo "it stopped once the link was back"
fault "the removed member still ran after 30 s"
