package kvapi_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"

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

// The client ends its request at "c", and then asks the same range for the keys from "c" to "c".
func TestAForwardScanEndsAtABoundWithASuffix(t *testing.T) {
	cluster, txns, _ := start(t)
	commitAll(t, txns, [][]byte{[]byte("b"), []byte("c"), []byte("d")}, []byte("1"))
	cluster.SplitAt(justAfterC)
	scanTo := func(end string) (keys []string, err error) {
		snapshot := must(txns.Begin()).GetSnapshot()
		calls := 0
		limit := func(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
			return func(target string, request *tikvrpc.Request) (*tikvrpc.Response, error) {
				calls++
				if calls > 1000 {
					t.Fatalf("the scan up to %q does not end", end)
				}
				return next(target, request)
			}
		}
		snapshot.SetRPCInterceptor(interceptor.NewRPCInterceptor("limit", limit))
		rows, err := snapshot.Iter([]byte("a"), []byte(end))
		for ; err == nil && rows.Valid(); err = rows.Next() {
			keys = append(keys, string(rows.Key()))
		}
		return keys, err
	}
	if keys, err := scanTo("c"); err != nil || !slices.Equal(keys, []string{"b"}) {
		t.Errorf("a scan that stays below the bound gave %q, and the error %v", keys, err)
	}
	keys, err := scanTo("z")
	if err == nil || !strings.Contains(err.Error(), "merge the two ranges") {
		t.Errorf("a scan across the bound gave %q, and the error %v", keys, err)
	}
}

func TestAGCEndsAtABoundWithASuffix(t *testing.T) {
	cluster, txns, _ := start(t)
	cluster.SplitAt(justAfterC)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := txns.GC(ctx, must(txns.GetTimestamp(ctx)))
	if err == nil || !strings.Contains(err.Error(), "merge the two ranges") {
		t.Errorf("a GC ended with the error %v", err)
	}
}
