package safety

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// addPair answers a batch or a scan with a pair at the key p.foreign, of another range.
func (p *routePlanter) addPair(
	request *tikvpb.BatchCommandsRequest_Request, reply *tikvpb.BatchCommandsResponse_Response,
) {
	pairs := []*kvrpcpb.KvPair{{Key: p.foreign, Value: []byte("forged")}}
	rawPairs := []*kvrpcpb.KvPair{{Key: keycodec.Encode(p.foreign), Value: []byte("forged")}}
	switch {
	case request.GetBatchGet() != nil:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_BatchGet{
			BatchGet: &kvrpcpb.BatchGetResponse{Pairs: pairs},
		}
	case request.GetScan() != nil:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_Scan{
			Scan: &kvrpcpb.ScanResponse{Pairs: pairs},
		}
	case request.GetRawBatchGet() != nil:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_RawBatchGet{
			RawBatchGet: &kvrpcpb.RawBatchGetResponse{Pairs: rawPairs},
		}
	case request.GetRawScan() != nil:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_RawScan{
			RawScan: &kvrpcpb.RawScanResponse{Kvs: rawPairs},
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

	own := keycodec.Encode(s.own)
	values, err := s.raw.BatchGet(ctx, [][]byte{own, keycodec.Encode(thief.foreign)})
	expectRefusal(t, "a raw batch", slices.Concat(values...), err)
	_, values, err = s.raw.Scan(ctx, own, append(slices.Clone(own), 1), 1)
	expectRefusal(t, "a raw scan within one range", slices.Concat(values...), err)
	_, values, err = s.raw.Scan(ctx, own, nil, 1)
	expectRefusal(t, "a raw scan across ranges", slices.Concat(values...), err)

	// Honest nodes' replies are still taken.
	other := keycodec.Encode(s.other)
	values, err = s.raw.BatchGet(ctx, [][]byte{other})
	labtest.Must(t, err)
	_, scanned, err := s.raw.Scan(ctx, other, nil, 1)
	labtest.Must(t, err)
	_, reversed, err := s.raw.ReverseScan(ctx, append(slices.Clone(other), 0), other, 1)
	labtest.Must(t, err)
	got := bytes.Join(slices.Concat(values, scanned, reversed), nil)
	if string(got) != "truetruetrue" {
		t.Errorf("three honest reads got %q", got)
	}
}

func TestAThiefAddsNoKeyToAStockClientsReads(t *testing.T) {
	knownbug.Expect(t, "foreign-pairs", "took the thief's value")
	thief := &routePlanter{addsPairs: true}
	s := plantRoute(t, false, thief)
	_, values, err := s.raw.Scan(labtest.Context(t), keycodec.Encode(s.own), nil, 1)
	expectRefusal(t, "a raw scan", slices.Concat(values...), err)
}
