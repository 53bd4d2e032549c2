# For scenes that give their own processes CPU quotas. They make control groups of their own, which end with the scene.
cgroups=/sys/fs/cgroup/cpu; [[ -f $cgroups/cpu.cfs_quota_us ]] || cgroups=/sys/fs/cgroup
top=$cgroups/meridian-scene-$SRANDOM
mkdir "$top" || broken "no control group can be made"
trap '{ kill -KILL $(jobs -p); wait; } 2>/dev/null; find "$top" -depth -type d -delete' EXIT
[[ $cgroups == */cpu ]] || echo +cpu >"$top/cgroup.subtree_control"

confine() { # confine HOST: moves its process into the group $top/HOST
	mkdir "$top/$1" && echo "${pid[$1]}" >"$top/$1/cgroup.procs" || broken "control group"
}
quota() { # quota HOST MICROSECONDS PERIOD. The host . is the group above all others.
	if [[ $cgroups == */cpu ]]; then
		echo "$3" >"$top/$1/cpu.cfs_period_us" && echo "$2" >"$top/$1/cpu.cfs_quota_us"
	else
		echo "$2" "$3" >"$top/$1/cpu.max"
	fi || broken quota
}
