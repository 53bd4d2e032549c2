package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/txn"
)

// In the scenario of this file, gateways pay between the same two accounts without a pause. Some
// take longer over each payment, as in a far zone, and would always lose if nobody gave way.

// Each payment adds one to both of these, which are in different ranges.
var (
	paidKey     = []byte("k1/paid")
	receivedKey = []byte("k6/received")
)

// mostOvertakers is how many later payments may pass one that waits for longer than longestStall.
// That is two of each other gateway, since a transaction asks for a turn after two losses.
const mostOvertakers = 10

func (l *lab) payContended(ctx context.Context, c *txn.DB, via string, delay time.Duration) {
	o := op{Kind: kindPayment, Via: via, Sent: l.now()}
	err := c.Update(ctx, func(t *txn.Txn) error {
		found, err := t.BatchGet(ctx, [][]byte{paidKey, receivedKey})
		if err != nil {
			return err
		}
		paid := number(found[string(paidKey)])
		received := number(found[string(receivedKey)])
		l.compare(kindOutcome, o.Sent, "what was received", received, paid)
		time.Sleep(delay)
		o.Value = paid + 1
		t.Put(paidKey, digits(o.Value))
		t.Put(receivedKey, digits(o.Value))
		return nil
	})
	o.OK = err == nil
	l.add(o)
}

// judgeFairness also counts the payments that failed, or were still waiting at the end.
func judgeFairness(r *record, fail failFunc) {
	paid := r.answered(kindPayment)
	for _, o := range r.Ops {
		if o.Kind != kindPayment || o.Got-o.Sent <= longestStall {
			continue
		}
		overtakers := 0
		for _, other := range paid {
			if other.Via != o.Via && other.within(o.Sent, o.Got) {
				overtakers++
			}
		}
		if overtakers > mostOvertakers {
			fail(o.Got, "%s waited for %v, while %d later payments were made",
				o.Via, o.Got-o.Sent, overtakers)
		}
	}
}

// contendForAccounts has gateways die while they wait for a turn, and then a node that keeps turns.
func contendForAccounts(l *lab) {
	ctx, stop := context.WithCancel(l.load)
	defer stop()
	var gateways sync.WaitGroup
	keepPaying := func(ctx context.Context, c *txn.DB, via string, delay time.Duration) {
		gateways.Go(func() {
			for ctx.Err() == nil {
				l.payContended(ctx, c, via, delay)
			}
		})
	}
	const far = 60 * time.Millisecond
	for i, delay := range []time.Duration{0, 0, 0, far / 3, far} {
		keepPaying(ctx, l.newDB(), fmt.Sprintf("payer%d, which takes %v,", i, delay), delay)
	}
	from := l.now()
	l.hold(12*second, "gateways contend for two accounts")
	for range 3 {
		life, die := context.WithCancel(ctx)
		c := l.newTappedDB(func(call nodeCall) error {
			if life.Err() != nil {
				return errReset
			}
			return call.send()
		})
		keepPaying(life, c, "a payer that dies", far)
		time.Sleep(l.between(second, 2*second))
		l.fault("a contending gateway dies")
		die()
		time.Sleep(longestStall)
	}
	addr, _ := l.leaderOf(string(paidKey) + "/absent")
	for _, m := range l.stores {
		if m.addr() == addr {
			m.kill()
			l.hold(10*second, "the node of a contended account is dead")
			m.start()
		}
	}
	l.addWindow(window{Fact: kindServed, Via: string(kindPayment), Why: "contention",
		From: from, To: l.now()})
	stop()
	gateways.Wait()
	l.settle()
}
