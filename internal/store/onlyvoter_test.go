package store

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// hangDisks holds up the nodes' loops. They still answer the probes that need no sync.
func (c *cluster) hangDisks(hosts ...*host) (release func()) {
	released := make(chan struct{})
	for _, h := range hosts {
		hangs := make(chan struct{})
		go h.inspect(func(*node) { close(hangs); <-released })
		<-hangs
	}
	return func() { close(released) }
}

// The notaries' disks hang, but they answer the rounds of the reads that run beside the write.
// Then the power fails, and the voter's disk is put back. No notary has a mark to expose it.
func TestAnOnlyVoterAnswersNoWriteThatItCouldForgetUnseen(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	key := testKey(0)
	c.forget()
	c.lead(key, 1)
	c.shrink(key, 3)
	c.shrink(key, 2)
	c.write(key, "", "old")
	r := c.routeTo(key)
	var putBack []func()
	for _, h := range c.hosts {
		putBack = append(putBack, h.saveMachine())
	}
	release := c.hangDisks(c.hosts[1:]...)
	var isOver, wasSeen atomic.Bool
	go func() {
		_, err := c.swap(r, key, "old", "new")
		wasSeen.CompareAndSwap(false, err == nil)
		isOver.Store(true)
	}()
	for ; !isOver.Load(); time.Sleep(10 * time.Millisecond) {
		_, _ = c.readAt(r, 1, boundAfter(0, 'y')) // Only its round matters.
	}
	if wasSeen.Load() {
		t.Error("a write was acknowledged that no notary has synced")
	}
	release()
	if !wasSeen.Load() {
		c.put(key, []byte("last"), 5*time.Second)
		c.expect(key, "last")
		return
	}
	for i, h := range c.hosts {
		h.cutPower()
		putBack[i]() // The notaries had synced nothing since.
		h.reboot()
	}
	for _, h := range c.hosts {
		h.launch()
	}
	c.watch(r, key, "new")
}

// Nothing else ends the wait: the leader's peers are alive, and no other leader can tell it.
func TestAWriteEndsWhenItsNodesNotariesAreSilent(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newClusterForPartitions(t, 3, 1)
	key := testKey(0)
	c.lead(key, 1)
	c.write(key, "", "old")
	c.mute(1, 2, 3)
	var hasEnded atomic.Bool
	c.hosts[0].inspect(func(n *node) {
		r := n.replicaAt(key)
		write := wire.Proposal{Version: versionOf(r.Region), Write: anyWrite(key)}
		n.propose(r, write, func(o outcome) { hasEnded.Store(o.err != nil) })
	})
	if !within(15*time.Second, hasEnded.Load) {
		t.Fatal("the write still waits")
	}
}
