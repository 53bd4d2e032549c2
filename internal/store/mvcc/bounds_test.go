package mvcc

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/keycodec"
)

// A scan may run past the far end of its range, where the client goes on with the next range. But
// it must begin inside, or the client would skip the keys in between.
func TestAScanMustBeginInItsRange(t *testing.T) {
	db := openDB(t)
	raw := Range{Start: []byte("b"), End: []byte("m")}
	txn := Range{Start: keycodec.Encode(raw.Start), End: keycodec.Encode(raw.End)}
	expect := func(r Range, request any, served bool) {
		t.Helper()
		result, err := Read(db, r, request, 1<<20)
		if err != nil || (result.Outside == nil) != served {
			t.Errorf("%T %v: outside %q, error %v", request, request, result.Outside, err)
		}
	}
	for from, served := range map[string]struct{ up, down bool }{
		"": {}, "a": {}, "b": {up: true}, "c": {true, true}, "m": {down: true}, "m\x00": {},
	} {
		key := []byte(from)
		expect(raw, &kvrpcpb.RawScanRequest{StartKey: key}, served.up)
		expect(raw, &kvrpcpb.RawScanRequest{StartKey: key, Reverse: true}, served.down)
		expect(txn, &kvrpcpb.ScanRequest{StartKey: key}, served.up)
		expect(txn, &kvrpcpb.ScanRequest{StartKey: key, Reverse: true}, served.down)
		expect(txn, &kvrpcpb.ScanLockRequest{StartKey: key}, served.up || from == "")
	}
	expect(Range{Start: raw.Start}, &kvrpcpb.RawScanRequest{Reverse: true}, true)
	expect(Range{Start: txn.Start}, &kvrpcpb.ScanRequest{Reverse: true}, true)
}
