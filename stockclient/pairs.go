package stockclient

import (
	"slices"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// client-go hands its caller whatever pairs a reply holds. So the thief of one node's certificate
// could add keys of other ranges to its reply to a batch or a scan. A guarded client fails such a
// read instead.

// foreignPairs is the one kind of region error that client-go hands to its caller at once.
func foreignPairs() *errorpb.Error {
	return &errorpb.Error{
		Message: "a storage node has answered with a key that it was not asked for: " +
			"its certificate may be stolen",
		RaftEntryTooLarge: new(errorpb.RaftEntryTooLarge),
	}
}

// hasForeignPairs says whether a reply has a key that its request did not ask for.
func hasForeignPairs(request, reply any) bool {
	withPairs, ok := reply.(interface{ GetPairs() []*kvrpcpb.KvPair })
	if !ok || len(withPairs.GetPairs()) == 0 {
		return false
	}
	isAsked := askedBy(request)
	return slices.ContainsFunc(withPairs.GetPairs(), func(pair *kvrpcpb.KvPair) bool {
		// client-go asks the same node again for the key that a lock names.
		if lock := pair.GetError().GetLocked(); lock != nil && !isAsked(lock.Key) {
			return true
		}
		lacksKey := pair.GetError() != nil && len(pair.Key) == 0
		return !lacksKey && !isAsked(pair.GetKey())
	})
}

// span is the keys from lower up to, but not including, upper. An empty upper is no bound.
type span struct{ lower, upper string }

func (s span) holds(key []byte) bool {
	return s.lower <= string(key) && (s.upper == "" || string(key) < s.upper)
}

func spanOf(r *kvrpcpb.ScanRequest) span {
	if r.GetReverse() {
		return span{string(r.GetEndKey()), string(r.GetStartKey())}
	}
	return span{string(r.GetStartKey()), string(r.GetEndKey())}
}

func askedBy(request any) func(key []byte) bool {
	switch r := request.(type) {
	case interface{ GetKeys() [][]byte }:
		asked := make(map[string]bool, len(r.GetKeys()))
		for _, key := range r.GetKeys() {
			asked[string(key)] = true
		}
		return func(key []byte) bool { return asked[string(key)] }
	case *kvrpcpb.ScanRequest:
		return spanOf(r).holds
	}
	return func([]byte) bool { return false }
}
