package main

import (
	"errors"
	"fmt"
	"sync"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
)

// The scenario in this file reads twice through one client. What that has
// learnt about a transaction in its first read may be untrue for its second.

// payment is a transfer to two payees, in three ranges.
type payment struct{ payer, payee, otherPayee string }

func (l *lab) newPayment(c *txn.DB) payment {
	n := l.nonces.Add(1)
	p := payment{fmt.Sprint("k0/payer/", n), fmt.Sprint("k3/payee/", n), fmt.Sprint("k6/payee/", n)}
	l.retry("opening accounts", func() error {
		return l.commit(c, p.payer, "100", p.payee, "100", p.otherPayee, "100")
	})
	return p
}

// payHalf is a gateway that commits only the payer, and leaves the payees locked. It returns a
// timestamp between the payment's start and its commit.
func (l *lab) payHalf(c *txn.DB, p payment) (earlier uint64, err error) {
	takeEarlier := sync.OnceFunc(func() { earlier = l.timestamp(c) })
	l.fault("a gateway commits only %s", p.payer)
	err = l.commitAndDie(afterPrimary, func(nodeCall) { takeEarlier() },
		p.payer, "80", p.payee, "110", p.otherPayee, "110")
	return earlier, err
}

// expectAt records the read unless it fails.
func (l *lab) expectAt(c *txn.DB, ts uint64, what, key, want string) error {
	sent := l.now()
	value, err := c.Snapshot(client.Timestamp(ts)).Get(l.load, []byte(key))
	if err == nil {
		l.compare(kindOutcome, sent, key+" in a snapshot "+what, string(value), want)
	}
	return err
}

// readAroundCommits reads a payment after its commit and then before it, or the other way round.
func readAroundCommits(l *lab) {
	c := l.newDB()
	for i := range 10 {
		l.retry("reading around a commit", func() error {
			p := l.newPayment(c)
			earlier, err := l.payHalf(c, p)
			if err != nil {
				return err
			}
			later := l.timestamp(c)
			if i%2 == 0 {
				return errors.Join(l.expectAt(c, later, "after a commit", p.payee, "110"),
					l.expectAt(c, earlier, "before a commit", p.payer, "100"),
					l.expectAt(c, earlier, "before a commit", p.otherPayee, "100"))
			}
			return errors.Join(l.expectAt(c, earlier, "before a commit", p.payee, "100"),
				l.expectAt(c, later, "after a commit", p.otherPayee, "110"))
		})
	}
}
