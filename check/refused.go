package main

import (
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/ledgerline/meridian/client/txn"
)

// The scenario in this file tries what storage nodes must refuse: writes without a timestamp, and
// client-go unless a setting admits it.

const admitClientGo = "settings set admit_client_go=true"

// refuseRawWrites sends each write that has no timestamp to a range's leader, with client-go
// refused and then admitted. None may succeed, or change a key of either kind.
func refuseRawWrites(l *lab) {
	l.insist("pause")
	c := l.newDB()
	key := []byte("z/raw")
	end := []byte("z/rax")
	for _, isAdmitted := range []bool{false, true} {
		l.insist("settings set admit_client_go=%v", isAdmitted)
		l.settleStores()
		l.put(c, key, []byte("1"))
		addr, route := l.lastRange()
		node := l.direct.node(addr)
		l.fault("send raw writes to %s", addr)
		expectRefused := func(answer interface{ GetError() string }, err error) {
			isRefused := err != nil || answer.GetError() != ""
			question := fmt.Sprintf("whether the request for a %T is refused", answer)
			l.compare(kindLimit, l.now(), question, isRefused, true)
		}
		for _, source := range []string{"", txn.RequestSource} {
			route.RequestSource = source
			pairs := []*kvrpcpb.KvPair{{Key: key, Value: key}}
			expectRefused(node.RawPut(l.load,
				&kvrpcpb.RawPutRequest{Context: route, Key: key, Value: key}))
			expectRefused(node.RawBatchPut(l.load,
				&kvrpcpb.RawBatchPutRequest{Context: route, Pairs: pairs}))
			expectRefused(node.RawCompareAndSwap(l.load, &kvrpcpb.RawCASRequest{
				Context: route, Key: key, Value: key, PreviousNotExist: true}))
			found, _ := node.RawGet(l.load, &kvrpcpb.RawGetRequest{Context: route, Key: key})
			l.compare(kindLimit, l.now(), "a raw key after writes", string(found.GetValue()), "")
			expectRefused(node.RawDelete(l.load,
				&kvrpcpb.RawDeleteRequest{Context: route, Key: key}))
			expectRefused(node.RawBatchDelete(l.load,
				&kvrpcpb.RawBatchDeleteRequest{Context: route, Keys: [][]byte{key}}))
			expectRefused(node.RawDeleteRange(l.load,
				&kvrpcpb.RawDeleteRangeRequest{Context: route, StartKey: key, EndKey: end}))
			expectRefused(node.KvDeleteRange(l.load,
				&kvrpcpb.DeleteRangeRequest{Context: route, StartKey: key, EndKey: end}))
		}
		l.expectValue(c, "after raw writes", string(key), "1")
	}
	l.insist("resume")
}

// switchClientGo has one client of client-go read and write, while the setting goes off and on.
func switchClientGo(l *lab) {
	c := l.newDB()
	l.insist(admitClientGo) // It cannot start without a timestamp.
	var stock *txnkv.Client
	l.retry("connecting client-go", func() (err error) {
		stock, err = txnkv.NewClient(l.seeds())
		return err
	})
	for i, isAdmitted := range []bool{false, true, false} {
		key := fmt.Appendf(nil, "k%d/client-go", i)
		l.put(c, key, []byte("ours"))
		l.insist("settings set admit_client_go=%v", isAdmitted)
		l.fault("client-go is admitted: %v", isAdmitted)
		time.Sleep(longestStall) // The documents give the nodes a second.
		sent := l.now()
		_, readErr := stock.GetSnapshot(l.timestamp(c)).Get(l.load, key)
		var t *txnkv.KVTxn
		l.retry("beginning", func() (err error) {
			t, err = stock.Begin(tikv.WithStartTS(l.timestamp(c)))
			return err
		})
		must(t.Set(key, []byte("theirs")))
		writeErr := t.Commit(l.load)
		l.note("client-go is told %.200v, and %.200v", readErr, writeErr)
		l.compare(kindLimit, sent, "whether client-go can read, and write",
			[]bool{readErr == nil, writeErr == nil}, []bool{isAdmitted, isAdmitted})
		want := map[bool]string{false: "ours", true: "theirs"}[isAdmitted]
		l.expectValue(c, "after a write of client-go", string(key), want)
	}
}
