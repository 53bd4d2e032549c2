#!/usr/bin/env bash
# Restarts every pod whose StatefulSet has changed: members, then relays, then storage nodes, one at a time.
#
# Kubernetes' own rollout would stop a pod beside a dead one. This waits until Meridian says that it can
# spare the pod. It can be interrupted, and run again.
set -euo pipefail

kube() { kubectl --namespace meridian "$@"; }

# A pod's name is its StatefulSet's, and then -0.
is_current() {
	local set=$1 generation
	generation=$(kube get statefulset "$set" -o 'jsonpath={.metadata.generation}') || exit
	kube wait "statefulset/$set" --for "jsonpath={.status.observedGeneration}=$generation" >/dev/null || exit
	[[ $(kube get statefulset "$set" -o 'jsonpath={.status.updateRevision}') == \
		"$(kube get pod "$set-0" -o 'jsonpath={.metadata.labels.controller-revision-hash}')" ]]
}

can_spare() {
	local condition=$1
	kube exec service/member -- /meridian status --strict --json | jq --exit-status "$condition" >/dev/null
}

restart() {
	local role=$1 condition=$2 sets set
	sets=$(kube get statefulsets --selector "app=meridian-$role" -o 'jsonpath={.items[*].metadata.name}')
	for set in $sets; do
		if ! is_current "$set"; then
			until can_spare "$condition"; do
				echo "Waiting to restart $set-0, until \`meridian status\` has no warning and can lose it." >&2
				sleep 5
			done
			kube delete pod "$set-0"
			kube wait "pod/$set-0" --for create --timeout 1m
		fi
		kube wait "pod/$set-0" --for condition=Ready --timeout 15m
	done
}

restart member '.survives.members > 0'
restart relay true
restart store '.survives.stores > 0'
