package main

import (
	"os"
	"path/filepath"
	"slices"
	"time"
)

// The scenarios in this file lose, put back or copy storage nodes' disks (P4 and P7).

// oldStoreMeetsLaggard is the hard case for ranges. Only the judges of data can tell if it went
// wrong, since ranges with other replicas may rightly go on.
func oldStoreMeetsLaggard(l *lab) {
	stores := l.shuffled(l.stores)
	laggard := stores[0]
	victim := stores[1]
	upToDate := stores[2:]
	old := victim.snapshot()
	l.isolate(laggard)
	l.hold(l.between(second, 5*second), "the other storage nodes go on")
	l.noteAway(stores[1:]) // An old disk is set aside, and keeps no roll.
	victim.powerOff()
	each(upToDate, (*machine).pause)
	victim.useDisk(old)
	l.heal()
	victim.start()
	l.hold(long, "an old disk meets the laggard", keysDown)
	each(upToDate, (*machine).resume)
	l.settleStores()
}

// damageStore puts a disk back, empties it, or moves a node away and back.
func damageStore(l *lab) {
	for _, how := range l.rand.Perm(4) {
		m := l.shuffled(l.stores)[0]
		m.stop()
		disk := m.disk
		memory := m.memory
		m.powerOff()
		m.useDisk(l.copyOf(disk))
		m.start()
		time.Sleep(l.between(second/2, 4*second))
		m.kill()
		m.useDisk(disk)
		switch how {
		case 0:
			m.powerOff()
		case 1:
			m.memory = memory
		case 2:
			m.wipe()
		case 3:
			// The machine's memory is that of the newer disk.
		}
		m.start()
		l.settleStores()
	}
}

// replaceByClone ends a trial of a node and its copy: the original's machine is retired.
func (l *lab) replaceByClone(original, clone *machine) {
	l.settleStores()
	original.kill()
	clone.kill()
	clone.start()
	l.stores = append(without(l.stores, original), clone)
	l.settleStores()
}

// busiestStore returns the storage node that leads the most ranges.
func (l *lab) busiestStore() *machine {
	var nodes []nodeInfo
	var ranges []rangeInfo
	l.query(&nodes, "node list")
	l.query(&ranges, "range list")
	leads := map[string]int{}
	for _, n := range nodes {
		for _, r := range ranges {
			if r.Leader == n.ID {
				leads[n.Addr]++
			}
		}
	}
	m := slices.MaxFunc(l.stores, func(a, b *machine) int {
		return leads[a.addr()] - leads[b.addr()]
	})
	// It is about to be copied, which gives it a right to exit.
	m.excuse()
	return m
}

func cloneHungStore(l *lab) {
	m := l.busiestStore()
	clone := l.cloneOf(m)
	m.pause()
	clone.useDisk(l.copyOf(m.disk))
	clone.start()
	l.hold(l.between(2*second, 6*second), "a node hangs while its copy runs")
	m.resume()
	l.replaceByClone(m, clone)
}

// cloneSplitStore gives the original one peer, and its copy the others and the members.
func cloneSplitStore(l *lab) {
	m := l.busiestStore()
	clone := l.cloneOf(m)
	peer := l.shuffled(without(l.stores, m))[0]
	m.pause()
	l.isolate(m, peer)
	clone.useDisk(l.copyOf(m.disk))
	m.resume()
	clone.start()
	l.hold(long, "a node and its copy each reach other peers")
	l.heal()
	l.replaceByClone(m, clone)
}

// impostors starts a stale copy of a live node, and an empty node that claims its address.
func impostors(l *lab) {
	m := l.shuffled(l.stores)[0]
	stale := l.cloneOf(m)
	stale.useDisk(m.snapshot())
	stale.flags = []string{"--advertise", m.addr()}
	empty := l.cloneOf(m)
	empty.flags = stale.flags
	nodeAt := func() (id uint64) {
		l.await("listing the nodes", func() string {
			var nodes []nodeInfo
			l.query(&nodes, "node list")
			for _, n := range nodes {
				if n.Addr == m.addr() && n.isAlive() {
					id = n.ID
					return ""
				}
			}
			return "none is up at " + m.addr()
		})
		return id
	}
	setAside := func() int {
		disks, _ := os.ReadDir(filepath.Join(m.disk, "set-aside"))
		return len(disks)
	}
	id := nodeAt()
	disks := setAside()
	time.Sleep(second)
	empty.start()
	stale.start()
	l.hold(long, "two impostors claim the address of a live node", mustServe)
	empty.kill()
	stale.kill()
	if nodeAt() != id || setAside() != disks {
		l.observe("P4/evicted", "the live node %d on %s was evicted", id, m)
	}
	l.settle()
}

// loseStore checks P6: the repair of a dead node finishes unaided, through a failover.
func loseStore(l *lab) {
	m := l.shuffled(l.stores)[0]
	m.powerOff()
	l.hold(l.repairWait+second, "a storage node is gone for good")
	leader := l.leaderFirst()[0]
	leader.kill()
	leader.start()
	l.settle()
	m.wipe()
	m.start()
	l.settle()
}
