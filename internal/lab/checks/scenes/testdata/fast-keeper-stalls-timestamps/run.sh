#!/usr/bin/env bash
# One machine, with a member and a storage node, is dead. Another node's wall clock is a minute fast. A member pauses for 3 s.
# CONTROL=1 leaves that clock right.
. "$(dirname "$0")/../lib.sh"
cluster 3 3
control || python3 "$HERE/skew.py" "${pid[s2]}" 60 || broken "no clock was set"
poweroff m1 s1; sleep 3
within 10 meridian timestamp || broken "two members do not serve"
signal STOP m2; sleep 3; signal CONT m2
began=$SECONDS; sleep 1
within 90 meridian timestamp --timeout 1s
waited=$((SECONDS - began))
((waited > 10)) || fine "timestamps flow $waited s after the pause"
fault "no timestamp for $waited s after a pause of 3 s, although both members' clocks are right"
