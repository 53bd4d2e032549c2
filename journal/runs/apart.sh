#!/bin/bash
# apart.sh LAB RANGES FLAGS...: design (b) at its best, on 32 cores. One group serves the target's
# timestamps. A second, in processes of their own, has the storage nodes and the lookups. It runs
# wherever the first group's other threads may, and nothing passes between the two.
lab=$1 ranges=$2; shift 2
dir=$(mktemp -d)
members() { pgrep -P "$1" -f " serve "; }
taskset -c 0-9,28-31 "$lab" bench all --server-cores 10 --gateways 200 --rate 10000 --skew 0 \
	--route-rate 10000 --ranges "$ranges" --stores 500 --duration 600s >"$dir/out" 2>&1 &
placement=$!
until grep -q "^connecting" "$dir/out"; do kill -0 $placement || exit 1; sleep 0.2; done
taskset -c 0-27 "$lab" bench all --server-cores 10 --gateways 10000 --rate 2e6 --ranges 0 "$@" &
timestamps=$!
while kill -0 $timestamps 2>/dev/null; do
	spare=$(taskset -cp "$(members $timestamps | head -1)" 2>/dev/null | sed 's/.*: //')
	if [[ $spare && $spare != "$last" ]]; then
		for member in $(members $placement); do taskset -acp "$spare" "$member" >/dev/null; done
	fi
	last=$spare
	sleep 0.25
done
kill $placement
wait
rm -r "$dir"
