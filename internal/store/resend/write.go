package resend

import (
	"hash/maphash"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/keycodec"
)

// Write is what is remembered of a raw write. For any other request it is empty.
type Write struct {
	// fingerprints has one for each key of a batch, since a batch may be divided anew.
	fingerprints []uint64
	// marked is the request's is_retry_request.
	marked bool
	// rebuilt says that the client can lose the mark of this kind of request.
	rebuilt bool
	// records has one for each fingerprint of such a request.
	records []Record
}

// IsRaw says whether the request was a raw write.
func (w Write) IsRaw() bool { return len(w.fingerprints) > 0 }

// Describe returns what is remembered of a request.
func Describe(request any) (w Write) {
	add := func(kind string, parts ...[]byte) {
		w.fingerprints = append(w.fingerprints, fingerprint(kind, parts))
	}
	addRecord := func(kind string, key, value []byte) {
		record := newRecord(kind, key, value)
		w.rebuilt = true
		w.records = append(w.records, record)
		w.fingerprints = append(w.fingerprints, record.fingerprint())
	}
	switch r := request.(type) {
	case *kvrpcpb.RawPutRequest:
		add("put", r.Key, r.Value)
	case *kvrpcpb.RawDeleteRequest:
		add("delete", r.Key)
	case *kvrpcpb.RawCASRequest:
		add("swap", r.Key, r.Value, r.PreviousValue)
	case *kvrpcpb.RawBatchPutRequest:
		for _, pair := range r.Pairs {
			addRecord("batch put", pair.GetKey(), pair.GetValue())
		}
	case *kvrpcpb.RawBatchDeleteRequest:
		for _, key := range r.Keys {
			addRecord("batch delete", key, nil)
		}
	case *kvrpcpb.RawDeleteRangeRequest:
		if r.Context == nil {
			break // The node has made this, as a further step of a deletion that was judged.
		}
		// A split or a merge moves the end of the piece that is sent again, but not its start.
		addRecord("delete range", r.StartKey, nil)
	case *kvrpcpb.DeleteRangeRequest:
		// This is the one write of transactional keys that has no timestamp, so it counts as raw.
		if r.Context != nil && !r.NotifyOnly {
			addRecord("delete transactional range", keycodec.Encode(r.StartKey), nil)
		}
	}
	if r, ok := request.(interface{ GetContext() *kvrpcpb.Context }); ok {
		w.marked = r.GetContext().GetIsRetryRequest()
	}
	return w
}

// seed is secret, so that nobody can have another client's writes refused by forging a collision.
var seed = maphash.MakeSeed()

func fingerprint(kind string, parts [][]byte) uint64 {
	sum := maphash.String(seed, kind)
	for _, part := range parts {
		sum = maphash.Comparable(seed, [2]uint64{sum, maphash.Bytes(seed, part)})
	}
	return sum
}
