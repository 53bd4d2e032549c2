package main

import (
	"errors"
	"fmt"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// The scenario in this file stalls gateways between their prewrites and their commits, while the
// payees' ranges are rebuilt from a replica that lacks their locks. No money may be lost or made.

// stalledTransfer has locked both of its accounts, for longer than a rebuild takes.
type stalledTransfer struct {
	accountPair
	start uint64
	// commit is 0 if the gateway stalled before it took that timestamp.
	commit uint64
}

func (l *lab) lockAccounts(p accountPair, start uint64) stalledTransfer {
	for key, balance := range map[string]string{p.payer: "90", p.payee: "110"} {
		l.retry("locking "+key, func() error {
			addr, route := l.leaderOf(key + "/absent")
			request := prewrite(route, key, start)
			request.PrimaryLock = []byte(p.payer)
			request.Mutations[0].Value = []byte(balance)
			request.LockTtl = 400_000
			answer, err := l.direct.node(addr).KvPrewrite(l.load, request)
			if !isAccepted(answer, err) {
				return fmt.Errorf("%v: %v", answer, err)
			}
			return nil
		})
	}
	return stalledTransfer{accountPair: p, start: start}
}

// wake commits the primary key, and returns nil if it is then committed. Otherwise it rolls that
// key back. Readers resolve the payee's lock, if it still has one.
func (l *lab) wake(t stalledTransfer) (told error) {
	keys := [][]byte{[]byte(t.payer)}
	l.retry("ending a transfer", func() error {
		addr, route := l.leaderOf(t.payer + "/absent")
		node := l.direct.node(addr)
		answer, err := node.KvCommit(l.load, &kvrpcpb.CommitRequest{
			Context: route, Keys: keys, StartVersion: t.start, CommitVersion: t.commit})
		l.fault("commit %+v: %v %v", t, answer, err)
		told = nil
		if isAccepted(answer, err) {
			return nil
		}
		told = errors.New("its commit was refused")
		undone, err := node.KvBatchRollback(l.load,
			&kvrpcpb.BatchRollbackRequest{Context: route, Keys: keys, StartVersion: t.start})
		if err != nil || undone.RegionError != nil || undone.Error != nil {
			return fmt.Errorf("%v: %v", undone, err)
		}
		return nil
	})
	return told
}

// commitAcrossRebuild wakes the gateways in turn: at once, after the payers' nodes have lost their
// power, and after a restore from before the rebuild.
func commitAcrossRebuild(l *lab) {
	router := l.newRouter()
	defer router.Close()
	stores := l.shuffled(l.stores)
	l.gatherHalves(router, stores)
	v := victims{stores[3:5], fmt.Sprint(l.nodeID(stores[3]), l.nodeID(stores[4])), stores[5]}
	c := l.newDB()
	var pairs []accountPair
	for range 13 {
		pairs = append(pairs, l.newAccountPair(c))
	}
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s", backup)
	caughtUp := l.catchUp(v)
	l.isolate(v.survivor)
	l.awaitWrites()
	var stalled []stalledTransfer
	for i, p := range pairs {
		stalled = append(stalled, l.lockAccounts(p, l.timestamp(c)))
		if i%2 == 0 {
			stalled[i].commit = l.timestamp(c)
		}
	}
	if l.wake(stalled[12]) != nil {
		panic(abandoned{"harness", "a stalled transfer cannot commit even without a rebuild"})
	}
	each(v.lost, (*machine).powerOff)
	died := l.now()
	l.heal()
	l.hold(12*second, "only the laggard is left of the payees' ranges", keysDown)
	givenUp := l.now()
	listed := l.listSpans(2*stuckAfter, "range recover --yes --json "+v.ids)
	l.admit(loss{Spans: listed, From: caughtUp, To: died, GivenUp: givenUp})

	for i, meanwhile := range []func(){
		func() {},
		func() {
			l.insist("resume")
			l.settleStores()
			each(stores[:3], (*machine).powerOff)
			each(stores[:3], (*machine).start)
		},
		func() { l.restoreFrom(backup) },
	} {
		meanwhile()
		for _, t := range stalled[4*i:][:4] {
			if t.commit == 0 {
				t.commit = l.timestamp(c)
			}
			l.judgeTransfer(c, t.accountPair, "a transfer stalled through a rebuild", l.wake(t))
		}
	}
	l.settle()
}
