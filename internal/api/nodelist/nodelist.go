// Package nodelist sends the list of storage nodes by version and by change.
//
// A node asks for the list every 5 s while any of its peers is silent, so beside a dead rack nearly
// all nodes do. Whole lists would cost the leader the square of their number. So a caller names the
// version that it has, and is sent only the nodes that have changed since, which are usually none.
//
// A version is a hash of the list, and not a number that the leader counts. It therefore outlasts a
// failover, and cannot come to name another list after a restore. It is cryptographic, since a
// stolen certificate chooses part of what is hashed.
package nodelist

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/nodekit/protocol"
)

const (
	// maxSteps is how many earlier versions are answered by change. Others get the whole list.
	maxSteps = 256
	// storesField is the number of GetAllStoresResponse.Stores.
	storesField protowire.Number = 2
)

// List is the leader's list at one moment. It is never modified, so all callers can share it.
type List struct {
	version protocol.ListVersion
	// stores are in order of ID. records has their encodings without the time of last heartbeat.
	stores  []*metapb.Store
	records map[uint64][]byte
	// whole is the encoded answer for a caller that has nothing, without its header.
	whole []byte
	// steps lead from earlier versions to this one, the oldest first.
	steps []step
}

// step has the nodes in which the list that followed a version differs from it.
type step struct {
	from    protocol.ListVersion
	changed []uint64
}

// Next returns the list that follows last, which may be nil. It keeps stores, which must be in
// order of ID.
func Next(last *List, stores []*metapb.Store) *List {
	next := &List{stores: stores, records: make(map[uint64][]byte, len(stores))}
	hash := sha256.New()
	for _, store := range stores {
		next.whole = appendStore(next.whole, store)
		timeless := *store
		timeless.LastHeartbeat = 0
		next.records[store.Id] = appendStore(nil, &timeless)
		hash.Write(next.records[store.Id])
	}
	copy(next.version[:], hash.Sum(nil))
	next.whole = slices.Clip(protocol.AppendListVersion(next.whole, next.version))
	if last != nil {
		next.steps = last.stepsTo(next)
	}
	return next
}

func appendStore(b []byte, store *metapb.Store) []byte {
	encoded, _ := store.Marshal() // No field of a Store can fail to encode.
	return protowire.AppendBytes(protowire.AppendTag(b, storesField, protowire.BytesType), encoded)
}

func (l *List) stepsTo(next *List) []step {
	if next.version == l.version {
		return l.steps
	}
	for id := range l.records {
		if next.records[id] == nil {
			return nil // A recovery has forgotten the node, which no change can express.
		}
	}
	latest := step{from: l.version}
	for _, store := range next.stores {
		if !bytes.Equal(l.records[store.Id], next.records[store.Id]) {
			latest.changed = append(latest.changed, store.Id)
		}
	}
	kept := l.steps[max(len(l.steps)-maxSteps+1, 0):]
	return append(slices.Clone(kept), latest)
}

// Answer returns the answer to GetAllStores, without its header. It is only fit to be sent, since
// the stores may be there in encoded form.
func (l *List) Answer(r *pdpb.GetAllStoresRequest) *pdpb.GetAllStoresResponse {
	if r.ExcludeTombstoneStores {
		isRemoved := func(s *metapb.Store) bool { return s.State == metapb.StoreState_Tombstone }
		stores := slices.DeleteFunc(slices.Clone(l.stores), isRemoved)
		return &pdpb.GetAllStoresResponse{Stores: stores}
	}
	changed, isKnown := l.changedSince(protocol.ListVersionIn(r.XXX_unrecognized))
	if !isKnown {
		return &pdpb.GetAllStoresResponse{XXX_unrecognized: l.whole}
	}
	answer := new(pdpb.GetAllStoresResponse)
	answer.XXX_unrecognized = protocol.AppendListVersion(nil, l.version)
	protocol.MarkOnlyChanges(answer)
	for _, id := range changed {
		at, _ := slices.BinarySearchFunc(l.stores, id, compareID)
		answer.Stores = append(answer.Stores, l.stores[at])
	}
	return answer
}

func (l *List) changedSince(known protocol.ListVersion) (changed []uint64, isKnown bool) {
	if known == l.version {
		return nil, true
	}
	first := slices.IndexFunc(l.steps, func(s step) bool { return s.from == known })
	if first < 0 {
		return nil, false
	}
	for _, s := range l.steps[first:] {
		changed = append(changed, s.changed...)
	}
	slices.Sort(changed)
	return slices.Compact(changed), true
}

func compareID(store *metapb.Store, id uint64) int { return cmp.Compare(store.Id, id) }
