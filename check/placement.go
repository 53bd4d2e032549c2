package main

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"
)

// failOverCalmly checks P5. No storage node fails, but each new leader begins with a view that is
// older than repair_wait, or hears only some of the nodes.
func failOverCalmly(l *lab) {
	if l.round == 0 {
		l.watchMoves()
	}
	for _, injectFault := range []func(*machine){(*machine).pause, (*machine).powerOff} {
		each(l.members, injectFault)
		l.hold(l.repairWait+3*second, "all members are away", noMajority)
		each(l.members, (*machine).resume)
		each(l.members, (*machine).start)
		l.hold(6*second, "all members are back", storesWell)
		l.settle()
	}
	leader := l.leaderFirst()[0]
	l.cut(l.shuffled(l.stores)[:1], append(without(l.members, leader), l.relay))
	leader.kill()
	l.hold(long, "the new leader cannot hear a storage node that is well", storesWell)
	l.heal()
	leader.start()
	l.settle()
}

func (l *lab) watchMoves() {
	l.every(second/2, func() {
		var moves struct {
			Recent []struct{ Reason struct{ Cause string } }
		}
		sent := l.now()
		l.query(&moves, "moves")
		for _, move := range moves.Recent {
			l.add(op{Kind: kindMove, Key: move.Reason.Cause, Sent: sent, OK: true})
		}
	})
}

const repairBytesPerSecond = 400_000

// repairOnBudget checks P6 with real bytes: a repair finishes, is no faster than its budget, and
// leaves every range in service.
func repairOnBudget(l *lab) {
	const (
		rangeBytes     = 1_000_000
		bytesPerSecond = repairBytesPerSecond
	)
	c := l.newDB()
	for prefix := range registers {
		ballast := make([]byte, rangeBytes)
		rand.Read(ballast)
		l.put(c, fmt.Appendf(nil, "k%d/ballast", prefix), ballast)
	}
	l.insist("settings set cluster.bytes_per_s=%d", bytesPerSecond)
	// Only the node with the most replicas is sure to hold enough bytes.
	m := slices.MaxFunc(l.stores, func(a, b *machine) int {
		return len(l.declaredSizes(a)) - len(l.declaredSizes(b))
	})

	// Budgets count the sizes that ranges declare, which are estimates and lag behind the data.
	// A budget may allow a burst, so the two largest copies are not counted. The rest must need
	// twice the time of the hold below, or a repair without a budget would pass.
	var counted uint64
	l.await("reporting sizes", func() string {
		sizes := l.declaredSizes(m)
		counted = 0
		for _, size := range sizes[min(2, len(sizes)):] {
			counted += size
		}
		if counted < 2*5*bytesPerSecond {
			return fmt.Sprintf("%v are too small", sizes)
		}
		return ""
	})
	m.powerOff()
	l.hold(l.repairWait, "a storage node is gone for good")
	o := op{Kind: kindRepair, Value: counted, Count: bytesPerSecond, Sent: l.now(), OK: true}
	l.hold(5*second, "a repair is under way", mustServe)
	l.settle()
	l.add(o)
	l.insist("settings set cluster.bytes_per_s=4GB")
	m.wipe()
	m.start()
	l.settle()
}

// repairAmidHandovers checks the same while leaders keep inheriting each other's copies.
func repairAmidHandovers(l *lab) {
	if l.round == 0 {
		l.every(6*second, func() {
			l.fault("hand over the leadership")
			l.command(5*second, "member handover")
		})
	}
	// A move that began under the default budget keeps its rate, so its range must not be counted.
	l.insist("settings set cluster.bytes_per_s=%d", repairBytesPerSecond)
	l.settleStores()
	repairOnBudget(l)
}

// loseRackAmidMoves kills a rack while its replicas move from one of its nodes to the other. Each
// range has two other replicas, and must go on.
func loseRackAmidMoves(l *lab) {
	rack := l.stores[2*l.rand.IntN(3):][:2]
	var nodes []nodeInfo
	l.query(&nodes, "node list")
	for _, n := range nodes {
		var ranges []rangeInfo
		if n.Addr == rack[0].addr() || n.Addr == rack[1].addr() {
			l.query(&ranges, fmt.Sprint("range list --node ", n.ID))
		}
		for _, r := range ranges {
			delay := l.between(0, second/2)
			time.AfterFunc(delay, func() {
				l.command(5*second, fmt.Sprintf("range move %d --from %d --no-wait", r.ID, n.ID))
			})
		}
	}
	time.Sleep(l.between(second/4, second))
	each(rack, func(m *machine) { m.signal(syscall.SIGSTOP) })
	each(rack, (*machine).kill)
	time.Sleep(second)
	l.hold(8*second, "a rack dies while replicas move within it", mustServe)
	ranges, _, _ := l.command(5*second, "range list")
	l.note("the ranges are:\n%s", ranges)
	each(rack, (*machine).start)
	l.settle()
}

// repairBesideCutOffNode loses the leader of every range, while another of their nodes reaches its
// peers and no member. Two nodes are spare.
func repairBesideCutOffNode(l *lab) {
	stores := l.shuffled(l.stores)
	l.gather(func(int) []*machine { return stores[:3] })
	l.leadFrom(l.nodeID(stores[0]))
	l.cut(stores[1:2], append(slices.Clone(l.members), l.relay))
	stores[0].powerOff()
	l.insist("resume")
	l.hold(long, "one node is dead, and another cut off from the coordinator", mustServe)
	l.settle()
	l.heal()
}

// declaredSizes returns the sizes of the ranges that a node has a replica of, the largest first.
func (l *lab) declaredSizes(m *machine) (sizes []uint64) {
	var nodes []nodeInfo
	l.query(&nodes, "node list")
	for _, n := range nodes {
		var ranges []rangeInfo
		if n.Addr != m.addr() || !l.query(&ranges, fmt.Sprint("range list --node ", n.ID)) {
			continue
		}
		for _, r := range ranges {
			sizes = append(sizes, r.Bytes)
		}
	}
	slices.Sort(sizes)
	slices.Reverse(sizes)
	return sizes
}

// fillMemberDisks lets ranges change while no member can store their routes.
func fillMemberDisks(l *lab) {
	for _, m := range l.members {
		m.stop()
		small := l.newPath("/run", m.name)
		shell("mkdir %[1]s; mount -t tmpfs -o size=200m tmpfs %[1]s; cp -a %[2]s %[1]s/disk",
			small, m.disk)
		m.useDisk(small + "/disk")
		m.start()
		l.settle()
	}
	for range 4 {
		time.Sleep(l.between(0, 2*second))
		l.fault("fill the disk of every member")
		each(l.members, func(m *machine) { shell("cat /dev/zero >%s.filler || true", m.disk) })
		l.hold(l.between(2*second, 8*second), "the members' disks are full")
		each(l.members, (*machine).kill)
		each(l.members, (*machine).start)
		time.Sleep(l.between(0, second))
		each(l.members, func(m *machine) { shell("rm %s.filler", m.disk) })
		l.settle()
	}
}

// swapStore adds a storage node, and drains another.
func swapStore(l *lab) {
	m := l.newMachine(fmt.Sprint("s", len(l.machines)), "store")
	m.start()
	old := l.shuffled(l.stores)[0]
	old.excuse()
	var nodes []nodeInfo
	l.query(&nodes, "node list")
	for _, n := range nodes {
		if n.Addr == old.addr() && n.isAlive() {
			l.operate(l.between(50*time.Millisecond, second), "drain %d --yes", n.ID)
			l.await("draining", func() string {
				// The interrupted drain may have finished, and then a second one is refused.
				_, stderr, code := l.command(stuckAfter, fmt.Sprint("drain --yes ", n.ID))
				if code == 0 || strings.Contains(stderr, "was removed for good") {
					return ""
				}
				return fmt.Sprintf("exit %d: %s", code, stderr)
			})
		}
	}
	old.kill()
	l.stores = append(without(l.stores, old), m)
	l.settleStores()
}
