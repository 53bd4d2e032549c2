package kvapi_test

import (
	"slices"
	"testing"
)

func TestAReverseScanDoesNotBeginAgainAfterTheEmptyKey(t *testing.T) {
	_, txns, _ := start(t)
	commitAll(t, txns, [][]byte{{}, []byte("a"), []byte("b"), []byte("c")}, []byte("1"))
	want := []string{"c", "b", "a", ""}
	for batchSize, mayFail := range map[int]bool{2: true, 3: false} {
		snapshot := txns.GetSnapshot(must(txns.GetTimestamp(t.Context())))
		snapshot.SetScanBatchSize(batchSize)
		var keys []string
		rows, err := snapshot.IterReverse([]byte("z"), nil)
		for ; err == nil && rows.Valid() && len(keys) <= len(want); err = rows.Next() {
			keys = append(keys, string(rows.Key()))
		}
		failedInTime := mayFail && err != nil && len(keys) <= len(want)
		if !failedInTime && (err != nil || !slices.Equal(keys, want)) {
			t.Errorf("in batches of %d, the scan gave %q, and the error %v", batchSize, keys, err)
		}
	}
}
