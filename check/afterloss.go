package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// The scenarios in this file lose disks or members at a time when the ranges have just changed, and
// watch what the clients that keep running are then told.

// loseTwoOfFourVoters gives every range a fourth voter while two nodes stutter, and then loses the
// other two. A majority of four has each acknowledged write, so nothing is excused.
func loseTwoOfFourVoters(l *lab) {
	stores := l.shuffled(l.stores)
	lost := stores[:2]
	survivors := stores[2:]
	ids := fmt.Sprint(l.nodeID(lost[0]), l.nodeID(lost[1]))
	l.insist("rule set four --yes --replicas 4")
	l.await("a fourth voter for each range", func() string {
		each(survivors, (*machine).pause)
		time.Sleep(l.between(second/20, second/2))
		lack := l.votersLack(4)
		if lack == "" {
			each(lost, (*machine).powerOff)
		}
		each(survivors, (*machine).resume)
		return lack
	})
	l.hold(12*second, "two disks of four are lost", keysDown)
	l.listSpans(2*stuckAfter, "range recover --yes --json "+ids)
	l.insist("rule remove four --yes")
	l.replaceVictims(victims{lost: lost})
}

func (l *lab) votersLack(want int) string {
	var ranges []rangeInfo
	if !l.query(&ranges, "range list") || len(ranges) == 0 {
		return "no ranges are listed"
	}
	for _, r := range ranges {
		voters := 0
		for _, replica := range r.Replicas {
			if !replica.Learner {
				voters++
			}
		}
		if voters != want {
			return fmt.Sprintf("the range %+v has %d voters", r, voters)
		}
	}
	return ""
}

// replaceAllStores loses every storage node, and starts as many new ones.
func (l *lab) replaceAllStores() {
	l.noteAway(l.stores)
	each(l.stores, (*machine).powerOff)
	for i := range l.stores {
		l.stores[i] = l.newMachine(fmt.Sprint("s", len(l.machines)), "store")
	}
	each(l.stores, (*machine).start)
}

// rebuildTwice rebuilds all keys, and then again after a restore that knows nothing of the first
// time. No epoch may go back, and the clients that have run throughout must be served.
func rebuildTwice(l *lab) {
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s", backup)
	ids := fmt.Sprint(l.nodeID(l.stores[0]), l.nodeID(l.stores[1]), l.nodeID(l.stores[2]))
	line := "range recover --yes --json --accept-total-loss " + ids
	for _, isRestored := range []bool{false, true} {
		if isRestored {
			each(l.members, (*machine).powerOff)
		}
		l.replaceAllStores()
		died := l.now()
		if isRestored {
			l.restoreFrom(backup + diskLost(ids))
		}
		l.hold(11*second, "every replica is lost", keysDown)
		givenUp := l.now()
		l.admit(loss{Spans: l.listSpans(2*stuckAfter, line), To: died, GivenUp: givenUp})
		l.settle()
		l.awaitServed("txn")
	}
}

// meetStranger moves a range off both partners of a node that hangs. One of its new nodes is then
// lost with the members, so the other must win the vote of a replica that has not heard of it.
// The moves must end before the node counts as silent, or they take its replica away instead.
func meetStranger(l *lab) {
	stores := l.shuffled(l.stores)
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s", backup)
	var ids []uint64
	each(stores, func(m *machine) { ids = append(ids, l.nodeID(m)) })
	hung := stores[0]
	lost := stores[4]
	router := l.newRouter()
	defer router.Close()
	homes := func(int) []*machine { return stores[:3] }
	l.gather(homes)
	l.await("leaving a hung node behind", func() string {
		l.operate(5*second, "range transfer --key k0/ --to %d", ids[1])
		hung.pause()
		l.operate(10*second, "range move --key k0/ --from %d --to %d", ids[2], ids[3])
		l.operate(10*second, "range move --key k0/ --from %d --to %d", ids[1], ids[4])
		var nodes []uint64
		for _, t := range l.replicasOf(router, 0) {
			nodes = append(nodes, t.replica.Node)
		}
		want := []uint64{ids[0], ids[3], ids[4]}
		if slices.Equal(slices.Sorted(slices.Values(nodes)), slices.Sorted(slices.Values(want))) {
			return ""
		}
		hung.resume()
		l.insist("resume") // Only the planner tidies up a move that an election left half done.
		l.settleStores()
		l.gather(homes)
		return fmt.Sprint("the range is on ", nodes)
	})
	hung.kill()
	lost.powerOff()
	l.restoreFrom(backup)
	hung.start()
	since := l.now()
	l.await("serving with two voters of three", func() string {
		// The hung node may wait for its notaries until this command, as docs/storage-node.md says.
		l.command(5*second, fmt.Sprint("node remove --yes ", ids[4]))
		return l.clientsLack(since)
	})
	l.removeNode(ids[4])
	l.settle()
}

// returnRemovedNode restores a backup from before a dead node was removed. The roll must keep
// the removal, so that disk is refused. The machine then joins empty and leads, and the clients
// must use it.
func returnRemovedNode(l *lab) {
	stores := l.shuffled(l.stores)
	m := stores[0]
	id := l.nodeID(m)
	l.leadFrom(id)
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s", backup)
	m.powerOff()
	l.insist("node remove --yes %d", id)
	l.hold(20*second, "the node's replicas are replaced", mustServe)
	l.restoreFrom(backup)
	m.excuse()
	m.start()
	l.compare(kindKept, l.now(), "whether a removed node is refused after a restore",
		m.hasRefused(20*second), true)
	m.wipe()
	m.start()
	l.settleStores()
	l.gather(func(int) []*machine { return stores[:3] })
	l.leadFrom(l.nodeID(m))
	l.awaitServed("txn")
}

// startBesideForgottenNode starts a client while every route names a node that is newer than a
// restored backup, and that has since been removed.
// The planner is paused, so the routes stay so.
func startBesideForgottenNode(l *lab) {
	l.insist("pause")
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s", backup)
	m := l.newMachine("newer", "store")
	m.start()
	l.gather(func(int) []*machine { return []*machine{l.stores[0], l.stores[1], m} })
	id := l.nodeID(m)
	m.powerOff()
	l.restoreFrom(backup)
	l.insist("node remove --yes %d", id)
	l.awaitWrites()
	c := l.newDB()
	for prefix := range registers {
		l.every(100*time.Millisecond, func() { l.insertWith(c, "newcomer", prefix) })
	}
	l.awaitServed("newcomer")
	l.insist("resume")
	l.settle()
}

// askRouteByHTTP asks as pd-ctl does.
func (l *lab) askRouteByHTTP(m *machine, key string) {
	o := op{Kind: kindRoute, Via: "http@" + m.name, Key: key, Sent: l.now()}
	web := http.Client{Timeout: requestTimeout}
	answer, err := web.Get("http://" + m.addr() + "/pd/api/v1/region/key/" + key)
	if err != nil {
		return
	}
	defer answer.Body.Close()
	var route struct{ Epoch struct{ Version uint64 } }
	err = json.NewDecoder(answer.Body).Decode(&route)
	o.Value = route.Epoch.Version
	o.OK = err == nil && answer.StatusCode == http.StatusOK && o.Value != 0
	l.add(o)
}

// recoverWithOldRoutes recovers from a member that has missed some splits, while no storage node
// can correct it. PD's HTTP API must then give no route whose epoch has gone back.
func recoverWithOldRoutes(l *lab) {
	for _, m := range l.members {
		l.every(100*time.Millisecond, func() { l.askRouteByHTTP(m, "z") })
	}
	members := l.shuffled(l.members)
	time.Sleep(5 * second) // The member stores its routes.
	members[0].stop()
	for i := range 3 {
		l.insist("range split --key y%d", i)
	}
	since := l.now()
	l.await("a route by HTTP, as a control", func() string {
		r := l.snapshot()
		if _, isGiven := firstAnswer(byKey(r.answered(kindRoute))["z"], since); !isGiven {
			return "none is given"
		}
		return ""
	})
	each(l.stores, (*machine).pause)
	each(members[1:], (*machine).wipe)
	members[0].start()
	time.Sleep(2 * second)
	l.noteRecovery()
	l.insistNaming("recover --yes --addr " + members[0].addr() + ignoring(l.stores))
	l.hold(5*second, "no range has reported since the recovery")
	each(l.stores, (*machine).resume)
	each(members[1:], (*machine).start)
	l.settle()
}

// removeNode removes a dead node, unless its replicas have left it already.
func (l *lab) removeNode(id uint64) {
	l.await("removing a node", func() string {
		if l.rangesLack() != "" && !l.operate(stuckAfter, "node remove --yes %d", id) {
			return "it is refused"
		}
		return ""
	})
}
