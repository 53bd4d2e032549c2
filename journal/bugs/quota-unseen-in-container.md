# quota-unseen-in-container: `status` misses a CPU quota on the control group above a server's own

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A server was throttled by a CPU quota, and `status` had no note of it. The quota was on the control group above the server's own, as in a pod or a slice of systemd. It is the same under a container's mount of cgroups version 1.

**What it breaks.** `status` is to name a server whose quota runs out. Without that, the operator sees a slow p99 and no reason.

**Cause** (read). readQuotaUse in internal/machine/quota.go reads cpu.stat only in the process's own group, while the kernel counts throttling in the group that has the quota. It also joins the group's whole path to /sys/fs/cgroup/cpu, where a container has mounted only its own group.

**Fix.** None has been tried in the product. One idea is to find the mount's root in /proc/self/mountinfo, and read each group up to it.

**Test.** `TestQuotaUnseenInContainer`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it. It plays only the quota on the group above.
