package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
)

// The scenario in this file rebuilds the payers' ranges from a replica that has missed confirmed
// commits. A gateway that then heard "rolled back" would pay again.

const (
	calledCommitted = "committed"
	calledUnknown   = "unknown"
)

// confirmedTransfer is one whose primary key's commit was acknowledged.
type confirmedTransfer struct {
	accountPair
	start uint64
	// want is what its status must be called after the rebuild.
	want string
}

// confirmTransfers makes four. Two leave their payees locked.
func (l *lab) confirmTransfers(pairs []accountPair, want string) (made []confirmedTransfer) {
	for i, p := range pairs {
		var start atomic.Uint64
		watch := func(call nodeCall) {
			if commit, ok := call.request.(*kvrpcpb.CommitRequest); ok {
				start.Store(commit.StartVersion)
			}
		}
		fatalKey := []string{afterPrimary, "no key"}[i/2]
		l.retry("paying", func() error {
			return l.commitAndDie(fatalKey, watch, p.payer, "90", p.payee, "110")
		})
		made = append(made, confirmedTransfer{p, start.Load(), want})
	}
	return made
}

// askStatus records what both clients say of a transfer.
func (l *lab) askStatus(c *txn.DB, stock *txnkv.Client, t confirmedTransfer) {
	sent := l.now()
	l.retry("asking client-go for a status", func() error {
		status, err := stock.GetLockResolver().GetTxnStatus(t.start, 0, []byte(t.payer))
		saw := fmt.Sprintf("%+v", status)
		if strings.Contains(fmt.Sprint(err), "the outcome is unknown") {
			saw = calledUnknown
		} else if err != nil {
			return err
		} else if status.IsCommitted() {
			saw = calledCommitted
		}
		l.compare(kindOutcome, sent, "client-go's status of "+t.payer, saw, t.want)
		return nil
	})
	l.retry("asking package txn for a status", func() error {
		status, err := c.TxnStatus(l.load, client.Timestamp(t.start), []byte(t.payer))
		saw := fmt.Sprintf("%+v", status)
		if errors.Is(err, txn.ErrUndetermined) {
			saw = calledUnknown
		} else if err != nil {
			return err
		} else if status.State == txn.Committed {
			saw = calledCommitted
		}
		l.compare(kindOutcome, sent, "package txn's status of "+t.payer, saw, t.want)
		return nil
	})
}

func (l *lab) tryRollback(t confirmedTransfer) {
	l.retry("asking for a rollback", func() error {
		addr, route := l.leaderOf(t.payer + "/absent")
		sent := l.now()
		answer, err := l.direct.node(addr).KvBatchRollback(l.load, &kvrpcpb.BatchRollbackRequest{
			Context: route, Keys: [][]byte{[]byte(t.payer)}, StartVersion: t.start})
		if err != nil || answer.RegionError != nil {
			return fmt.Errorf("%v: %v", answer, err)
		}
		l.compare(kindOutcome, sent, "whether a rollback of "+t.payer+" is confirmed",
			answer.Error == nil, false)
		return nil
	})
}

// askAboutLostCommits asks before and after client-go has read the accounts, since its readers keep
// the verdicts that they get.
func askAboutLostCommits(l *lab) {
	l.insist(admitClientGo)
	router := l.newRouter()
	defer router.Close()
	stores := l.shuffled(l.stores)
	l.gatherHalves(router, stores)
	v := victims{stores[:2], fmt.Sprint(l.nodeID(stores[0]), l.nodeID(stores[1])), stores[2]}
	c := l.newDB()
	var pairs []accountPair
	for range 8 {
		pairs = append(pairs, l.newAccountPair(c))
	}
	transfers := l.confirmTransfers(pairs[:4], calledCommitted)
	caughtUp := l.catchUp(v)
	l.isolate(v.survivor)
	l.awaitWrites()
	transfers = append(transfers, l.confirmTransfers(pairs[4:], calledUnknown)...)
	l.awaitServed("txn")
	each(v.lost, (*machine).powerOff)
	died := l.now()
	l.heal()
	l.hold(12*second, "only the laggard is left of the payers' ranges", keysDown)
	givenUp := l.now()
	listed := l.listSpans(2*stuckAfter, "range recover --yes --json "+v.ids)
	l.admit(loss{Spans: listed, From: caughtUp, To: died, GivenUp: givenUp})

	var stock *txnkv.Client
	l.retry("connecting client-go", func() (err error) {
		stock, err = txnkv.NewClient(l.seeds())
		return err
	})
	for i, t := range transfers {
		if i%2 == 0 {
			l.askStatus(c, stock, t)
		}
		l.retry("reading past the locks of "+t.payer, func() error {
			ctx, cancel := context.WithTimeout(l.load, 2*longestStall)
			defer cancel()
			keys := [][]byte{[]byte(t.payer), []byte(t.payee)}
			_, err := stock.GetSnapshot(l.timestamp(c)).BatchGet(ctx, keys)
			return err
		})
		l.askStatus(c, stock, t)
		l.tryRollback(t)
		l.overwrite(c, t.payee)
		l.askStatus(c, stock, t)
	}
}
