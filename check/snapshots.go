package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"

	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/txnkv/txnsnapshot"
)

// The scenario in this file reads twice through one snapshot of the stock client. What that has
// learnt about a transaction in its first read may be untrue for its second.

// payment is a transfer to two payees, in three ranges.
type payment struct{ payer, payee, otherPayee string }

func (l *lab) newPayment(c *txnkv.Client) payment {
	n := l.nonces.Add(1)
	p := payment{fmt.Sprint("k0/payer/", n), fmt.Sprint("k3/payee/", n), fmt.Sprint("k6/payee/", n)}
	l.retry("opening accounts", func() error {
		return l.commit(c, p.payer, "100", p.payee, "100", p.otherPayee, "100")
	})
	l.balances(c, accountPair{p.payee, p.otherPayee}) // This resolves their locks.
	return p
}

// payHalf is a gateway that commits only the payer, and leaves the payees locked. It calls
// whileLocked just before, and returns a timestamp between the payment's start and its commit.
func (l *lab) payHalf(p payment, whileLocked func()) (earlier uint64, err error) {
	dying := l.newTxnClient()
	defer dying.Close()
	whileLocked = sync.OnceFunc(whileLocked)
	dying.SetTiKVClient(commitTap{dying.GetTiKVClient(),
		func(key string, send sendFunc) (*tikvrpc.Response, error) {
			if strings.Contains(key, "payee") {
				return nil, context.Canceled
			}
			whileLocked()
			return send()
		}})
	txn, err := dying.Begin()
	if err != nil {
		return 0, err
	}
	must(txn.Set([]byte(p.payer), []byte("80")))
	must(txn.Set([]byte(p.payee), []byte("110")))
	must(txn.Set([]byte(p.otherPayee), []byte("110")))
	earlier = l.timestamp(dying)
	l.fault("a gateway commits only %s", p.payer)
	return earlier, txn.Commit(l.load)
}

// expectIn records the read unless it fails.
func (l *lab) expectIn(snapshot *txnsnapshot.KVSnapshot, what, key, want string) error {
	sent := l.now()
	entry, err := snapshot.Get(l.load, []byte(key))
	if err == nil {
		l.compare(kindOutcome, sent, key+" in a snapshot "+what, string(entry.Value), want)
	}
	return err
}

func moveSnapshotsBack(l *lab) {
	c := l.newTxnClient()
	for range 5 {
		l.retry("moving a snapshot back", func() error {
			p := l.newPayment(c)
			earlier, err := l.payHalf(p, func() {})
			if err != nil {
				return err
			}
			snapshot := c.GetSnapshot(l.timestamp(c))
			err = l.expectIn(snapshot, "after a commit", p.payee, "110")
			snapshot.SetSnapshotTS(earlier)
			return errors.Join(err, l.expectIn(snapshot, "that was moved back", p.payer, "100"),
				l.expectIn(snapshot, "that was moved back", p.otherPayee, "100"))
		})
	}
}

// rereadLatestVersions passes over a payment's lock, and reads again once that has committed.
func rereadLatestVersions(l *lab) {
	c := l.newTxnClient()
	for range 5 {
		l.retry("reading the latest version twice", func() error {
			p := l.newPayment(c)
			snapshot := c.GetSnapshot(math.MaxUint64)
			var firstErr error
			_, err := l.payHalf(p, func() {
				firstErr = l.expectIn(snapshot, "of the latest version", p.payee, "100")
			})
			if err != nil {
				return err
			}
			err = l.expectIn(snapshot, "of the latest version", p.otherPayee, "110")
			return errors.Join(firstErr, err)
		})
	}
}
