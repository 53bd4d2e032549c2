package main

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"
)

// The scenarios in this file hold everyday commands to docs/operating.md.

// nodeID returns the ID of the live storage node on a machine.
func (l *lab) nodeID(m *machine) (id uint64) {
	l.await("finding the node on "+m.name, func() string {
		var nodes []nodeInfo
		l.query(&nodes, "node list")
		for _, n := range nodes {
			if n.Addr == m.addr() && n.isAlive() {
				id = n.ID
				return ""
			}
		}
		return "none is up there"
	})
	return id
}

func (l *lab) storeOf(id uint64) *machine {
	i := slices.IndexFunc(l.stores, func(m *machine) bool { return l.nodeID(m) == id })
	return l.stores[i]
}

// layout returns each range's keys and nodes.
func (l *lab) layout() (text string) {
	l.await("listing the ranges", func() string {
		var ranges []rangeInfo
		if !l.query(&ranges, "range list") || len(ranges) == 0 {
			return "none is listed"
		}
		text = ""
		for _, r := range ranges {
			text += fmt.Sprintln(r.ID, r.Start, r.End, r.Replicas)
		}
		return ""
	})
	return text
}

// refuseCommands runs commands of which a part is right and a part is wrong, commands that are not
// confirmed, and dry runs. The cluster has three nodes, so no range moves by itself.
func refuseCommands(l *lab) {
	node := l.nodeID(l.stores[0])
	other := l.nodeID(l.stores[1])
	lines := []string{
		"settings set repair_wait=7m no_such_setting=1",
		"settings set repair_wait=7m split_bytes=many",
		"settings set rack_wait=7m repair_wait=-1s",
		"settings set split_bytes=1MB merge_bytes=1GB",
		"rule set wide --replicas 5 --start k1 --end k2 --yes",
		"rule set backwards --replicas 3 --start k2 --end k1 --yes",
		"rule set default --replicas 1",
		"rule remove default --yes",
		fmt.Sprint("drain --yes ", node),
		fmt.Sprint("drain --dry-run ", node),
		fmt.Sprint("maintenance start ", node, other),
		fmt.Sprint("maintenance start ", node, 999_999),
		fmt.Sprint("node remove --yes ", node),
		fmt.Sprint("range move --key k1 --from ", node, " --to ", other),
		fmt.Sprint("range recover --yes ", node, other),
		"range recover --dry-run",
		"range purge --all",
		"member remove nobody --yes",
		"member add m0=198.18.0.200:2379",
		"recover --dry-run",
		"recover --yes",
	}
	after := l.policy() + l.layout()
	for _, line := range lines {
		before := after
		sent := l.now()
		_, stderr, code := l.command(30*second, line)
		l.fault("meridian %s: exit %d: %.200q", line, code, stderr)
		after = l.policy() + l.layout()
		if code == 2 || code == 4 || strings.Contains(line, "--dry-run") {
			l.compare(kindRefusal, sent, "the cluster after "+line, after, before)
		}
	}
	l.settle()
}

// purgeRoutes allows the routes as long to come back as any other stall.
func purgeRoutes(l *lab) {
	for _, which := range []string{"--key k3", "--all"} {
		before := l.layout()
		l.fault("purge %s", which)
		l.insist("range purge --yes %s", which)
		l.hold(2*longestStall, "routes were purged", reachable, mustServe)
		sent := l.now()
		l.compare(kindKept, sent, "the routes after a purge of "+which, l.layout(), before)
	}
	l.settle()
}

func (l *lab) auditLines() (count int) {
	for _, m := range l.members {
		log, _ := os.ReadFile(m.logPath())
		count += strings.Count(string(log), `msg="admin action"`)
	}
	return count
}

func auditActions(l *lab) {
	node := l.nodeID(l.stores[0])
	for _, line := range []string{
		"pause", "resume", "settings set rack_wait=2h", "member handover",
		"rule set audited --replicas 3 --start k1 --end k2 --yes", "rule remove audited --yes",
		fmt.Sprint("maintenance start ", node), fmt.Sprint("maintenance end ", node),
		"range split --key z", "range purge --yes --key z", "backup " + l.newPath(l.dir, "backup"),
	} {
		before := l.auditLines()
		sent := l.now()
		l.insist("%s", line)
		l.compare(kindRight, sent, "whether "+line+" is audited", l.auditLines() > before, true)
	}

	sent := l.now()
	url := "http://" + l.members[0].addr() + "/api/pause"
	request, err := http.NewRequestWithContext(l.load, "POST", url, strings.NewReader("{}"))
	must(err)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Origin", "http://elsewhere.example")
	request.Header.Set("Sec-Fetch-Site", "cross-site")
	answer, err := new(http.Transport).RoundTrip(request)
	must(err)
	answer.Body.Close()
	l.compare(kindRight, sent, "the status of an action from another site's page",
		answer.StatusCode, http.StatusForbidden)
	l.settle()
}

// preferMember counts as timing, since a busy machine can make a member look sick.
func preferMember(l *lab) {
	m := l.leaderFirst()[1]
	l.insist("member prefer %s", m.name)
	var first, last overview
	l.await("following the preference", func() string {
		if !l.query(&first, "status") || first.Leader != m.name {
			return "the leader is " + first.Leader
		}
		return ""
	})
	l.hold(20*second, "the preferred member leads")
	if l.query(&last, "status") && last.Term != first.Term {
		l.observe("timing/leader", "with no fault, the term went from %d to %d",
			first.Term, last.Term)
	}
	l.insist("member prefer --none")
}

// removeLiveMember allows the member as long to stop as any other stall.
func removeLiveMember(l *lab) {
	m := l.shuffled(l.members)[0]
	m.excuse()
	exited := m.exit()
	l.fault("remove %s, which is running", m)
	l.insist("member remove --yes %s", m.name)
	select {
	case <-exited:
	case <-time.After(longestStall):
		l.observe("live/removed", "%s still runs %v after its removal", m, longestStall)
	}
	m.kill()
	l.setMembers(without(l.members, m))
	l.settle()
}

// awaitLastMove returns the layout once balancing is over, which maintenance does not stop. A move
// that met a node's death could rightly end by dropping the dead replica. The planner looks for a
// move at least every 10 s, so a layout that lasts longer is its last.
func (l *lab) awaitLastMove() (layout string) {
	var since time.Duration
	l.await("the end of all moves", func() string {
		if present := l.layout(); present != layout {
			layout = present
			since = l.now()
		}
		var moves struct {
			InFlight []struct{ What string } `json:"in_flight"`
		}
		if !l.query(&moves, "moves") || len(moves.InFlight) > 0 || l.now()-since < 12*second {
			return fmt.Sprintf("the last ended %v ago, and now %v", l.now()-since, moves.InFlight)
		}
		return ""
	})
	return layout
}

// holdRepairBack kills a node for four times repair_wait, in maintenance and then under a pause.
func holdRepairBack(l *lab) {
	m := l.busiestStore()
	node := l.nodeID(m)
	for _, lines := range [][2]string{
		{fmt.Sprint("maintenance start --for 30m ", node), fmt.Sprint("maintenance end ", node)},
		{"pause", "resume"},
	} {
		l.insist("%s", lines[0])
		layout := l.awaitLastMove()
		before := len(l.declaredSizes(m))
		sent := l.now()
		m.kill()
		leader := l.leaderFirst()[0]
		leader.kill()
		leader.start()
		l.hold(4*l.repairWait, "a node is dead after "+lines[0], mustServe)
		l.compare(kindPlaced, sent, "the replicas of a dead node after "+lines[0],
			len(l.declaredSizes(m)), before)
		l.compare(kindPlaced, sent, "all replicas beside a dead node after "+lines[0],
			l.layout(), layout)
		m.start()
		l.insist("%s", lines[1])
		l.settleStores()
	}
}

// startEmptyByMistake starts a node without its disk, and then with it. The planner is paused, or
// it would remove the node once its replicas have been replaced.
func startEmptyByMistake(l *lab) {
	l.insist("pause")
	m := l.busiestStore()
	id := l.nodeID(m)
	disk := m.disk
	m.powerOff()
	m.wipe()
	m.start()
	l.hold(10*second, "a node runs without its disk", mustServe)
	m.powerOff()
	m.useDisk(disk)
	m.start()
	l.settleStores()
	sent := l.now()
	l.compare(kindKept, sent, "the ID of a node that has its disk back", l.nodeID(m), id)
	l.insist("resume")
	l.settle()
}

// restoreAmidDrain restores a backup from before a node joined, while `drain` watches that node. It
// hangs, and the planner is paused, so it keeps its replicas and does not register again.
func restoreAmidDrain(l *lab) {
	l.insist("pause")
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s", backup)
	m := l.newMachine("newer", "store")
	m.start()
	l.stores = append(l.stores, m)
	l.gather(func(int) []*machine { return l.stores[1:] })
	id := l.nodeID(m)
	sent := l.now()
	succeeded := make(chan bool, 1)
	go func() { succeeded <- l.operate(stuckAfter, "drain --yes %d", id) }()
	l.await("the start of the drain", func() string {
		var nodes []nodeInfo
		l.query(&nodes, "node list")
		isDraining := func(n nodeInfo) bool { return n.ID == id && n.Intent == "draining" }
		if !slices.ContainsFunc(nodes, isDraining) {
			return fmt.Sprintf("the nodes are %+v", nodes)
		}
		return ""
	})
	m.pause()
	l.restoreFrom(backup)
	l.compare(kindSuccess, sent, "whether drain succeeds for a node that has all its replicas",
		<-succeeded, false)
	m.resume()
	l.compare(kindKept, l.now(), "whether a drain outlasts a restore",
		strings.Contains(l.policy(), fmt.Sprint(id, " draining")), true)
	l.insist("drain --cancel %d", id)
	l.settleStores()
	l.compare(kindKept, l.now(), "the ID of a node whose drain was cancelled", l.nodeID(m), id)
	l.insist("resume")
}

// failOverAfterPurge changes the leader before any range has reported again. No route may then be
// older than those that were purged, since no storage node has such a route.
func failOverAfterPurge(l *lab) {
	l.noteAway(l.stores)
	l.cut(l.stores, l.frontends())
	l.insist("range purge --yes --all")
	l.insist("member handover")
	l.hold(5*second, "a new leader has no routes")
	leader := l.leaderFirst()[0]
	leader.kill()
	l.hold(5*second, "nor has the next")
	leader.start()
	l.heal()
	l.settle()
}
