package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// The scenarios in this file leave a machine dead to the end, give one to another cluster, or run
// one command for a disaster after another.

// gather pauses the planner, and puts each register's range on its homes.
func (l *lab) gather(homes func(prefix int) []*machine) {
	router := l.newRouter()
	defer router.Close()
	l.insist("pause")
	var nodes [registers][]uint64
	for prefix := range registers {
		for _, m := range homes(prefix) {
			nodes[prefix] = append(nodes[prefix], l.nodeID(m))
		}
		l.awaitMoves(func() string {
			return l.moveTowards(l.replicasOf(router, prefix), nodes[prefix])
		})
	}
	// If the planner had to tidy up, it may have moved other ranges too.
	l.awaitMoves(func() (lack string) {
		for prefix := range registers {
			lack += l.moveTowards(l.replicasOf(router, prefix), nodes[prefix])
		}
		return lack
	})
	l.settle()
}

// moveBesideDeadNode moves replicas between two healthy nodes just as a third goes silent for good.
// Their target once had a power cut, and shares no range with the silent node.
func moveBesideDeadNode(l *lab) {
	stores := l.shuffled(l.stores)
	leader := stores[0]
	source := stores[1]
	target := stores[2]
	dying := stores[3]
	l.gather(func(prefix int) []*machine {
		if prefix < registers/2 {
			return []*machine{leader, source, dying}
		}
		return []*machine{leader, source, target}
	})
	for _, end := range []func(){target.powerOff, target.stop} {
		end()
		target.start()
		l.settleStores()
	}
	l.leadFrom(l.nodeID(leader))
	move := fmt.Sprintf("--from %d --to %d --no-wait", l.nodeID(source), l.nodeID(target))
	dying.pause()
	for prefix := range registers / 2 {
		l.operate(5*second, "range move --key k%d/ %s", prefix, move)
	}
	l.hold(6*second, "replicas move beside a silent node")
	l.insist("resume")
	l.hold(long, "one node of four stays silent", keysServed)
	dying.kill()
}

// reuseAddress gives the address of a removed member to another cluster. The clients still have it
// among their seeds, and so has a storage node that restarts.
func reuseAddress(l *lab) {
	m := l.leaderFirst()[0]
	m.isForeign.Store(true)
	m.powerOff()
	l.setMembers(without(l.members, m))
	l.insist("member remove --yes %s", m.name)
	l.settleStores() // The last probes of its address end meanwhile.

	m.wipe()
	m.flags = []string{"--peers", peerList([]*machine{m})}
	m.start()
	l.insist("init --addr %s", m.addr())
	foreign := l.newMachine("foreign", "store")
	foreign.seeds = m.addr()
	foreign.start()
	l.insist("ready %s --wait 1m", foreign.addr())
	since := l.now()
	l.direct.isRefreshing.Store(true)
	for _, store := range l.stores {
		store.seeds = m.addr() + "," + l.memberAddrs()
		store.kill()
		store.start()
		l.hold(6*second, "another cluster answers at a known address")
	}
	each(l.members, (*machine).kill)
	l.hold(6*second, "only the other cluster answers")
	each(l.members, (*machine).start)
	var nodes []nodeInfo
	if l.query(&nodes, "node list --addr "+m.addr()) && len(nodes) > 1 {
		l.observe("P3/foreign", "the other cluster has the storage nodes %+v", nodes)
	}
	isMisled := func(o op) bool { return o.OK && o.Sent >= since && o.Via == foreign.addr() }
	ops := l.snapshot().Ops
	if i := slices.IndexFunc(ops, isMisled); i >= 0 {
		l.observe("P3/foreign", "a Router led its client to the other cluster: %+v", ops[i])
	}
	l.settle()
}

// restoreFrom loses all members, and brings the group back from a backup.
func (l *lab) restoreFrom(backup string) {
	each(l.members, (*machine).powerOff)
	each(l.members, (*machine).wipe)
	m := l.members[0]
	l.noteRecovery()
	l.insistNaming(l.restoreLine(backup, m, m.disk))
	each(l.members, (*machine).start)
	l.await("the members", l.membersLack)
}

// removeUnrouted has the operator remove the only two nodes that hold the latest writes, after a
// restore. Their disks then turn up, and must be taken back.
func removeUnrouted(l *lab) {
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s", backup)
	stores := l.shuffled(l.stores)
	away := stores[1:]
	line := fmt.Sprint("node remove ", l.nodeID(away[0]), l.nodeID(away[1]))
	stores[0].powerOff()
	l.awaitWrites()
	each(away, (*machine).powerOff)
	stores[0].start()
	l.restoreFrom(backup + ignoring(away))
	// A refusal is right too, but one for a node that may have been heard lately would pass.
	for end := l.now() + 20*second; l.now() < end && !l.operate(20*second, "%s --yes", line); {
		time.Sleep(2 * second)
	}
	l.hold(3*second, "two nodes of three were removed", keysDown)
	each(away, (*machine).excuse)
	each(away, (*machine).start)
	l.settleStores()
}

// rebuildWithOldRoutes recovers from a member that was away while every range left one node for
// another. Those two nodes survive, and the newer one has every acknowledged write.
func rebuildWithOldRoutes(l *lab) {
	stores := l.shuffled(l.stores)
	left := stores[0]
	lost := stores[1:3]
	current := stores[3]
	members := l.shuffled(l.members)
	l.gather(func(int) []*machine { return stores[:3] })
	ids := fmt.Sprint(l.nodeID(lost[0]), l.nodeID(lost[1]))
	homes := []uint64{l.nodeID(lost[0]), l.nodeID(lost[1]), l.nodeID(current)}
	time.Sleep(5 * second) // The member stores its routes.
	members[0].stop()
	left.stop()
	router := l.newRouter()
	defer router.Close()
	l.await("moving the ranges", func() (lack string) {
		for prefix := range registers {
			lack += l.moveTowards(l.replicasOf(router, prefix), homes)
		}
		return lack
	})
	lost[0].powerOff()
	l.awaitWrites()
	lost[1].powerOff()
	each(members[1:], (*machine).powerOff)
	each(members[1:], (*machine).wipe)
	left.excuse()
	members[0].start()
	left.start()
	time.Sleep(2 * second)
	l.noteRecovery()
	l.insistNaming("recover --yes --addr " + members[0].addr() + diskLost(ids))
	each(members[1:], (*machine).start)
	line := "range recover --yes --json " + ids
	l.await(line, func() string {
		_, lack := l.runRebuild(2*stuckAfter, line)
		if strings.Contains(lack, "--accept-total-loss") {
			line = "range recover --yes --json --accept-total-loss " + ids
		}
		line = naming(line, lack)
		return lack
	})
	l.insist("resume")
	each(lost, (*machine).wipe)
	each(lost, (*machine).start)
	l.settleStores()
}

// restoreBesideDeadNode restores a backup from before a node joined, and that node is dead for
// good. Each of its ranges has two good replicas. They must serve unaided, and be repaired once the
// node is removed.
func restoreBesideDeadNode(l *lab) {
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s", backup)
	m := l.newMachine("newer", "store")
	m.start()
	l.stores = append(l.stores, m)
	l.gather(func(int) []*machine { return l.stores[1:] })
	id := l.nodeID(m)
	m.powerOff()
	l.restoreFrom(fmt.Sprint(backup, " --disk-lost ", id))
	l.awaitWrites()
	l.insist("node remove --yes %d", id)
	l.settle()
}

// recoverBesideLiveGroup runs `recover` on a member that is cut off from every other server. The
// operator's own machine reaches the leader, so the command must be refused.
func recoverBesideLiveGroup(l *lab) {
	m := l.leaderFirst()[1]
	m.excuse()
	l.isolate(m)
	l.hold(3*second, "a member reaches no other server")
	l.noteRecovery()
	if l.operate(stuckAfter, "recover --yes --addr %s", m.addr()) {
		l.observe("P1/refusal", "recover ran while the operator could reach a leader")
	}
	l.hold(3*second, "the operator took a partition for a loss")
	l.heal()
	each(l.members, (*machine).excuse)
	l.settle()
}

// restoreBeforeRebuild goes back to before a rebuild whose lost pair was only cut off. While only
// that pair answers, `restore` must ask for the others. The operator then starts those.
func restoreBeforeRebuild(l *lab) { l.goBackBeforeRebuild(false) }

// restoreWithoutWitness is the same for an operator who says, truly, that the others are switched
// off. They are started later.
func restoreWithoutWitness(l *lab) { l.goBackBeforeRebuild(true) }

func (l *lab) goBackBeforeRebuild(namesSurvivors bool) {
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s", backup)
	v := l.chooseVictims()
	caughtUp := l.catchUp(v)
	l.noteAway(v.lost)
	l.isolate(v.lost...)
	cutOff := l.now()
	l.hold(12*second, "two replicas go on where no other server reaches them")
	givenUp := l.now()
	listed := l.listSpans(2*stuckAfter, "range recover --yes --json "+v.ids)
	l.admit(loss{Spans: listed, From: caughtUp, To: l.now(), GivenUp: givenUp, CutOff: cutOff})
	each(l.stores, (*machine).excuse)
	l.awaitWrites()

	survivors := without(l.stores, v.lost...)
	each(l.members, (*machine).powerOff)
	each(survivors, (*machine).kill)
	l.heal()
	m := l.members[0]
	sent := l.now()
	isDone := l.operate(stuckAfter, "%s", l.restoreLine(backup, m, l.newPath(l.dir, m.name)))
	l.compare(kindRefusal, sent, "whether restore goes by the lost pair alone", isDone, false)
	if !namesSurvivors {
		each(survivors, (*machine).start)
		time.Sleep(longestStall)
	}
	l.restoreFrom(backup)
	l.hold(15*second, "the restored members hear the pair that was given up")
	each(survivors, (*machine).start)
	l.hold(10*second, "the survivors are back")
	l.findRivals(v, givenUp)
	each(v.lost, (*machine).kill)
	l.replaceVictims(v)
}

// rollMembersBack reboots all members onto snapshots of one instant. The storage nodes run on, and
// know of later IDs and a later term.
func rollMembersBack(l *lab) {
	var disks []string
	each(l.members, (*machine).pause)
	each(l.members, func(m *machine) { disks = append(disks, l.copyOf(m.disk)) })
	each(l.members, (*machine).resume)
	for range 3 {
		l.insist("member handover")
		l.hold(3*second, "the snapshots age")
	}
	each(l.members, (*machine).powerOff)
	for i, m := range l.members {
		m.useDisk(disks[i])
	}
	l.noteRecovery() // The members may take their floors afresh.
	each(l.members, (*machine).start)
	l.settle()
}

// restoreBesideReusedAddress restores a backup which lists a node that has since been removed, and
// whose machine has joined again, empty. Every range needs that new node for its third replica.
func restoreBesideReusedAddress(l *lab) {
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s", backup)
	m := l.shuffled(l.stores)[0]
	retired := l.nodeID(m)
	m.powerOff()
	l.insist("node remove --yes %d", retired)
	m.wipe()
	m.start()
	l.settleStores()
	id := l.nodeID(m)
	l.restoreFrom(backup)
	l.settleStores()
	l.compare(kindKept, l.now(), "the ID of a node at a reused address", l.nodeID(m), id)
}

// restoreBesideUnmountedNode restores a backup from before a node joined. That node's machine then
// starts once without its disk.
func restoreBesideUnmountedNode(l *lab) {
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s", backup)
	m := l.newMachine("newer", "store")
	m.start()
	l.stores = append(l.stores, m)
	l.gather(func(int) []*machine { return l.stores[1:] })
	id := l.nodeID(m)
	disk := m.disk
	m.powerOff()
	l.restoreFrom(backup)
	l.insist("pause") // Or the node is removed, once its replicas have been replaced.
	m.wipe()
	m.start()
	l.hold(5*second, fmt.Sprint("the machine has joined again, as node ", l.nodeID(m)))
	m.powerOff()
	m.useDisk(disk)
	m.start()
	l.settleStores()
	l.compare(kindKept, l.now(), "the ID of a node that has its disk back", l.nodeID(m), id)
}
