package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
)

// The scenarios in this file follow `range recover` to keys and nodes that it does not rebuild or
// name, and repair through the loss of most nodes.

// losePrimaries rebuilds the range of some transfers' primary keys, while their payees are still
// locked. The survivor has the commits of the first half, which must stay whole. Each of the others
// may be undone, but only whole, and only if the command has listed its payee.
func losePrimaries(l *lab) {
	router := l.newRouter()
	defer router.Close()
	stores := l.gatherVictims(router).lost
	v := victims{stores[:2], fmt.Sprint(l.nodeID(stores[0]), l.nodeID(stores[1])), stores[2]}
	c := l.newDB()
	const half = 6
	var pairs []accountPair
	for range 2 * half {
		pairs = append(pairs, l.newAccountPair(c))
	}
	var told []error
	transfer := func(pairs []accountPair) {
		for _, p := range pairs {
			told = append(told, l.transferAndDie(p, afterPrimary))
		}
	}
	transfer(pairs[:half])
	caughtUp := l.catchUp(v)
	l.isolate(v.survivor)
	l.awaitWrites()
	transfer(pairs[half:])
	each(v.lost, (*machine).powerOff)
	died := l.now()
	l.heal()
	l.hold(12*second, "only the laggard is left", keysDown)
	givenUp := l.now()
	var plan struct {
		Spans  []span
		Locked []string `json:"locked_keys"`
	}
	l.retry("rebuilding", func() error {
		stdout, stderr, code := l.command(2*stuckAfter, "range recover --yes --json "+v.ids)
		l.note("range recover: exit %d: %q %.400q", code, strings.Fields(string(stdout)), stderr)
		if code != 0 {
			return fmt.Errorf("exit %d: %s", code, stderr)
		}
		return json.Unmarshal(stdout, &plan)
	})
	l.admit(loss{Spans: plan.Spans, From: caughtUp, To: died, GivenUp: givenUp})
	l.insist("resume")
	l.settle()

	undone := 0
	for i, p := range pairs {
		mayBeUndone := i >= half && slices.Contains(plan.Locked, p.payee)
		if mayBeUndone && l.balances(c, p) == beforeTransfer {
			undone++
		} else {
			l.judgeTransfer(c, p, "the primary key of "+p.payee+" was rebuilt", told[i])
		}
		l.retry("writing both accounts", func() error {
			return l.commit(c, p.payer, "1", p.payee, "2")
		})
		l.compare(kindConstant, l.now(), "two accounts after a rebuild", l.balances(c, p), "1 2")
	}
	l.note("%d transfers were undone", undone)
	if undone == 0 {
		l.observe("harness", "no listed transfer was undone")
	}
}

// returnUnnamedNodes moves half of the ranges to three nodes that are newer than a backup. After a
// restore the coordinator does not know them, so the rebuild cannot name them. They return after
// that, and again after a second restore, and must serve nothing.
func returnUnnamedNodes(l *lab) {
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s", backup)
	var newer []*machine
	for i := range 3 {
		newer = append(newer, l.newMachine(fmt.Sprint("newer", i), "store"))
	}
	each(newer, (*machine).start)
	l.stores = slices.Concat(newer, l.stores)
	router := l.newRouter()
	defer router.Close()
	l.gatherHalves(router, l.stores)
	l.settleStores() // The older nodes delete the replicas that they have given up.
	oldRoutes := l.lowerHalf(router)
	each(newer, (*machine).excuse)
	each(newer, (*machine).kill)
	died := l.now()
	l.restoreFrom(backup + ignoring(newer))
	givenUp := l.now()
	listed := l.listSpans(2*stuckAfter, "range recover --yes --json --accept-total-loss")
	l.admit(loss{Spans: listed, To: died, GivenUp: givenUp})
	l.settle()

	defer l.keepSendingAlong(func() []target { return oldRoutes })()
	disks := map[*machine]string{}
	for _, m := range newer {
		disks[m] = l.copyOf(m.disk)
	}
	each(newer, (*machine).start)
	l.hold(8*second, "the unnamed nodes return", mustServe)
	each(newer, (*machine).kill)
	l.settleStores()
	each(l.members, (*machine).powerOff)
	for _, m := range newer {
		m.useDisk(disks[m])
	}
	each(newer, (*machine).start)
	l.restoreFrom(backup)
	l.hold(12*second, "they meet a coordinator from before the rebuild")
	each(newer, (*machine).kill)
	l.findAnswersFrom(newer, died)
	l.awaitWrites()
}

// loseMostNodes loses four of seven nodes for good, each once the last has been repaired. The first
// repair is slow, and all members are away in the midst of it, for longer than a copy's grant and a
// serving lease last.
func loseMostNodes(l *lab) {
	c := l.newDB()
	value := make([]byte, 1_000_000)
	for prefix := range registers {
		for i := range value {
			value[i] = byte(l.rand.Uint32())
		}
		o := op{Kind: kindInsert, Via: "ballast", Key: l.newKey(prefix), Sent: l.now(), OK: true}
		l.retry("filling a range", func() error { return c.Put(l.load, []byte(o.Key), value) })
		l.add(o)
	}
	l.settleStores()
	l.insist("settings set cluster.bytes_per_s=100000")
	for i := range 4 {
		m := l.busiestStore()
		m.powerOff()
		l.stores = without(l.stores, m)
		if i == 0 {
			l.awaitLearner()
			o := l.beginOutage((*machine).powerOff)
			l.outlastLeases(o)
			each(l.members, (*machine).start)
			l.insist("settings set cluster.bytes_per_s=4GB")
		}
		l.settleStores()
	}
}

// awaitLearner returns while a copy is under way.
func (l *lab) awaitLearner() {
	time.Sleep(l.repairWait)
	l.await("the start of a copy", func() string {
		var ranges []rangeInfo
		l.query(&ranges, "range list")
		for _, r := range ranges {
			for _, replica := range r.Replicas {
				if replica.Learner {
					return ""
				}
			}
		}
		return "no range has a learner"
	})
}
