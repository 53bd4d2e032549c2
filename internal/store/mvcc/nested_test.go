package mvcc

import (
	"encoding/binary"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// A false leader can put any bytes in a log or a copy, without going through a port's gRPC server.
func TestADeeplyNestedCommandOrLockIsNotDecoded(t *testing.T) {
	nested := new(kvrpcpb.LockInfo)
	for range 200 {
		nested = &kvrpcpb.LockInfo{SharedLockInfos: []*kvrpcpb.LockInfo{nested}}
	}
	command, err := Command(new(kvrpcpb.RawBatchPutRequest))
	if err != nil {
		t.Fatal(err)
	}
	pairs := []*kvrpcpb.KvPair{{Error: &kvrpcpb.KeyError{Locked: nested}}}
	body, _ := (&kvrpcpb.RawBatchPutRequest{Pairs: pairs}).Marshal()
	if _, err := Decode(append(command, body...)); err == nil {
		t.Error("a command of 200 levels was decoded")
	}
	body, _ = nested.Marshal()
	record := append(binary.AppendUvarint(nil, uint64(len(body))), body...)
	if _, err := decodeLock(record); err == nil {
		t.Error("a lock of 200 levels was decoded")
	}
}
