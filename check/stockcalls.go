package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tikv/client-go/v2/config"
	"github.com/tikv/client-go/v2/rawkv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"
	"google.golang.org/grpc"
)

// The two scenarios in this file make the same calls of client-go. One follows all the advice of
// package stockclient. The other does not, so it shows the parts of three bugs that are open.

const (
	plain   = false
	guarded = true

	shortestLimit = 20 * time.Microsecond

	// The signatures of those bugs name these texts.
	lateFirstTry      = "a late first try"
	hastyDeletion     = "a DeleteRange with a deadline"
	afterHastyBatches = "reading after batches that expired"
)

// slowPath holds back the next bytes that a client sends with some key in them. It then breaks the
// client's end of that connection, and leaves the node's end open.
type slowPath struct {
	key  atomic.Pointer[[]byte]
	held chan func() // Each of these delivers what was held.
}

func (p *slowPath) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return &slowConn{Conn: conn, path: p}, nil
}

type slowConn struct {
	net.Conn
	path     *slowPath
	isBroken atomic.Bool
}

func (c *slowConn) Write(data []byte) (int, error) {
	if c.isBroken.Load() {
		return 0, net.ErrClosed
	}
	key := c.path.key.Load()
	if key == nil || !bytes.Contains(data, *key) || !c.path.key.CompareAndSwap(key, nil) {
		return c.Conn.Write(data)
	}
	c.isBroken.Store(true)
	late := bytes.Clone(data)
	c.path.held <- func() {
		defer c.Conn.Close()
		_ = c.Conn.SetDeadline(time.Now().Add(second))
		_, _ = c.Conn.Write(late)
		_, _ = io.Copy(io.Discard, c.Conn)
	}
	return len(data), c.Conn.SetReadDeadline(time.Now())
}

func (c *slowConn) Close() error {
	if c.isBroken.Load() {
		return nil
	}
	return c.Conn.Close()
}

func repeatThroughSameClient(l *lab) { l.deliverFirstTries(true) }

func repeatThroughAnotherClient(l *lab) { l.deliverFirstTries(false) }

// deliverFirstTries holds back a guarded client's raw write, of each kind. Its caller repeats it,
// and then gives the key its old value again. The first try arrives, and must change nothing.
func (l *lab) deliverFirstTries(isSameClient bool) {
	l.insist("pause") // A lead that moves away and back is another open part of the bug.
	l.settleStores()
	path := &slowPath{held: make(chan func(), 1)}
	c, err := rawkv.NewClientWithOpts(l.load, l.seeds(),
		rawkv.WithGRPCDialOptions(grpc.WithContextDialer(path.dial)))
	must(err)
	c.SetAtomicForCAS(true)
	other := l.newSwappingClient()
	repeats := l.lateWrites(other, nil)
	if isSameClient {
		repeats = l.lateWrites(c, nil)
	}
	for i, write := range l.lateWrites(c, nil) {
		if write.kind == tikvrpc.CmdDeleteRange {
			break // This and the rest are transactional.
		}
		key := fmt.Appendf(nil, "k%d/first-try/%09d", l.rand.IntN(registers), l.nonces.Add(1))
		what := fmt.Sprintf("%s of %v", lateFirstTry, write.kind)
		l.putRaw(c, key, []byte("1"))
		path.key.Store(&key)
		err := write.call(key)
		if len(path.held) == 0 {
			panic(abandoned{"harness", fmt.Sprintf("%s was not held: %v", what, err)})
		}
		l.fault("hold %s, whose caller is told: %.100v", what, err)
		l.retry("repeating a write", func() error { return repeats[i].call(key) })
		l.putRaw(other, key, []byte("1"))
		deliver := <-path.held
		deliver()
		l.retry("reading "+string(key), func() error {
			sent := l.now()
			value, err := other.Get(l.load, key)
			if err == nil {
				l.compare(kindLasting, sent, "a key after "+what, string(value), "1")
			}
			return err
		})
	}
	l.insist("resume")
}

// deleteHastily repeats a DeleteRange with ever longer deadlines, so that on any machine some end
// just as its routes have been looked up. Once a call has succeeded, the key must be gone.
func deleteHastily(isGuarded bool) func(*lab) {
	return func(l *lab) {
		c := l.newTxnClient()
		deleteRange := c.DeleteRange
		l.fault("delete spans with short deadlines")
		end := l.now() + time.Minute
		var limit time.Duration
		for n := 0; n < 100 && l.now() < end; n++ {
			key := fmt.Sprintf("k%d/deleted/%09d", l.rand.IntN(registers), l.nonces.Add(1))
			l.retry("writing "+key, func() error { return l.commit(c, key, "1") })
			l.retry(hastyDeletion, func() (err error) {
				for limit = max(limit/16, shortestLimit); limit < 5*second; limit += limit / 4 {
					ctx, cancel := context.WithTimeout(l.load, limit)
					_, err = deleteRange(ctx, []byte(key), []byte(key+"z"), 1)
					cancel()
					if err == nil {
						break
					}
				}
				return err
			})
			sent := l.now()
			l.compare(kindLasting, sent, "a key after "+hastyDeletion,
				l.balances(c, accountPair{key, key}), " ")
		}
	}
}

// getBatchesHastily turns on the client's asynchronous BatchGet, and lets many such calls expire.
// The same client must then still be served.
func getBatchesHastily(isGuarded bool) func(*lab) {
	return func(l *lab) {
		defer config.UpdateGlobal(func(c *config.Config) { c.EnableAsyncBatchGet = true })()
		c := l.newTxnClient()
		ts := l.timestamp(c)
		l.fault("read batches with short deadlines")
		end := l.now() + 30*second
		var callers sync.WaitGroup
		for range 8 {
			callers.Go(func() {
				// The deadline follows the time that a call takes, so many end as replies come.
				limit := time.Millisecond
				for n := 0; n < 2000 && l.now() < end; n++ {
					if l.auditAt(c, ts, limit) == nil {
						limit = max(limit/2, shortestLimit)
					} else {
						limit = min(limit+limit/16, second)
					}
				}
			})
		}
		callers.Wait()
		l.retry(afterHastyBatches, func() error { return l.auditAt(c, ts, 10*second) })
	}
}

func (l *lab) auditAt(c *txnkv.Client, ts uint64, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(l.load, limit)
	defer cancel()
	var keys [][]byte
	for i := range registers {
		keys = append(keys, accountKey(i))
	}
	o := op{Kind: kindAudit, Via: "hasty", Sent: l.now(), OK: true}
	entries, err := c.GetSnapshot(ts).BatchGet(ctx, keys)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		o.Value += number(entry.Value)
	}
	l.add(o)
	return nil
}
