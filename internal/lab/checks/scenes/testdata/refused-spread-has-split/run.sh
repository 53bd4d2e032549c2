#!/usr/bin/env bash
# `range spread` says that nothing was changed, after it has split 300 ranges.
# CONTROL=1 begins with 16,400 ranges, so that the dry run refuses.
. "$(dirname "$0")/../lib.sh"
count() { meridian range list --limit 10000 --key "$1" --json | jq --arg last "$2" 'map(select(.start >= "k" and .start < $last)) | length'; }
ranges() { echo $(($(count k00000000 k00008000) + $(count k00008000 l))); }
n=16300; control && n=16400
plan 1; member m1; within 30 meridian init || broken init
for i in 1 2 3; do node s$i --layout $((i - 1))/3/3/$n --range-bytes 30000000 --filler-bytes 0; done
for i in 1 2 3; do within 90 meridian ready "${ip[s$i]}:20160" || broken "s$i is not ready"; done
whole() { (($(ranges) >= n - 1)) && healthy; }
within 90 whole || broken "the ranges have not reported"

before=$(ranges)
meridian range spread --start k00000000/ --end k00016400/ --parts 300 --keep 1h --no-wait; code=$?
after=$(ranges)
((code == 2 || code == 4)) && ((after != before)) && fault "the command exited with $code, and yet $before ranges have become $after"
fine "the command exited with $code, and $before ranges have become $after"
