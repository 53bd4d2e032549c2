package main

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
)

// The scenarios in this file have reads of storage nodes' tables stall, or fail with EIO. A node
// may then exit or refuse a request, but it must give no wrong value, and must be whole afterwards.
//
// A large value that cannot be compressed fills a block of a table nearly alone. So the size of a
// read tells which value it is for, and a fault can be aimed at that.

const (
	slowValueBytes = 200_000
	badValueBytes  = 100_000
	blockSlack     = 10_000 // A block may have this many bytes besides its large value.
)

// sickDisk stalls the reads of slow values and fails those of bad ones, while it is told to.
type sickDisk struct {
	isStalling, isFailing atomic.Bool
	stalled, failed       atomic.Int64
}

func (d *sickDisk) filter() []unix.SockFilter {
	return []unix.SockFilter{
		{Code: bpfLoad, K: 0}, // The number of the call.
		{Code: bpfJumpIfEqual, K: unix.SYS_PREAD64, Jf: 3},
		{Code: bpfLoad, K: 32}, // Its third argument, which is the size.
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: badValueBytes, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
}

func (d *sickDisk) answer(call systemCall) {
	file, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", call.thread, call.args[0]))
	isFor := func(valueBytes uint64) bool {
		size := call.args[2]
		return strings.HasSuffix(file, ".sst") && size >= valueBytes && size < valueBytes+blockSlack
	}
	switch {
	case d.isFailing.Load() && isFor(badValueBytes):
		d.failed.Add(1)
		call.end(unix.EIO)
	case d.isStalling.Load() && isFor(slowValueBytes):
		d.stalled.Add(1)
		go func() {
			for d.isStalling.Load() {
				time.Sleep(10 * time.Millisecond)
			}
			call.passOn()
		}()
	default:
		call.passOn()
	}
}

func (l *lab) giveSickDisk(stores ...*machine) *sickDisk {
	d := new(sickDisk)
	for _, m := range stores {
		m.stop()
		m.excuse()
		m.kernel = d
		m.start()
	}
	l.settleStores()
	return d
}

func noise(size int) []byte {
	value := make([]byte, size)
	rand.Read(value)
	return value
}

func (l *lab) put(c *txn.DB, key, value []byte) {
	l.retry("writing "+string(key), func() error { return c.Put(l.load, key, value) })
}

// fillMemtables writes enough for the nodes to move all earlier writes into tables.
func (l *lab) fillMemtables(c *txn.DB) {
	for range 10 {
		l.put(c, []byte("z/filler"), make([]byte, 1_000_000))
	}
	time.Sleep(second)
}

// aim repeats a try until it has met its fault so often. A try misses if its value is in a cache.
func (l *lab) aim(times int, try func() (isHit bool)) {
	hits := 0
	for tries := 0; tries < 8 && hits < times; tries++ {
		if try() {
			hits++
		}
	}
	if hits == 0 {
		l.observe("harness", "no read of a table met its fault")
	}
}

// failReadsOfOldValues stalls a read of two keys at its first. Meanwhile the second is overwritten
// and moved to a table, in which its old value cannot be read. Only that value is right.
func failReadsOfOldValues(l *lab) {
	d := l.giveSickDisk(l.stores...)
	c := l.newDB()
	l.aim(3, func() bool { return l.readOldValue(c, d) })
	l.settle()
}

func (l *lab) readOldValue(c *txn.DB, d *sickDisk) (isHit bool) {
	n := l.nonces.Add(1)
	slow := fmt.Appendf(nil, "k1/slow/%d", n)
	bad := fmt.Appendf(nil, "k1/unreadable/%d", n)
	old := noise(badValueBytes)
	l.put(c, slow, noise(slowValueBytes))
	l.fillMemtables(c)
	l.put(c, bad, old)
	snapshot := c.Snapshot(client.Timestamp(l.timestamp(c)))

	l.fault("stall a read, and then fail it")
	d.stalled.Store(0)
	d.failed.Store(0)
	d.isStalling.Store(true)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		sent := l.now()
		values, err := snapshot.BatchGet(l.load, [][]byte{slow, bad})
		if err != nil {
			l.note("the read failed: %.200v", err)
			return
		}
		const right = "the value in the snapshot"
		saw := fmt.Sprintf("%d other bytes", len(values[string(bad)]))
		if bytes.Equal(values[string(bad)], old) {
			saw = right
		}
		l.compare(kindLasting, sent, "a key whose old value could not be read", saw, right)
	}()
	time.Sleep(second)
	l.put(c, bad, []byte("new"))
	l.fillMemtables(c)
	d.isFailing.Store(true)
	d.isStalling.Store(false)
	select {
	case <-ended:
	case <-time.After(3 * second):
	}
	d.isFailing.Store(false)
	<-ended
	l.note("%d reads stalled, and %d failed", d.stalled.Load(), d.failed.Load())
	return d.stalled.Load() > 0 && d.failed.Load() > 0
}

// failReadInApply deletes a key whose value one node cannot read for a moment. There is no node to
// spare, so each range then outlives another node's death only if that one takes part again.
func failReadInApply(l *lab) {
	stores := l.shuffled(l.stores)
	d := l.giveSickDisk(stores[0])
	c := l.newDB()
	l.aim(1, func() bool {
		key := fmt.Appendf(nil, "k1/unreadable/%d", l.nonces.Add(1))
		l.put(c, key, noise(badValueBytes))
		l.fillMemtables(c)
		l.fault("fail the reads of %s", stores[0])
		d.isFailing.Store(true)
		time.AfterFunc(2*second, func() { d.isFailing.Store(false) })
		l.retry("deleting", func() error { return c.Delete(l.load, key) })
		time.Sleep(3 * second)
		l.expectValue(c, "after a failed read", string(key), "")
		return d.failed.Load() > 0
	})
	for _, m := range stores[1:] {
		m.kill()
		l.awaitWrites()
		m.start()
		l.settleStores()
	}
}
