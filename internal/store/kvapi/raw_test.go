package kvapi_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// Any of these could be applied twice, or late, and so undo a later write.
func TestAWriteWithoutATimestampIsRefused(t *testing.T) {
	ctx := t.Context()
	key := []byte("k")
	end := []byte("l")
	keys := [][]byte{key}
	cluster, txns, raw := start(t)
	storeRaw(cluster, key, []byte("old"))
	commitAll(t, txns, keys, []byte("old"))
	swap := func() error {
		_, _, err := raw.CompareAndSwap(ctx, key, []byte("old"), key)
		return err
	}
	for name, write := range map[string]func() error{
		"RawPut":         func() error { return raw.Put(ctx, key, key) },
		"RawBatchPut":    func() error { return raw.BatchPut(ctx, keys, keys) },
		"RawDelete":      func() error { return raw.Delete(ctx, key) },
		"RawBatchDelete": func() error { return raw.BatchDelete(ctx, keys) },
		"RawDeleteRange": func() error { return raw.DeleteRange(ctx, key, end) },
		"RawCAS":         swap,
		"DeleteRange":    func() error { return errorOf(txns.DeleteRange(ctx, key, end, 1)) },
	} {
		if err := write(); !strings.Contains(fmt.Sprint(err), "meridian/client/txn") {
			t.Errorf("%s is not refused with what to use instead: %v", name, err)
		}
	}
	rawValue := must(raw.Get(ctx, key))
	value := must(must(txns.Begin()).Get(ctx, key)).Value
	if string(rawValue) != "old" || string(value) != "old" {
		t.Errorf("the raw key holds %q, and the transactional one %q", rawValue, value)
	}
}

func TestEachRefusalOfAWriteWithoutATimestampIsMissedWhenRemoved(t *testing.T) {
	for _, kind := range []string{
		"RawPut", "RawBatchPut", "RawDelete", "RawBatchDelete", "RawDeleteRange", "RawCAS",
		"DeleteRange",
	} {
		t.Run(kind, func(t *testing.T) {
			mutant.Mutant{
				File: "internal/store/kvapi/raw.go",
				Old:  "return refuseUntimed[kvrpcpb." + kind + "Response](",
				New:  "return write[kvrpcpb." + kind + "Response](ctx, s, req) //",
				Says: " " + kind + " is not refused",
			}.CaughtBy(t, "./internal/store/kvapi", "TestAWriteWithoutATimestampIsRefused")
		})
	}
}
