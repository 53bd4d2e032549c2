#!/usr/bin/env bash
# With raw decimal keys, `range spread --parts 100` leaves 90 parts empty.
# CONTROL=1 gives the same bounds as transactional keys.
. "$(dirname "$0")/../lib.sh"
kind=raw:; control && kind=
cluster 1 3
timeout 100 meridian range spread --start ${kind}z000000 --end ${kind}z999999 --parts 100 --keep 1h
case $? in 0) ;; 2 | 4) fine "the spread is refused" ;; *) broken "the spread has failed" ;; esac
for ((i = 1234; i < 1000000; i += 5000)); do meridian range show --key "$(printf '%sz%06d' "$kind" $i)" --json | jq .id; done >ids
(($(wc -l <ids) == 200)) || broken "some keys have no range"
used=$(sort -u ids | wc -l)
((used >= 90)) && fine "200 evenly spaced keys lie in $used of the 100 parts"
fault "200 evenly spaced keys lie in only $used of the 100 parts"
