package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/tikv/client-go/v2/rawkv"
)

// The scenario in this file writes through the stock raw client, which sends a write again if it
// gets no answer. Whatever it does on the wire, each of its calls must take effect at most once,
// and a swap that it reports as refused must not take effect at all.

// rawKeyLife is how long the clients stay with one key. A delete of unknown outcome may take effect
// at any later time, and a history with many of those is too costly to check.
const rawKeyLife = 10 * second

func writeRawKeys(l *lab) {
	for range 2 {
		c := l.newRawClient()
		c.SetAtomicForCAS(true)
		for prefix := range registers {
			l.every(8*time.Millisecond, func() { l.swap(c, fmt.Sprintf("k%d/swapped", prefix)) })
			l.every(8*time.Millisecond, func() {
				key := fmt.Sprintf("k%d/batched/%d", prefix, l.now()/rawKeyLife)
				l.putBatch(c, key)
				l.getRaw(c, key)
			})
			for range 2 {
				l.every(8*time.Millisecond, func() {
					key := fmt.Sprintf("k%d/raw/%d", prefix, l.now()/rawKeyLife)
					l.putOrDelete(c, key)
					l.getRaw(c, key)
				})
			}
		}
	}
}

func (l *lab) getRaw(c *rawkv.Client, key string) (value []byte, ok bool) {
	o := op{Kind: kindRawGet, Key: key, Sent: l.now()}
	value, err := c.Get(l.load, []byte(key))
	o.Value = number(value)
	o.OK = err == nil
	l.add(o)
	return value, o.OK
}

func (l *lab) putOrDelete(c *rawkv.Client, key string) {
	o := op{Kind: kindRawPut, Key: key}
	if rand.N(4) == 0 {
		l.write(o, func() error { return c.Delete(l.load, []byte(key)) })
		return
	}
	o.Value = l.nonces.Add(1)
	l.write(o, func() error { return c.Put(l.load, []byte(key), digits(o.Value)) })
}

// putBatch differs from a put in that the client builds its request anew after a region error.
func (l *lab) putBatch(c *rawkv.Client, key string) {
	o := op{Kind: kindRawPut, Key: key, Value: l.nonces.Add(1)}
	l.write(o, func() error {
		return c.BatchPut(l.load, [][]byte{[]byte(key)}, [][]byte{digits(o.Value)})
	})
}

func (l *lab) swap(c *rawkv.Client, key string) {
	old, ok := l.getRaw(c, key)
	if !ok {
		return
	}
	o := op{Kind: kindSwap, Key: key, Value: l.nonces.Add(1), Count: number(old), Sent: l.now()}
	found, isSwapped, err := c.CompareAndSwap(l.load, []byte(key), old, digits(o.Value))
	o.OK = err == nil
	if o.OK && !isSwapped {
		o.Kind = kindNoSwap
		l.add(op{Kind: kindRawGet, Key: key, Value: number(found), Sent: o.Sent, OK: true})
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
	for _, o := range r.answered(kindRawGet) {
		wasRead[o.Value] = true
	}
	for _, o := range r.answered(kindNoSwap) {
		if wasRead[o.Value] {
			fail(o.Got, "reported as refused, and took effect: %+v", o)
		}
	}
	reads := byKey(r.answered(kindRawGet))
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

// judgeRawRegisters checks that the keys which are put and deleted are linearizable.
func judgeRawRegisters(r *record, fail failFunc) {
	isDoubtfulDelete := func(o op) bool { return o.Kind == kindRawPut && !o.OK && o.Value == 0 }
	ops := slices.DeleteFunc(r.registerHistory(kindRawGet, kindRawPut), isDoubtfulDelete)
	for _, o := range r.Ops {
		if isDoubtfulDelete(o) {
			o.Got = never
			ops = append(ops, o)
		}
	}
	isPut := func(o op) bool { return o.Kind == kindRawPut }
	for key, ops := range byKey(ops) {
		if !slices.ContainsFunc(ops, isPut) {
			continue // This key is swapped.
		}
		if result := linearize(ops); result != porcupine.Ok {
			fail(ops[0].Sent, "the linearizability of the raw key %s is: %s", key, result)
		}
	}
}
