#!/usr/bin/env bash
# With `nodekit`, a cut of 6 s stops all collection for good.
# CONTROL=1 leaves the cuts out.
. "$(dirname "$0")/../lib.sh"
tool example-engine ./examples/engine

ranges() { meridian range list --json | jq -e "$1"; }
cleared() { meridian gc | awk '$1 == "Cleared" { print $2 }'; }
moves() { local was; was=$(cleared); within "$1" eval '[[ $(cleared) =~ ^[0-9]+$ && $(cleared) != "$was" ]]'; }
allLead() { # The planner does the same by itself.
	local id; id=$(ranges '([.[0].replicas[].node] - [.[].leader])[0]') || return 0
	meridian range transfer "$(ranges 'group_by(.leader) | max_by(length)[0].id')" --to "$id"; false
}

cluster 3 0
meridian settings set merge_bytes=0 >/dev/null || broken settings
for s in s1 s2 s3; do host $s; start $s example-engine -data $s -listen "${ip[$s]}:20160" -labels rack=$s; done
within 60 ranges '.[0].replicas | length == 3' && within 30 healthy || broken "never HEALTHY"
for key in d h m r v; do meridian range split --key $key >/dev/null || broken split; done
meridian gc set --lifetime 10s --yes >/dev/null && moves 60 || broken "nothing is collected"

# A search begins every 10 s, so about one cut in three meets one.
for s in s1 s2 s3 s1 s2 s3 s1 s2 s3; do
	control || sever $s $(printf '%s\n' s1 s2 s3 | grep -v $s)
	sleep 5.5
	heal
	sleep 1.5
done
within 40 eval 'meridian status | grep -q "^Ranges *6 served"' && within 30 allLead || broken "the cluster is not well again"
moves 20 # The last search may have ended while other nodes led.
moves 40 && fine "collection goes on"
meridian gc; meridian status | grep -E '^(HEALTHY|DEGRADED|Ranges|!)' | cut -c1-250
signal QUIT s1 s2 s3; sleep 1; grep -h -B4 -A4 'OldLock(' s?.log | grep -v '^\s' | cut -c1-90 | head -n 5
fault "a minute after the last cut has healed, no safe point is cleared any more"
