package kvapi_test

import (
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/keycodec"
)

// client-go drops what follows the encoding in a bound. So it takes this one for "c", while "c"
// itself lies below it.
var justAfterC = append(keycodec.Encode([]byte("c")), 0)

func TestAReverseScanSkipsNoKeyAtABoundWithASuffix(t *testing.T) {
	for _, by := range []string{"a split request", "release 0.1.0"} {
		t.Run(by, func(t *testing.T) {
			cluster, txns, _ := start(t)
			commitAll(t, txns, [][]byte{[]byte("b"), []byte("c"), []byte("d")}, []byte("1"))
			if by == "release 0.1.0" {
				cluster.SplitAt(justAfterC)
			} else {
				node, route := direct(t, cluster)
				must(node.SplitRegion(t.Context(), &kvrpcpb.SplitRegionRequest{
					Context: route, SplitKeys: [][]byte{justAfterC}, IsRawKv: true,
				}))
			}
			var keys []string
			rows, err := must(txns.Begin()).IterReverse([]byte("z"), []byte("a"))
			for ; err == nil && rows.Valid(); err = rows.Next() {
				keys = append(keys, string(rows.Key()))
			}
			mayFail := by == "release 0.1.0"
			if !slices.Equal(keys, []string{"d", "c", "b"}) && (err == nil || !mayFail) {
				t.Errorf("the scan gave %q, and the error %v", keys, err)
			}
		})
	}
}
