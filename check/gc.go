package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"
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

func (l *lab) newAccountPair(c *txnkv.Client) accountPair {
	n := l.nonces.Add(1)
	half := registers / 2
	p := accountPair{
		payer: fmt.Sprintf("k%d/payer/%d", l.rand.IntN(half), n),
		payee: fmt.Sprintf("k%d/payee/%d", half+l.rand.IntN(half), n),
	}
	l.retry("opening accounts", func() error { return l.commit(c, p.payer, "100", p.payee, "100") })
	l.balances(c, p) // This resolves the payee's lock, if it still has one.
	return p
}

func (l *lab) balances(c *txnkv.Client, p accountPair) (balances string) {
	l.retry("reading both accounts", func() error {
		txn, err := c.Begin()
		if err != nil {
			return err
		}
		found, err := txn.BatchGet(l.load, [][]byte{[]byte(p.payer), []byte(p.payee)})
		balances = fmt.Sprintf("%s %s", found[p.payer].Value, found[p.payee].Value)
		return err
	})
	return balances
}

// judgeTransfer records whether the accounts agree with what their gateway was told.
func (l *lab) judgeTransfer(c *txnkv.Client, p accountPair, how string, told error) {
	sent := l.now()
	balances := l.balances(c, p)
	want := beforeTransfer
	if told == nil || (tikverr.IsErrorUndetermined(told) && balances != beforeTransfer) {
		want = afterTransfer
	}
	question := fmt.Sprintf("%s, and its gateway's error was %.100v", how, told)
	l.compare(kindOutcome, sent, question, balances, want)
}

type sendFunc func() (*tikvrpc.Response, error)

// commitTap stands between a stock client and the storage nodes, for commits only.
type commitTap struct {
	tikv.Client
	commit func(firstKey string, send sendFunc) (*tikvrpc.Response, error)
}

func (t commitTap) SendRequest(
	ctx context.Context, addr string, request *tikvrpc.Request, timeout time.Duration,
) (*tikvrpc.Response, error) {
	send := func() (*tikvrpc.Response, error) {
		return t.Client.SendRequest(ctx, addr, request, timeout)
	}
	if request.Type != tikvrpc.CmdCommit {
		return send()
	}
	return t.commit(string(request.Commit().Keys[0]), send)
}

// collect overwrites each payer with its own balance, moves the safe point past that, and gives the
// nodes time to collect. Beside a gateway that has died, the nodes may refuse to.
func (l *lab) collect(c *txnkv.Client, pairs []accountPair, move func(safePoint uint64) error) {
	for _, p := range pairs {
		l.retry("overwriting a primary key", func() error {
			txn, err := c.Begin()
			if err != nil {
				return err
			}
			entry, err := txn.Get(l.load, []byte(p.payer))
			if err != nil {
				return err
			}
			must(txn.Set([]byte(p.payer), entry.Value))
			return txn.Commit(l.load)
		})
	}
	l.fault("move the GC safe point")
	err := move(l.timestamp(c))
	l.hold(collectWithin, fmt.Sprint("old versions are collected, and the error was ", err))
}

func (l *lab) timestamp(c *txnkv.Client) (ts uint64) {
	l.retry("taking a timestamp", func() (err error) {
		ts, err = c.GetTimestamp(l.load)
		return err
	})
	return ts
}

// collectBesideDeadGateways has half of the gateways die before their first commit, and the others
// once they have been told that their transfer is done.
func collectBesideDeadGateways(l *lab) {
	c := l.newTxnClient()
	dying := l.newTxnClient()
	var diesEarly atomic.Bool
	dying.SetTiKVClient(commitTap{dying.GetTiKVClient(),
		func(key string, send sendFunc) (*tikvrpc.Response, error) {
			if diesEarly.Load() || strings.Contains(key, "payee") {
				return nil, context.Canceled
			}
			return send()
		}})
	var pairs []accountPair
	var told []error
	for i := range 12 {
		p := l.newAccountPair(c)
		diesEarly.Store(i%2 == 0)
		pairs = append(pairs, p)
		told = append(told, l.commit(dying, p.payer, "90", p.payee, "110"))
	}
	l.collect(c, pairs, func(safePoint uint64) error {
		_, err := c.GetPDClient().UpdateGCSafePoint(l.load, safePoint)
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
	c := l.newTxnClient()
	p := l.newAccountPair(c)
	stalling := l.newTxnClient()
	committed := make(chan struct{})
	collected := make(chan struct{})
	var hasStalled atomic.Bool
	stalling.SetTiKVClient(commitTap{stalling.GetTiKVClient(),
		func(_ string, send sendFunc) (*tikvrpc.Response, error) {
			reply, err := send()
			if err != nil {
				return nil, err
			}
			if refusal, _ := reply.GetRegionError(); refusal != nil || hasStalled.Swap(true) {
				return reply, nil
			}
			close(committed)
			<-collected
			return nil, errors.New("the reply was lost")
		}})
	told := make(chan error, 1)
	go func() { told <- l.commit(stalling, p.payer, "90", p.payee, "110") }()
	select {
	case <-committed:
	case err := <-told:
		panic(abandoned{"harness", fmt.Sprint("the transfer never got to its commit: ", err)})
	}
	l.collect(c, []accountPair{p}, func(safePoint uint64) error {
		_, err := c.GC(l.load, safePoint)
		return err
	})
	close(collected)
	l.judgeTransfer(c, p, "a commit was repeated after GC", <-told)
}

// deleteBeforeGC writes keys twice, and deletes every other one while a node is away. Neither a
// collection nor that node's return may bring an old value back.
func deleteBeforeGC(l *lab) {
	c := l.newTxnClient()
	var pairs []accountPair
	for range 40 {
		p := l.newAccountPair(c)
		l.retry("overwriting", func() error { return l.commit(c, p.payer, "90", p.payee, "110") })
		pairs = append(pairs, p)
	}
	away := l.shuffled(l.stores)[0]
	away.powerOff()
	for _, p := range pairs {
		l.retry("deleting", func() error {
			txn, err := c.Begin()
			if err != nil {
				return err
			}
			must(txn.Delete([]byte(p.payer)))
			return txn.Commit(l.load)
		})
	}
	readAll := func(l *lab) {
		for _, p := range pairs {
			sent := l.now()
			l.compare(kindConstant, sent, "a deleted key and another", l.balances(c, p), " 110")
		}
	}
	collect := func(l *lab) {
		l.collect(c, nil, func(safePoint uint64) error {
			_, err := c.GC(l.load, safePoint)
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
