#!/usr/bin/env bash
# After 14,000 single changes, a cold start gives no route until all are loaded.
# CONTROL=1 makes the same changes at the same rate, but 200 at a time.
. "$(dirname "$0")/../lib.sh"
RANGES=${RANGES:-1000000}
plan 1; member m1; within 30 meridian init --timestamps-above 1 && meridian pause >/dev/null || broken init
at=${ip[m1]}:2379
size() { echo "$(($(stat -c %s m1/routes) >> 20)) MiB"; }
coldstart() { # sets waited and took, in ms
	crash m1; : >m1.log; start m1
	waited=$(timeout 90 prog $at first) && within 90 grep -q 'loaded the saved routes' m1.log || broken "no route after a restart"
	took=$(sed -n 's/.*loaded the saved routes" took=//p' m1.log | awk '{ printf "%d", /ms/ ? $0 : 1000 * $0 }')
	echo "a file of $(size) was loaded in $took ms, and a lookup waited for $waited ms"
}

for ((i = 0; i < 32; i++)); do stop m1; start m1; within 30 meridian timestamp || broken restart; sleep .2; done
timeout 150 prog $at report $RANGES || broken "the ranges were not reported"
sleep 6; within 60 test ! -e m1/routes.new || broken "the file is not rewritten"
coldstart
((waited < took / 2)) || broken "the member does not answer from a new file either"

atonce=1; control && atonce=200
timeout 150 prog $at elect $RANGES 14000 $atonce || broken "the elections were not reported"
sleep 6; within 60 test ! -e m1/routes.new || broken "the file is not rewritten"
coldstart
((waited < took / 2)) && fine "the member answered from its file"
fault "after 14,000 changes, a cold start gave no route until the whole file was loaded"
