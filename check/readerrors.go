package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
)

// The scenarios in this file have reads of storage nodes' tables fail with EIO. A node
// may then exit or refuse a request, but it must give no wrong value, and must be whole afterwards.
//
// A large value that cannot be compressed fills a block of a table nearly alone. So the size of a
// read tells which value it is for, and a fault can be aimed at that.

const (
	badValueBytes = 100_000
	blockSlack    = 10_000 // A block may have this many bytes besides its large value.
)

// sickDisk fails the reads of bad values, while it is told to.
type sickDisk struct {
	isFailing atomic.Bool
	failed    atomic.Int64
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
	isForBadValue := strings.HasSuffix(file, ".sst") && call.args[2] < badValueBytes+blockSlack
	if d.isFailing.Load() && isForBadValue {
		d.failed.Add(1)
		call.end(unix.EIO)
		return
	}
	call.passOn()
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

// failReadsOfOldValues overwrites a key, and moves it to a table in which its old value cannot be
// read. A snapshot from before must give that value or an error, by each kind of read.
func failReadsOfOldValues(l *lab) {
	d := l.giveSickDisk(l.stores...)
	c := l.newDB()
	for _, how := range []string{"Get", "BatchGet", "Scan"} {
		l.aim(1, func() bool { return l.readOldValue(c, d, how) })
		l.settleStores()
	}
}

func (l *lab) readOldValue(c *txn.DB, d *sickDisk, how string) (isHit bool) {
	key := fmt.Appendf(nil, "k1/unreadable/%09d", l.nonces.Add(1))
	old := noise(badValueBytes)
	l.put(c, key, old)
	snapshot := c.Snapshot(client.Timestamp(l.timestamp(c)))
	l.put(c, key, []byte("new"))
	l.fillMemtables(c)

	l.fault("fail the reads of a value during a %s", how)
	d.failed.Store(0)
	d.isFailing.Store(true)
	mend := time.AfterFunc(3*second, func() { d.isFailing.Store(false) })
	sent := l.now()
	value, err := readBy(l.load, snapshot, how, key)
	mend.Stop()
	d.isFailing.Store(false)
	l.note("%d reads failed, and the error was %.200v", d.failed.Load(), err)
	if err == nil {
		question := fmt.Sprintf("whether the %d bytes of a %s are the old value", len(value), how)
		l.compare(kindLasting, sent, question, bytes.Equal(value, old), true)
	}
	return d.failed.Load() > 0
}

func readBy(ctx context.Context, snapshot *txn.Snapshot, how string, key []byte) ([]byte, error) {
	switch how {
	case "Get":
		return snapshot.Get(ctx, key)
	case "BatchGet":
		return readLast(ctx, snapshot, []byte("k1/absent"), key)
	}
	pairs, err := snapshot.Scan(ctx, key, append(slices.Clone(key), 0), 0)
	if len(pairs) == 0 {
		return nil, err
	}
	return pairs[0].Value, err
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
