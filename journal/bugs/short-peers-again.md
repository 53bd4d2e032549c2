# short-peers-again: a founder with its old disk and its old `--peers` leads a second group

**Status:** fixed.

**How it showed.** In the simulator. A group grew from one member to three, and the founder was restarted with all
three in `--peers`. It was then cut off, and rebooted with both its first disk and its first `--peers`, as from an old
image of its machine. It served beside the others until one of them reached it.

**Found by** the review of 0.1.0. It is what remained of [outgrown-peers](outgrown-peers.md), and two tests used to
erase it from their record.

**Cause.** That process has the same disk, the same command line and the same messages as after a reboot of a group of one. The same
goes for two founders of a group that has grown from three to five, if the third is cut off with them, or had no vote on their disks.

**Fix.** One or two voters no longer regroup by themselves without a verified disk, and the fifth vote waits until the other four members
have stored the growth ([small-groups](../small-groups.md)). This entry used to say that no fix was possible. Its second reader had
noted the premise: that a group of one serves after a reboot without an operator.

**Tests.** `small_lists_test.go` in `internal/lab/sim/groupsim`, with mutants, and `TestAFounderOnAnOldDiskDoesNotLeadASecondGroup` in
`internal/lab/checks/safety`. The model has `group/from-one`, `from-two` and `from-three`, and `short-peers-of-*` without the rules.
