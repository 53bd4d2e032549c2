package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/ledgerline/meridian/client/txn"
)

// The scenario in this file writes through package txn, which sends a request again if it
// gets no answer. Whatever it does on the wire, each of its calls must take effect at most once,
// and a swap that it reports as refused or failed must not take effect at all.

// keyLife is how long the clients stay with one key. A delete of unknown outcome may take effect
// at any later time, and a history with many of those is too costly to check.
const keyLife = 10 * second

func writeSingleKeys(l *lab) {
	for range 2 {
		c := l.newDB()
		for prefix := range registers {
			l.every(8*time.Millisecond, func() { l.swap(c, fmt.Sprintf("k%d/swapped", prefix)) })
			l.every(8*time.Millisecond, func() {
				key := fmt.Sprintf("k%d/batched/%d", prefix, l.now()/keyLife)
				l.putBatch(c, key)
				l.getKey(c, key)
			})
			for range 2 {
				l.every(8*time.Millisecond, func() {
					key := fmt.Sprintf("k%d/single/%d", prefix, l.now()/keyLife)
					l.putOrDelete(c, key)
					l.getKey(c, key)
				})
			}
		}
	}
}

func (l *lab) getKey(c *txn.DB, key string) (value []byte, ok bool) {
	o := op{Kind: kindGet, Key: key, Sent: l.now()}
	value, err := c.Get(l.load, []byte(key))
	o.Value = number(value)
	o.OK = err == nil
	l.add(o)
	return value, o.OK
}

func (l *lab) putOrDelete(c *txn.DB, key string) {
	o := op{Kind: kindPut, Key: key}
	if rand.N(4) == 0 {
		l.write(o, func() error { return c.Delete(l.load, []byte(key)) })
		return
	}
	o.Value = l.nonces.Add(1)
	l.write(o, func() error { return c.Put(l.load, []byte(key), digits(o.Value)) })
}

// putBatch writes the key as the second of a transaction, whose primary key is in another range.
func (l *lab) putBatch(c *txn.DB, key string) {
	o := op{Kind: kindPut, Key: key, Value: l.nonces.Add(1)}
	l.write(o, func() error { return l.commit(c, "a/"+key, "1", key, fmt.Sprint(o.Value)) })
}

func (l *lab) swap(c *txn.DB, key string) {
	old, ok := l.getKey(c, key)
	if !ok {
		return
	}
	o := op{Kind: kindSwap, Key: key, Value: l.nonces.Add(1), Count: number(old), Sent: l.now()}
	found, isSwapped, err := c.CompareAndSwap(l.load, []byte(key), old, digits(o.Value))
	o.OK = err == nil
	if o.OK && !isSwapped {
		o.Kind = kindNoSwap
		l.add(op{Kind: kindGet, Key: key, Value: number(found), Sent: o.Sent, OK: true})
	}
	if err != nil && !errors.Is(err, txn.ErrUndetermined) {
		o.Kind = kindNoSwap
		o.OK = true
	}
	l.add(o)
}

// killStores kills one storage node at a time, with requests under way.
func killStores(l *lab) {
	for range 6 {
		m := l.busiestStore()
		m.kill()
		time.Sleep(l.between(second/2, 2*second))
		m.start()
		l.awaitWrites()
		time.Sleep(l.between(second, 2*second))
	}
	l.settle()
}

// pauseMembersBesideDeadStore lets ranges apply writes that they then may not acknowledge.
func pauseMembersBesideDeadStore(l *lab) {
	dead := l.shuffled(l.stores)[0]
	dead.kill()
	for range 2 {
		l.awaitWrites()
		each(l.members, (*machine).pause)
		l.hold(3*second, "the members pause beside a dead storage node")
		each(l.members, (*machine).resume)
	}
	dead.start()
	l.settle()
}

// judgeSwaps relies on every offered value being unique.
func judgeSwaps(r *record, fail failFunc) {
	wasRead := map[uint64]bool{}
	for _, o := range r.answered(kindGet) {
		wasRead[o.Value] = true
	}
	for _, o := range r.answered(kindNoSwap) {
		if wasRead[o.Value] {
			fail(o.Got, "reported as refused, and took effect: %+v", o)
		}
	}
	reads := byKey(r.answered(kindGet))
	for key, swaps := range byKey(r.answered(kindSwap)) {
		replaced := map[uint64]op{}
		for _, o := range swaps {
			if rival, isReplaced := replaced[o.Count]; isReplaced {
				fail(o.Got, "two swaps replaced one value: %+v and %+v", rival, o)
			}
			replaced[o.Count] = o
		}
		for _, o := range reads[key] {
			if swap, isReplaced := replaced[o.Value]; isReplaced && swap.Got < o.Sent {
				fail(o.Got, "%+v found what %+v had replaced", o, swap)
			}
		}
	}
}

// judgeKeys checks that the keys which are put and deleted are linearizable.
func judgeKeys(r *record, fail failFunc) {
	isDoubtfulDelete := func(o op) bool { return o.Kind == kindPut && !o.OK && o.Value == 0 }
	ops := slices.DeleteFunc(r.registerHistory(kindGet, kindPut), isDoubtfulDelete)
	for _, o := range r.Ops {
		if isDoubtfulDelete(o) {
			o.Got = never
			ops = append(ops, o)
		}
	}
	isPut := func(o op) bool { return o.Kind == kindPut }
	for key, ops := range byKey(ops) {
		if !slices.ContainsFunc(ops, isPut) {
			continue // This key is swapped.
		}
		if result := linearize(ops); result != porcupine.Ok {
			fail(ops[0].Sent, "the linearizability of the key %s is: %s", key, result)
		}
	}
}
