package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
)

// The scenarios in this file send requests that no careful client would. Each may be refused, and
// none may harm a server. Their keys begin with z, and so share the range of the last register.

// lastRange returns the leader of the last range, and what a request to it must name.
func (l *lab) lastRange() (addr string, route *kvrpcpb.Context) {
	return l.leaderOf(registerKey(registers - 1))
}

func (l *lab) leaderOf(key string) (addr string, route *kvrpcpb.Context) {
	router := l.newRouter()
	defer router.Close()
	l.retry("finding the leader of "+key, func() error {
		ctx, cancel := context.WithTimeout(l.load, requestTimeout)
		defer cancel()
		r, err := router.Refresh(ctx, position(key))
		if err != nil {
			return err
		}
		for _, replica := range r.Replicas {
			addr = replica.Addr
			t := target{0, replica, r.Range, r.Epoch.Version, r.Epoch.ConfVer}
			route = t.route()
			try, cancel := context.WithTimeout(l.load, second)
			_, err = l.direct.keyAt(t, key, second).get(try)
			cancel()
			if err == nil {
				return nil
			}
		}
		return fmt.Errorf("no replica serves it: %v", err)
	})
	return addr, route
}

func prewrite(route *kvrpcpb.Context, key string, ts uint64) *kvrpcpb.PrewriteRequest {
	return &kvrpcpb.PrewriteRequest{
		Context: route, PrimaryLock: []byte(key), StartVersion: ts, LockTtl: 1000,
		Mutations: []*kvrpcpb.Mutation{{Key: []byte(key), Value: []byte("1")}},
	}
}

func isAccepted(answer any, err error) bool {
	if err != nil {
		return false
	}
	switch a := answer.(type) {
	case *kvrpcpb.BatchGetResponse:
		return a.RegionError == nil && a.Error == nil
	case *kvrpcpb.PrewriteResponse:
		return a.RegionError == nil && len(a.Errors) == 0
	case *kvrpcpb.CommitResponse:
		return a.RegionError == nil && a.Error == nil
	}
	panic(fmt.Sprintf("an answer of type %T", answer))
}

// exceedLimits sends a request just within each limit of docs/pd-compatibility.md, and one beyond.
// The first shows that the second is refused for the limit, and not for a stale route.
func exceedLimits(l *lab) {
	l.insist("pause") // Or a move could take the leader away between the two.
	l.settleStores()
	addr, route := l.lastRange()
	node := tikvpb.NewTikvClient(l.dial(addr, "gateway"))
	txns := l.newDB()
	put := func(keyBytes, valueBytes int) bool {
		request := prewrite(route, strings.Repeat("z", keyBytes), l.timestamp(txns))
		request.Mutations[0].Value = make([]byte, valueBytes)
		return isAccepted(node.KvPrewrite(l.load, request))
	}
	get := func(keys int) bool {
		return isAccepted(node.KvBatchGet(l.load, &kvrpcpb.BatchGetRequest{Context: route,
			Keys: slices.Repeat([][]byte{[]byte("z/absent")}, keys), Version: l.timestamp(txns)}))
	}
	lock := func(key string, ts uint64) bool {
		return isAccepted(node.KvPrewrite(l.load, prewrite(route, key, ts)))
	}
	commit := func(key string, ahead time.Duration) bool {
		ts := l.timestamp(txns)
		return lock(key, ts) && isAccepted(node.KvCommit(l.load, &kvrpcpb.CommitRequest{
			Context: route, Keys: [][]byte{[]byte(key)}, StartVersion: ts,
			CommitVersion: l.timestamp(txns) + uint64(ahead.Milliseconds())<<18}))
	}
	expect := func(what string, isWithinAccepted, isBeyondAccepted bool) {
		l.compare(kindLimit, l.now(), "whether "+what+" is accepted within its limit, and beyond",
			[]bool{isWithinAccepted, isBeyondAccepted}, []bool{true, false})
	}
	l.fault("send requests beyond the limits")
	expect("a key", put(8<<10, 1), put(8<<10+1, 1))
	expect("a list", get(65_536), get(65_537))
	expect("a start timestamp",
		lock("z/now", l.timestamp(txns)), lock("z/later", timestampAt(time.Now().Add(20*second))))
	expect("a commit timestamp", commit("z/soon", 0), commit("z/late", 20*second))
	expect("a value", put(2, 1<<20), put(3, 8<<20+1))

	ours, err := client.Dial(l.load, l.seeds(), l.options("gateway")...)
	must(err)
	defer ours.Close()
	take := func(count int) bool {
		o := op{Kind: kindTimestamp, Via: "limits", Count: uint64(count), Sent: l.now(), OK: true}
		first, err := ours.Timestamps(l.load, count)
		if err == nil {
			o.Value = uint64(first) + o.Count - 1
			l.add(o)
		}
		return !errors.Is(err, client.ErrBadCount)
	}
	expect("a small count of timestamps", take(1), take(0))
	expect("a large count of timestamps", take(262_143), take(262_144))
	l.insist("resume")
	l.settle()
}

func (l *lab) expectValue(c *txn.DB, when, key, want string) {
	l.retry("reading "+key, func() error {
		sent := l.now()
		value, err := c.Get(l.load, []byte(key))
		if err == nil {
			l.compare(kindConstant, sent, "the key "+key+" "+when, string(value), want)
		}
		return err
	})
}

// deleteSpan deletes a span of two ranges beside a dead node. The keys at its edges must stay.
func deleteSpan(l *lab) {
	c := l.newDB()
	const start = "y/b"
	const end = "y/d"
	keys := []string{"y/a", "y/b", "y/b-and-a-long-tail", "y/c", "y/c-and-a-long-tail", "y/d"}
	l.insist("range split --key y/c")
	for _, key := range keys {
		l.put(c, []byte(key), []byte("1"))
	}
	m := l.shuffled(l.stores)[0]
	m.kill()
	l.retry("deleting a span", func() error {
		_, err := c.DeleteSpan(l.load, []byte(start), []byte(end))
		return err
	})
	m.start()
	for _, key := range keys {
		want := "1"
		if key >= start && key < end {
			want = ""
		}
		l.expectValue(c, "after DeleteSpan", key, want)
	}
	l.settle()
}

// sendNoise sends random bytes to every port, also after the first bytes of a real protocol.
func sendNoise(l *lab) {
	l.fault("send noise to every server")
	openings := []string{"", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", "GET /api/status HTTP/1.1\r\n"}
	for range 300 {
		for _, m := range l.machines {
			conn, err := net.DialTimeout(anyOf("tcp", "udp"), m.addr(), second)
			if err != nil {
				continue
			}
			noise := make([]byte, 1+l.rand.IntN(1200))
			rand.Read(noise)
			_, _ = conn.Write(append([]byte(anyOf(openings...)), noise...))
			conn.Close()
		}
	}
	l.hold(5*second, "the servers have had noise", mustServe)
	l.settle()
}

// encodedCodec sends a request that is already encoded, and ignores the answer.
type encodedCodec struct{}

func (encodedCodec) Marshal(request any) ([]byte, error) { return request.([]byte), nil }
func (encodedCodec) Unmarshal([]byte, any) error         { return nil }
func (encodedCodec) Name() string                        { return "proto" }

func (l *lab) sendEncoded(conn *grpc.ClientConn, method string, request []byte) error {
	ctx, cancel := context.WithTimeout(l.load, 5*second)
	defer cancel()
	return conn.Invoke(ctx, method, request, nil, grpc.ForceCodec(encodedCodec{}))
}

type message interface{ Marshal() ([]byte, error) }

// validRequests returns a request for each method, all on one key.
func validRequests(route *kvrpcpb.Context, name string, ts uint64) map[string]message {
	key := []byte(name)
	keys := [][]byte{key}
	return map[string]message{
		"KvPrewrite": prewrite(route, name, ts),
		"KvGet":      &kvrpcpb.GetRequest{Context: route, Key: key, Version: ts},
		"KvBatchGet": &kvrpcpb.BatchGetRequest{Context: route, Keys: keys, Version: ts},
		"KvScan":     &kvrpcpb.ScanRequest{Context: route, StartKey: key, Limit: 1, Version: ts},
		"KvScanLock": &kvrpcpb.ScanLockRequest{Context: route, StartKey: key, MaxVersion: ts},
		"KvCommit": &kvrpcpb.CommitRequest{
			Context: route, Keys: keys, StartVersion: ts, CommitVersion: ts + 1},
		"KvCheckTxnStatus": &kvrpcpb.CheckTxnStatusRequest{
			Context: route, PrimaryKey: key, LockTs: ts, CallerStartTs: ts, CurrentTs: ts},
		"KvTxnHeartBeat": &kvrpcpb.TxnHeartBeatRequest{
			Context: route, PrimaryLock: key, StartVersion: ts},
		"KvBatchRollback": &kvrpcpb.BatchRollbackRequest{
			Context: route, Keys: keys, StartVersion: ts},
		"KvResolveLock": &kvrpcpb.ResolveLockRequest{Context: route, Keys: keys, StartVersion: ts},
		"RawPut":        &kvrpcpb.RawPutRequest{Context: route, Key: key, Value: key},
		"RawDelete":     &kvrpcpb.RawDeleteRequest{Context: route, Key: key},
		"RawScan":       &kvrpcpb.RawScanRequest{Context: route, StartKey: key, Limit: 1},
		"RawBatchPut": &kvrpcpb.RawBatchPutRequest{
			Context: route, Pairs: []*kvrpcpb.KvPair{{Key: key, Value: key}}},
		"RawCompareAndSwap": &kvrpcpb.RawCASRequest{Context: route, Key: key, Value: key},
	}
}

// sendOddFields sets each field of each request in turn to a number at the edge of its type, or to
// nothing. The nodes are then restarted, in case their logs hold what they cannot read again.
func sendOddFields(l *lab) {
	txns := l.newDB()
	for field := protowire.Number(2); field <= 20; field++ {
		addr, route := l.lastRange()
		conn := l.dial(addr, "gateway")
		l.fault("send odd values of field %d", field)
		suffixes := [][]byte{nest(nil, field)}
		for _, n := range []uint64{0, math.MaxInt32, 1 << 31, math.MaxInt64, math.MaxUint64} {
			tag := protowire.AppendTag(nil, field, protowire.VarintType)
			suffixes = append(suffixes, protowire.AppendVarint(tag, n))
		}
		for _, suffix := range suffixes {
			key := fmt.Sprint("z", l.nonces.Add(1))
			for method, valid := range validRequests(route, key, l.timestamp(txns)) {
				request, err := valid.Marshal()
				must(err)
				_ = l.sendEncoded(conn, "/tikvpb.Tikv/"+method, append(request, suffix...))
			}
		}
		conn.Close()
	}
	each(l.stores, (*machine).kill)
	each(l.stores, (*machine).start)
	l.settle()
}

// nest puts a message into a field of another, for each field from the last to the first.
func nest(inner []byte, fields ...protowire.Number) []byte {
	for _, field := range slices.Backward(fields) {
		inner = protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), inner)
	}
	return inner
}

// selfNested returns a message of about that size, which contains itself by way of the fields.
func selfNested(size int, fields ...protowire.Number) []byte {
	message := make([]byte, size)
	start := size
	for start >= 6*len(fields) {
		for _, field := range slices.Backward(fields) {
			head := protowire.AppendTag(nil, field, protowire.BytesType)
			head = protowire.AppendVarint(head, uint64(size-start))
			start -= len(head)
			copy(message[start:], head)
		}
	}
	return message[start:]
}

// sendNestedRequests sends the two messages that contain themselves, etcd's TxnRequest and TiKV's
// LockInfo, at nearly the largest size that a port takes. It sends each with a certificate that may
// make the call, and with one that may not.
func sendNestedRequests(l *lab) {
	const size = 16<<20 - 256
	txn := selfNested(size, 2, 4)                   // success, request_txn
	batchPut := nest(selfNested(size, 12), 2, 1, 1) // pairs, error, locked
	const batchPutInStream = 16
	l.issue("relay", "stranger", clientsIP)
	for _, holder := range []string{"stranger", "admin"} {
		send := func(m *machine, method string, request []byte) {
			conn := l.dial(m.addr(), holder)
			defer conn.Close()
			l.fault("%s sends %s to %s: %.200v",
				holder, method, m, l.sendEncoded(conn, method, request))
			time.Sleep(2 * second)
			l.settle()
		}
		send(l.leaderFirst()[0], "/etcdserverpb.KV/Txn", txn)
		send(l.relay, "/etcdserverpb.KV/Txn", txn)
		send(l.stores[0], "/tikvpb.Tikv/RawBatchPut", batchPut)
		send(l.stores[1], "/tikvpb.Tikv/BatchCommands", nest(batchPut, 1, batchPutInStream))
	}
}
