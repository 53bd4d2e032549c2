#!/usr/bin/env bash
# `bench timestamps --restart-at` repeats waiting lookups for ever.
# CONTROL=1 leaves the restart out.
. "$(dirname "$0")/../lib.sh"

cluster 3 3
restart=(--restart-at 5s); control && restart=()
at=$(($(date +%s) + 8))
start gw meridian-lab bench timestamps --gateways 10 --rate 500 --ranges 1 --route-rate 50 --start-at $at --duration 25s "${restart[@]}"
sleep $((at + 2 - $(date +%s))); signal STOP m1 m2 m3; sleep 6; signal CONT m1 m2 m3
wait "${pid[gw]}" || broken "$(tail -n 1 gw.log)"
last=$(grep '^  24s' gw.log); echo "$last"
[[ $last && $last != *' 0/s'* ]] || broken "timestamps did not return"
[[ $last == *' 0 errors'* ]] && fine "the errors have ended"
fault "errors are still counted 15 s after the members returned"
