#!/usr/bin/env bash
# After a node's restart, scattered ranges are neither dealt again nor balanced.
# CONTROL=1 leaves the scatter out, so that balancing alone evens the ranges.
. "$(dirname "$0")/../lib.sh"
ranges() { meridian range list --limit 1000 --json | jq -c '.ranges? // .'; }
leads() { ranges | jq -c --argjson n "$nodes" '. as $r | $n | map(. as $id | $r | map(select(.leader == $id)) | length)'; }
even() { leads | jq -e 'min >= 15'; }

cluster 3 3
nodes=$(meridian node list --json | jq -c 'map(.id)')
for ((i = 1; i < 60; i++)); do within 20 meridian range split --key "$(printf 'order/%02d' $i)" || broken "no split"; done
was=$(leader); term=$(meridian status --json | jq -c '[.members[].term] | max')
control || prog "${ip[$was]}:2379" $(ranges | jq '.[].id') || broken "no scatter"
within 60 even || broken "the leaders are not even at first: $(leads)"
echo "leaders before the restart: $(leads)"

id=$(meridian node list --json | jq --arg a "${ip[s3]}:20160" 'map(select(.addr == $a))[0].id')
timeout 60 meridian maintenance start "$id" --for 10m || broken "no maintenance"
stop s3; start s3; within 60 meridian ready "${ip[s3]}:20160" || broken "s3 is not back"
meridian maintenance end "$id" || broken "maintenance does not end"

within 50 even && fine "the leaders are even again: $(leads)"
echo "leaders 50 s after the restart: $(leads)"
control || prog "${ip[$(leader)]}:2379" $(ranges | jq '.[].id') || broken "no second scatter"
sleep 10; echo "leaders 10 s after a second scatter: $(leads)"
[[ $(meridian status --json | jq -c '[.members[].term] | max') == "$term" ]] || broken "the members' leader has changed"
healthy || broken "the cluster is not HEALTHY"
fault "the scattered ranges were not kept even"
