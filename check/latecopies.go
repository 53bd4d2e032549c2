package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/txn"
)

// The scenarios in this file play a proxy that breaks a client's connection, and later
// delivers the request that it had taken. The client has by then sent the request again.

// heldRequests keeps the next few requests of one method.
type heldRequests struct {
	mu         sync.Mutex
	method     string
	wanted     int
	deliveries []func()
}

// keep reports whether it has taken the request.
func (h *heldRequests) keep(call nodeCall) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if call.method != h.method || len(h.deliveries) >= h.wanted {
		return false
	}
	h.deliveries = append(h.deliveries, call.deliver)
	return true
}

// tap tells the client that its connection broke, for each request that is kept.
func (h *heldRequests) tap(call nodeCall) error {
	if h.keep(call) {
		return errReset
	}
	return call.send()
}

// next returns what has been kept so far, and begins to keep others.
func (h *heldRequests) next(method string, wanted int) (deliveries []func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	deliveries = h.deliveries
	h.method = method
	h.wanted = wanted
	h.deliveries = nil
	return deliveries
}

// lateWrite is a call that changes a key, and the method of its request that comes late.
type lateWrite struct {
	name, method string
	call         func(ctx context.Context, c *txn.DB, key []byte) error
}

func lateWrites() (writes []lateWrite) {
	for _, method := range []string{"KvPrewrite", "KvCommit"} {
		writes = append(writes, []lateWrite{
			{"Put", method, func(ctx context.Context, c *txn.DB, key []byte) error {
				return c.Put(ctx, key, []byte("late"))
			}},
			{"Delete", method, func(ctx context.Context, c *txn.DB, key []byte) error {
				return c.Delete(ctx, key)
			}},
			{"CompareAndSwap", method, func(ctx context.Context, c *txn.DB, key []byte) error {
				_, _, err := c.CompareAndSwap(ctx, key, []byte("1"), []byte("late"))
				return err
			}},
			{"DeleteSpan", method, func(ctx context.Context, c *txn.DB, key []byte) error {
				_, err := c.DeleteSpan(ctx, key, append(slices.Clone(key), 'z'))
				return err
			}},
		}...)
	}
	return writes
}

// deliverLateCopies holds back the first one or two copies of each kind of write. Once the call has
// succeeded, the key gets its old value again, and the copies arrive, the later one first. They
// must change nothing.
func deliverLateCopies(l *lab) {
	l.insist("pause") // A copy shows nothing unless its node still leads.
	l.settleStores()
	var held heldRequests
	c := l.newTappedDB(held.tap)
	other := l.newDB()
	for _, write := range lateWrites() {
		for _, copies := range []int{1, 2} {
			what := fmt.Sprintf("%d late copies of %s in %s", copies, write.method, write.name)
			l.retry("a call that succeeds with "+what, func() error {
				key := fmt.Appendf(nil, "k%d/late/%09d", l.rand.IntN(registers), l.nonces.Add(1))
				l.put(other, key, []byte("1"))
				held.next(write.method, copies)
				err := write.call(l.load, c, key)
				deliveries := held.next("", 0)
				if err != nil || len(deliveries) < copies {
					return fmt.Errorf("%d were held, and the error was %v", len(deliveries), err)
				}
				l.put(other, key, []byte("1"))
				l.fault("deliver %s", what)
				for _, deliver := range slices.Backward(deliveries) {
					deliver()
				}
				l.expectValue(other, "after "+what, string(key), "1")
				return nil
			})
		}
	}
	l.insist("resume")
}

// deliverFirstTries holds back every try of a write until its caller gives up. The caller repeats
// it, through the same client or another, and then gives the key its old value again. The first
// tries arrive, and must change nothing.
func deliverFirstTries(l *lab) {
	l.insist("pause")
	l.settleStores()
	var held heldRequests
	c := l.newTappedDB(held.tap)
	other := l.newDB()
	for _, write := range lateWrites() {
		for _, repeater := range []*txn.DB{c, other} {
			what := fmt.Sprintf("a late first try of %s in %s", write.method, write.name)
			key := fmt.Appendf(nil, "k%d/first-try/%09d", l.rand.IntN(registers), l.nonces.Add(1))
			l.put(c, key, []byte("1"))
			held.next(write.method, 1000)
			ctx, cancel := context.WithTimeout(l.load, requestTimeout)
			err := write.call(ctx, c, key)
			cancel()
			deliveries := held.next("", 0)
			if len(deliveries) == 0 {
				panic(abandoned{"harness", fmt.Sprintf("%s was not held: %v", what, err)})
			}
			l.fault("hold %s, whose caller is told: %.100v", what, err)
			l.retry("repeating a write", func() error { return write.call(l.load, repeater, key) })
			l.put(other, key, []byte("1"))
			for _, deliver := range deliveries {
				deliver()
			}
			l.expectValue(other, "after "+what, string(key), "1")
		}
	}
	l.insist("resume")
}

// transferWithLateCopies adds tellers of whose requests, of every kind, one in ten is held back.
// It then arrives at once, as if only its answer were lost, or up to 5 s late.
func transferWithLateCopies(l *lab) {
	for teller := range tellers {
		c := l.newTappedDB(func(call nodeCall) error {
			if rand.N(10) > 0 {
				return call.send()
			}
			time.AfterFunc(anyOf(0, rand.N(second/2), rand.N(5*second)), call.deliver)
			return errReset
		})
		l.every(40*time.Millisecond, func() { l.transfer(c, tellerKey(teller)) })
	}
}

// deletePrimaries deletes the span of the payers, which are the primary keys, after gateways that
// died before or after their first commit. A payee must get exactly what its gateway was told. A
// copy of each prewrite arrives after the deletion, and must bring no payer back.
func deletePrimaries(l *lab) {
	c := l.newDB()
	var prewrites heldRequests
	prewrites.next("KvPrewrite", 1000)
	keep := func(call nodeCall) { prewrites.keep(call) }
	var pairs []accountPair
	var told []error
	for i := range 16 {
		p := l.newAccountPair(c)
		fatalKey := afterPrimary
		if i%4 == 0 {
			fatalKey = beforePrimary
		}
		pairs = append(pairs, p)
		told = append(told, l.commitAndDie(fatalKey, keep, p.payer, "90", p.payee, "110"))
	}
	deleteAll := func(name string) {
		l.fault("delete every %s", name)
		for prefix := range registers {
			start := fmt.Sprintf("k%d/%s", prefix, name)
			l.retry("deleting a span", func() error {
				_, err := c.DeleteSpan(l.load, []byte(start+"/"), []byte(start+"0"))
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
	for _, deliver := range prewrites.next("", 0) {
		deliver()
	}
	for _, p := range pairs {
		sent := l.now()
		l.compare(kindOutcome, sent, "two deleted keys after late prewrites", l.balances(c, p), " ")
	}
}
