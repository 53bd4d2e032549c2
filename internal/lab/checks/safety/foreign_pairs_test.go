package safety

import (
	"bytes"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// addPair answers a batch or a scan with a pair at the key p.foreign, of another range.
func (p *routePlanter) addPair(
	request *tikvpb.BatchCommandsRequest_Request, reply *tikvpb.BatchCommandsResponse_Response,
) {
	pairs := []*kvrpcpb.KvPair{{Key: p.foreign, Value: []byte("forged")}}
	switch {
	case request.GetBatchGet() != nil:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_BatchGet{
			BatchGet: &kvrpcpb.BatchGetResponse{Pairs: pairs},
		}
	case request.GetScan() != nil:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_Scan{
			Scan: &kvrpcpb.ScanResponse{Pairs: pairs},
		}
	}
}

// expectRefusal takes the result of a read that has reached the thief, who has added a key.
func expectRefusal(t *testing.T, read string, value []byte, err error) {
	t.Helper()
	if string(value) == "forged" {
		t.Errorf("%s took the thief's value for a key of another range", read)
	} else if err == nil || !strings.Contains(err.Error(), "not asked for") {
		t.Errorf("%s got %q and %v", read, value, err)
	}
}

func TestAThiefAddsNoKeyToAGuardedClientsReads(t *testing.T) {
	labtest.Heavy(t)
	thief := &routePlanter{addsPairs: true}
	s := plantRoute(t, true, thief)
	ctx := labtest.Context(t)
	txn, err := s.txns.Begin()
	labtest.Must(t, err)
	found, err := txn.BatchGet(ctx, [][]byte{s.own, thief.foreign})
	expectRefusal(t, "a batch", found[string(thief.foreign)].Value, err)

	var value []byte
	pairs, err := txn.Iter(s.own, nil)
	if err == nil && bytes.Equal(pairs.Key(), thief.foreign) {
		value = pairs.Value()
	}
	expectRefusal(t, "a scan", value, err)

	// Honest nodes' replies are still taken.
	found, err = txn.BatchGet(ctx, [][]byte{s.other})
	labtest.Must(t, err)
	pairs, err = txn.Iter(s.other, nil)
	labtest.Must(t, err)
	if got := string(found[string(s.other)].Value) + string(pairs.Value()); got != "truetrue" {
		t.Errorf("two honest reads got %q", got)
	}
}

func TestAThiefAddsNoKeyToAStockClientsReads(t *testing.T) {
	knownbug.Expect(t, "foreign-pairs", "took the thief's value")
	thief := &routePlanter{addsPairs: true}
	s := plantRoute(t, false, thief)
	txn, err := s.txns.Begin()
	labtest.Must(t, err)
	found, err := txn.BatchGet(labtest.Context(t), [][]byte{s.own})
	expectRefusal(t, "a batch", found[string(thief.foreign)].Value, err)
}
