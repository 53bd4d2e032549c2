package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	pd "github.com/tikv/pd/client"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
)

// The scenario in this file gives calls deadlines so short that many expire on the way, as those of
// a busy gateway do. A call may then fail, but no other call may get a wrong answer.

const constantKey = "k0/constant"

// hastyContext draws deadlines from microseconds to a second, so that on any machine some calls
// expire as they are queued, and others live to get the wrong answer.
func (l *lab) hastyContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(l.load, rand.N(anyOf(20*time.Microsecond, 300*time.Microsecond,
		5*time.Millisecond, second)))
}

// unluckyContext ends when it is consulted for the second time. For PD's client that is just after
// the request has been queued, where a real deadline falls about once in some thousand calls.
type unluckyContext struct {
	context.Context
	cancel    context.CancelFunc
	consulted atomic.Int32
}

func (c *unluckyContext) Done() <-chan struct{} {
	if c.consulted.Add(1) == 2 {
		c.cancel()
	}
	return c.Context.Done()
}

// callWrappedWithDeadlines uses PD's client as docs/pd-compatibility.md says to.
func callWrappedWithDeadlines(l *lab) {
	l.callHastily(l.newStockClient())
}

func (l *lab) callHastily(stock pd.Client) {
	txns := l.newDB()
	l.retry("writing the key", func() error { return l.commit(txns, constantKey, "100") })
	ours, err := client.Dial(l.load, l.seeds(), l.options("gateway")...)
	must(err)
	for range 8 {
		l.every(4*time.Millisecond, func() {
			ctx, cancel := l.hastyContext()
			defer cancel()
			o := op{Kind: kindTimestamp, Via: "hasty", Sent: l.now()}
			ts, err := ours.Timestamp(ctx)
			o.Value = uint64(ts)
			o.OK = err == nil
			l.add(o)
		})
		l.every(time.Millisecond, func() {
			ctx, cancel := l.hastyContext()
			defer cancel()
			if rand.N(10) == 0 {
				ctx = &unluckyContext{Context: ctx, cancel: cancel}
			}
			o := op{Kind: kindHasty, Sent: l.now()}
			physical, logical, err := stock.GetTS(ctx)
			o.Value = uint64(physical<<18 | logical)
			o.OK = err == nil
			l.add(o)
			if o.OK && (o.Value == 0 || rand.N(20) == 0) {
				l.readConstant(txns, o.Value)
			}
		})
	}
	// The stock client gives out 0 only now and then, so that case is also made on purpose.
	l.every(second, func() { l.readConstant(txns, 0) })
}

func (l *lab) readConstant(c *txn.DB, ts uint64) {
	sent := l.now()
	ctx, cancel := context.WithTimeout(l.load, requestTimeout)
	defer cancel()
	value, err := c.Snapshot(client.Timestamp(ts)).Get(ctx, []byte(constantKey))
	if err == nil {
		l.compare(kindConstant, sent, fmt.Sprint("a read at timestamp ", ts), string(value), "100")
	}
}

// judgeHastyTimestamps is judgeOrder for the stock client's calls with deadlines. It is a judge of
// its own so that a fault in that client cannot hide one in the servers.
func judgeHastyTimestamps(r *record, fail failFunc) {
	hasty := r.answered(kindHasty)
	eachAfter(append(r.answered(kindTimestamp), hasty...), hasty, func(highest, o op) {
		if o.Value <= highest.Value {
			fail(o.Got, "%+v is not above %+v", o, highest)
		}
	})
}
