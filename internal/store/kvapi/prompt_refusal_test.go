package kvapi_test

import (
	"testing"

	"github.com/tikv/client-go/v2/rawkv"
	"github.com/tikv/client-go/v2/tikv"
)

// Without a reason in the reply, client-go takes the node for sick, and tries for 40 s.
func TestAClientIsToldWhatIsNotImplemented(t *testing.T) {
	_, txns, raw := start(t)
	key := []byte("k")
	family := rawkv.SetColumnFamily("write")
	_, _, scanErr := raw.Scan(t.Context(), key, nil, 1, family)
	_, getErr := raw.BatchGet(t.Context(), [][]byte{key}, family)
	says(t, "column families", scanErr)
	says(t, "column families", getErr)
	txn := must(txns.Begin(tikv.WithPipelinedMemDB()))
	ok(txn.Set(key, key))
	says(t, "pipelined transactions", txn.Commit(t.Context()))
}
