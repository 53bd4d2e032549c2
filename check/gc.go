package main

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
)

// The scenario in this file collects old versions beside gateways that fail in the middle of a
// commit. The version of a transaction's primary key is the only record of its outcome, so each
// transfer's primary is overwritten before the safe point moves.

const (
	beforeTransfer = "100 100"
	afterTransfer  = "90 110"

	// collectWithin is how long the nodes get to collect. They may also keep the versions.
	collectWithin = 25 * second
)

// accountPair is two accounts in different ranges, which make one transfer. The payer is its
// primary key.
type accountPair struct{ payer, payee string }

func (l *lab) newAccountPair(c *txn.DB) accountPair {
	n := l.nonces.Add(1)
	half := registers / 2
	p := accountPair{
		payer: fmt.Sprintf("k%d/payer/%d", l.rand.IntN(half), n),
		payee: fmt.Sprintf("k%d/payee/%d", half+l.rand.IntN(half), n),
	}
	l.retry("opening accounts", func() error { return l.commit(c, p.payer, "100", p.payee, "100") })
	return p
}

func (l *lab) balances(c *txn.DB, p accountPair) (balances string) {
	l.retry("reading both accounts", func() error {
		found, err := l.getBatch(c, [][]byte{[]byte(p.payer), []byte(p.payee)})
		balances = fmt.Sprintf("%s %s", found[p.payer], found[p.payee])
		return err
	})
	return balances
}

// judgeTransfer records whether the accounts agree with what their gateway was told.
func (l *lab) judgeTransfer(c *txn.DB, p accountPair, how string, told error) {
	sent := l.now()
	balances := l.balances(c, p)
	want := beforeTransfer
	if told == nil || (errors.Is(told, txn.ErrUndetermined) && balances != beforeTransfer) {
		want = afterTransfer
	}
	question := fmt.Sprintf("%s, and its gateway's error was %.100v", how, told)
	l.compare(kindOutcome, sent, question, balances, want)
}

// collect overwrites each payer with its own balance, moves the safe point past that, and gives the
// nodes time to collect. Beside a gateway that has died, the nodes may refuse to.
func (l *lab) collect(c *txn.DB, pairs []accountPair, move func(safePoint uint64) error) {
	for _, p := range pairs {
		l.overwrite(c, p.payer)
	}
	l.fault("move the GC safe point")
	err := move(l.timestamp(c))
	l.hold(collectWithin, fmt.Sprint("old versions are collected, and the error was ", err))
}

// overwrite gives a key a new version with the same value.
func (l *lab) overwrite(c *txn.DB, key string) {
	l.retry("overwriting a primary key", func() error {
		return c.Update(l.load, func(t *txn.Txn) error {
			balance, err := t.Get(l.load, []byte(key))
			t.Put([]byte(key), balance)
			return err
		})
	})
}

func (l *lab) timestamp(c *txn.DB) uint64 {
	var ts client.Timestamp
	l.retry("taking a timestamp", func() (err error) {
		ts, err = c.Timestamp(l.load)
		return err
	})
	return uint64(ts)
}

// collectBesideDeadGateways has half of the gateways die before their first commit, and the others
// once their primary key is committed.
func collectBesideDeadGateways(l *lab) {
	c := l.newDB()
	var pairs []accountPair
	var told []error
	for i := range 12 {
		p := l.newAccountPair(c)
		pairs = append(pairs, p)
		told = append(told, l.transferAndDie(p, []string{beforePrimary, afterPrimary}[i%2]))
	}
	l.collect(c, pairs, func(safePoint uint64) error {
		_, err := l.newStockClient().UpdateGCSafePoint(l.load, safePoint)
		m := l.shuffled(l.stores)[0]
		m.kill()
		m.start()
		return err
	})
	for i, p := range pairs {
		l.judgeTransfer(c, p, "a transfer was left unfinished before GC", told[i])
	}
	l.settle()
}

// repeatCommitAfterGC loses the reply to a commit, and stalls the gateway through a proper GC.
func repeatCommitAfterGC(l *lab) {
	c := l.newDB()
	p := l.newAccountPair(c)
	committed := make(chan struct{})
	collected := make(chan struct{})
	var hasStalled atomic.Bool
	stalling := l.newTappedDB(func(call nodeCall) error {
		err := call.send()
		if !call.commits("payer") || !isAccepted(call.reply, err) || hasStalled.Swap(true) {
			return err
		}
		close(committed)
		<-collected
		return errReset
	})
	told := make(chan error, 1)
	go func() { told <- l.commit(stalling, p.payer, "90", p.payee, "110") }()
	select {
	case <-committed:
	case err := <-told:
		panic(abandoned{"harness", fmt.Sprint("the transfer never got to its commit: ", err)})
	}
	l.collect(c, []accountPair{p}, func(safePoint uint64) error {
		_, err := c.GC(l.load, client.Timestamp(safePoint))
		return err
	})
	close(collected)
	l.judgeTransfer(c, p, "a commit was repeated after GC", <-told)
}

// deleteBeforeGC writes keys twice, and deletes every other one while a node is away. Neither a
// collection nor that node's return may bring an old value back.
func deleteBeforeGC(l *lab) {
	c := l.newDB()
	var pairs []accountPair
	for range 40 {
		p := l.newAccountPair(c)
		l.retry("overwriting", func() error { return l.commit(c, p.payer, "90", p.payee, "110") })
		pairs = append(pairs, p)
	}
	away := l.shuffled(l.stores)[0]
	away.powerOff()
	for _, p := range pairs {
		l.retry("deleting", func() error { return c.Delete(l.load, []byte(p.payer)) })
	}
	readAll := func(l *lab) {
		for _, p := range pairs {
			sent := l.now()
			l.compare(kindConstant, sent, "a deleted key and another", l.balances(c, p), " 110")
		}
	}
	collect := func(l *lab) {
		l.collect(c, nil, func(safePoint uint64) error {
			_, err := c.GC(l.load, client.Timestamp(safePoint))
			away.start()
			return err
		})
	}
	for _, step := range steps(collect, storm, collect, killStores) {
		step(l)
		readAll(l)
	}
}

// coordinator returns PD's service at each member, for an admin, and the header that it expects.
func (l *lab) coordinator() (servers []pdpb.PDClient, header *pdpb.RequestHeader) {
	for _, m := range l.members {
		servers = append(servers, pdpb.NewPDClient(l.dial(m.addr(), "admin")))
	}
	l.retry("asking for the cluster's ID", func() error {
		members, err := servers[0].GetMembers(l.load, &pdpb.GetMembersRequest{})
		header = &pdpb.RequestHeader{ClusterId: members.GetHeader().GetClusterId()}
		if err == nil && header.ClusterId == 0 {
			return fmt.Errorf("there is none in %v", members)
		}
		return err
	})
	return servers, header
}

// watchSafePoint keeps reading the safe point at every member. It also keeps raising it to a minute
// ago, and offers it values that are far too low or in the future.
func watchSafePoint(l *lab) {
	servers, header := l.coordinator()
	for _, server := range servers {
		l.every(150*time.Millisecond, func() {
			ctx, cancel := context.WithTimeout(l.load, requestTimeout)
			defer cancel()
			o := op{Kind: kindSafePoint, Sent: l.now()}
			if coin() {
				answer, err := server.GetGCSafePoint(ctx,
					&pdpb.GetGCSafePointRequest{Header: header})
				o.Value = answer.GetSafePoint()
				o.OK = err == nil && answer.GetHeader().GetError() == nil
			} else {
				at := time.Now().Add(anyOf(-time.Minute, -time.Hour, time.Minute))
				answer, err := server.UpdateGCSafePoint(ctx,
					&pdpb.UpdateGCSafePointRequest{Header: header, SafePoint: timestampAt(at)})
				o.Value = answer.GetNewSafePoint()
				o.OK = err == nil && answer.GetHeader().GetError() == nil
			}
			l.add(o)
		})
	}
}

func timestampAt(at time.Time) uint64 { return uint64(at.UnixMilli()) << 18 }

func judgeSafePoints(r *record, fail failFunc) {
	ops := r.answered(kindSafePoint)
	eachAfter(ops, ops, func(highest, o op) {
		if o.Value < highest.Value {
			fail(o.Got, "%+v went back from %+v", o, highest)
		}
	})
	for _, o := range ops {
		if o.Value > timestampAt(r.Began.Add(o.Got+clockSlack)) {
			fail(o.Got, "%+v is in the future", o)
		}
	}
}
