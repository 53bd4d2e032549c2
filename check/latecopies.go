package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tikv/client-go/v2/rawkv"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"
)

// The scenarios in this file play a proxy that breaks a stock client's connection, and later
// delivers the request that it had taken. The client has by then sent the request again.

// lateTap stands between a stock client and the storage nodes. If keep takes a request, by
// returning true, the client is told that its connection broke.
type lateTap struct {
	tikv.Client
	keep func(kind tikvrpc.CmdType, deliver func()) bool
}

func (t lateTap) SendRequest(
	ctx context.Context, addr string, request *tikvrpc.Request, timeout time.Duration,
) (*tikvrpc.Response, error) {
	// The client changes its request for the next try, so the copy must be a deep one.
	encoded, err := request.Req.(message).Marshal()
	must(err)
	body := reflect.New(reflect.TypeOf(request.Req).Elem()).Interface()
	must(body.(interface{ Unmarshal([]byte) error }).Unmarshal(encoded))
	kept := tikvrpc.NewRequest(request.Type, body, request.Context)
	deliver := func() { _, _ = t.Client.SendRequest(context.Background(), addr, kept, timeout) }
	if t.keep(request.Type, deliver) {
		return nil, errors.New("the connection was reset")
	}
	return t.Client.SendRequest(ctx, addr, request, timeout)
}

// heldRequests keeps the next few requests of one kind.
type heldRequests struct {
	mu         sync.Mutex
	kind       tikvrpc.CmdType
	wanted     int
	deliveries []func()
}

func (h *heldRequests) keep(kind tikvrpc.CmdType, deliver func()) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if kind != h.kind || len(h.deliveries) >= h.wanted {
		return false
	}
	h.deliveries = append(h.deliveries, deliver)
	return true
}

// next returns what has been kept so far, and begins to keep others.
func (h *heldRequests) next(kind tikvrpc.CmdType, wanted int) (deliveries []func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	deliveries = h.deliveries
	h.kind = kind
	h.wanted = wanted
	h.deliveries = nil
	return deliveries
}

// lateWrite is a call that changes a key, and the kind of its request that comes late.
type lateWrite struct {
	kind tikvrpc.CmdType
	call func(key []byte) error
}

func (l *lab) lateWrites(raw *rawkv.Client, txns *txnkv.Client) []lateWrite {
	late := []byte("late")
	end := func(key []byte) []byte { return append(slices.Clone(key), 'z') }
	commit := func(key []byte) error { return l.commit(txns, string(key), "late") }
	return []lateWrite{
		{tikvrpc.CmdRawPut, func(key []byte) error { return raw.Put(l.load, key, late) }},
		{tikvrpc.CmdRawDelete, func(key []byte) error { return raw.Delete(l.load, key) }},
		{tikvrpc.CmdRawBatchPut, func(key []byte) error {
			return raw.BatchPut(l.load, [][]byte{key}, [][]byte{late})
		}},
		{tikvrpc.CmdRawBatchDelete, func(key []byte) error {
			return raw.BatchDelete(l.load, [][]byte{key})
		}},
		{tikvrpc.CmdRawCompareAndSwap, func(key []byte) error {
			_, _, err := raw.CompareAndSwap(l.load, key, []byte("1"), late)
			return err
		}},
		{tikvrpc.CmdRawDeleteRange, func(key []byte) error {
			return raw.DeleteRange(l.load, key, end(key))
		}},
		{tikvrpc.CmdDeleteRange, func(key []byte) error {
			_, err := txns.DeleteRange(l.load, key, end(key), 1)
			return err
		}},
		{tikvrpc.CmdPrewrite, commit},
		{tikvrpc.CmdCommit, commit},
	}
}

// deliverLateCopies holds back the first one or two copies of each kind of write. Once the call has
// succeeded, the key gets its old value again, and the copies arrive, the later one first. They
// must change nothing. A call that ends in an error may take effect at any time, and is not judged.
func deliverLateCopies(l *lab) {
	l.insist("pause") // A leader that is new to its range may refuse all that is sent again.
	l.settleStores()
	var held heldRequests
	raw := l.newRawClient()
	raw.SetAtomicForCAS(true)
	rawkv.ClientProbe{Client: raw}.SetRPCClient(lateTap{tikv.NewRPCClient(), held.keep})
	txns := l.newTxnClient()
	txns.SetTiKVClient(lateTap{txns.GetTiKVClient(), held.keep})
	otherRaw := l.newRawClient()
	otherRaw.SetAtomicForCAS(true)
	otherTxns := l.newTxnClient()
	set := func(key string) {
		l.retry("writing "+key, func() error {
			return errors.Join(otherRaw.Put(l.load, []byte(key), []byte("1")),
				l.commit(otherTxns, key, "1"))
		})
	}
	for _, write := range l.lateWrites(raw, txns) {
		for _, copies := range []int{1, 2} {
			what := fmt.Sprintf("%d late copies of %v", copies, write.kind)
			l.retry("a call that succeeds with "+what, func() error {
				key := fmt.Sprintf("k%d/late/%09d", l.rand.IntN(registers), l.nonces.Add(1))
				set(key)
				held.next(write.kind, copies)
				err := write.call([]byte(key))
				deliveries := held.next(0, 0)
				if err != nil || len(deliveries) < copies {
					return fmt.Errorf("%d were held, and the error was %v", len(deliveries), err)
				}
				set(key)
				l.fault("deliver %s", what)
				for _, deliver := range slices.Backward(deliveries) {
					deliver()
				}
				l.expectRaw(otherRaw, "after "+what, key, "1")
				sent := l.now()
				l.compare(kindConstant, sent, "the transactional key "+key+" after "+what,
					l.balances(otherTxns, accountPair{key, key}), "1 1")
				return nil
			})
		}
	}
	l.insist("resume")
}

// transferWithLateCopies adds tellers of whose requests, of every kind, one in ten is held back.
// It then arrives at once, as if only its answer were lost, or up to 5 s late.
func transferWithLateCopies(l *lab) {
	for teller := range tellers {
		c := l.newTxnClient()
		c.SetTiKVClient(lateTap{c.GetTiKVClient(), func(_ tikvrpc.CmdType, deliver func()) bool {
			if rand.N(10) > 0 {
				return false
			}
			time.AfterFunc(anyOf(0, rand.N(second/2), rand.N(5*second)), deliver)
			return true
		}})
		l.every(40*time.Millisecond, func() { l.transfer(c, tellerKey(teller)) })
	}
}

// deletePrimaries deletes the span of the payers, which are the primary keys, after gateways that
// died before or after their first commit. A payee must get exactly what its gateway was told. A
// copy of each prewrite arrives after the deletion, and must bring no payer back.
func deletePrimaries(l *lab) {
	c := l.newTxnClient()
	dying := l.newTxnClient()
	var diesEarly atomic.Bool
	var prewrites heldRequests
	prewrites.next(tikvrpc.CmdPrewrite, 1000)
	copying := lateTap{dying.GetTiKVClient(), func(kind tikvrpc.CmdType, deliver func()) bool {
		prewrites.keep(kind, deliver)
		return false
	}}
	dying.SetTiKVClient(commitTap{copying,
		func(key string, send sendFunc) (*tikvrpc.Response, error) {
			if diesEarly.Load() || strings.Contains(key, "payee") {
				return nil, context.Canceled
			}
			return send()
		}})
	var pairs []accountPair
	var told []error
	for i := range 16 {
		p := l.newAccountPair(c)
		diesEarly.Store(i%4 == 0)
		pairs = append(pairs, p)
		told = append(told, l.commit(dying, p.payer, "90", p.payee, "110"))
	}
	deleteAll := func(name string) {
		l.fault("delete every %s", name)
		for prefix := range registers {
			start := fmt.Sprintf("k%d/%s", prefix, name)
			l.retry("deleting a span", func() error {
				_, err := c.DeleteRange(l.load, []byte(start+"/"), []byte(start+"0"), 1)
				return err
			})
		}
	}
	deleteAll("payer")
	for i, p := range pairs[:len(pairs)/2] {
		sent := l.now()
		balances := l.balances(c, p)
		want := " 100"
		if told[i] == nil {
			want = " 110"
		}
		question := fmt.Sprintf("a payer was deleted, and its gateway's error was %.100v", told[i])
		l.compare(kindOutcome, sent, question, balances, want)
	}
	deleteAll("payee") // Half of them are still locked.
	for _, deliver := range prewrites.next(0, 0) {
		deliver()
	}
	for _, p := range pairs {
		sent := l.now()
		l.compare(kindOutcome, sent, "two deleted keys after late prewrites", l.balances(c, p), " ")
	}
}
