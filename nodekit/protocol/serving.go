package protocol

import (
	"encoding/binary"
	"hash/fnv"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

const (
	servingDigestField protowire.Number = 7201
	servingListsField  protowire.Number = 7202
	accountedField     protowire.Number = 7203
	shutOutField       protowire.Number = 7204

	// QuorumWindow is how old a follower's answer may be and still count towards listing its range
	// as served.
	QuorumWindow = 3 * time.Second
	// maxServingIDs bounds each list. It is 40 times the replicas of a node at the design's size.
	maxServingIDs = 1 << 18
)

// Serving is what a storage node can tell of whether its ranges serve clients. It is evidence for
// `meridian status` and for alerts, and no decision about data rests on it, except on Banned and
// Muster. Each list is sorted.
type Serving struct {
	// Served are the ranges that the node leads, and that a majority has followed within
	// QuorumWindow.
	Served []uint64
	// Waiting are the ranges in which the node takes no part until its disk has been verified.
	Waiting []uint64
	// WaitsFor are the nodes that have yet to verify its disk.
	WaitsFor []uint64
	// Unheard are the nodes that it shares a range with, and hears nothing from.
	Unheard []uint64
	// Banned are the nodes that a rebuild has had it ban.
	Banned []uint64
	// Witnesses are the silent nodes without whose word some of its ranges may not serve in this
	// generation. See store/witness.go.
	Witnesses []uint64
	// Muster is that of the last rebuild in which the node took part.
	Muster Muster
}

func (s *Serving) lists() []*[]uint64 {
	return []*[]uint64{
		&s.Served, &s.Waiting, &s.WaitsFor, &s.Unheard, &s.Banned,
		&s.Witnesses, (*[]uint64)(&s.Muster),
	}
}

// Len counts the IDs in all lists. s may be nil.
func (s *Serving) Len() (ids int) {
	if s == nil {
		return 0
	}
	for _, list := range s.lists() {
		ids += len(*list)
	}
	return ids
}

// encode sorts the lists, and writes each as deltas.
func (s *Serving) encode() (body []byte) {
	for _, list := range s.lists() {
		slices.Sort(*list)
		body = binary.AppendUvarint(body, uint64(len(*list)))
		var previous uint64
		for _, id := range *list {
			body = binary.AppendUvarint(body, id-previous)
			previous = id
		}
	}
	return body
}

// Digest is a hash of the lists, which it sorts. It is never 0.
func (s *Serving) Digest() uint64 {
	hash := fnv.New64a()
	hash.Write(s.encode())
	return hash.Sum64() | 1
}

func addServing(stats *pdpb.StoreStats, lists *Serving, digest uint64) {
	extras := append(stats.XXX_unrecognized, tuple.Field(servingDigestField, digest)...)
	if lists != nil {
		extras = protowire.AppendTag(extras, servingListsField, protowire.BytesType)
		extras = protowire.AppendBytes(extras, lists.encode())
	}
	stats.XXX_unrecognized = extras
}

// servingOf reads a heartbeat. The digest is 0 if the node does not implement Serving, as TiKV does
// not. The lists are nil if they were left out, or are malformed. A node may stop after any list,
// and the later ones are then empty.
func servingOf(stats *pdpb.StoreStats) (lists *Serving, digest uint64) {
	if stats == nil {
		return nil, 0
	}
	tuple.Read(stats.XXX_unrecognized, servingDigestField, &digest)
	body, _ := tuple.Find(stats.XXX_unrecognized, servingListsField)
	lists = new(Serving)
	for _, list := range lists.lists() {
		count, size := binary.Uvarint(body)
		if size <= 0 || count > min(maxServingIDs, uint64(len(body))) {
			return nil, digest
		}
		body = body[size:]
		*list = slices.Grow(*list, int(count))
		var id uint64
		for range count {
			step, size := binary.Uvarint(body)
			if size <= 0 || id+step < id {
				return nil, digest
			}
			body = body[size:]
			id += step
			*list = append(*list, id)
		}
		if len(body) == 0 {
			break
		}
	}
	return lists, digest
}

// SetAccountedIn adds the generation in which a node can tell nothing more of an earlier rebuild,
// or 0. It must follow SetHolder.
func SetAccountedIn(store *metapb.Store, generation uint64) {
	store.XXX_unrecognized = append(store.XXX_unrecognized,
		tuple.Field(accountedField, generation)...)
}

// AccountedIn returns what SetAccountedIn added, or false if the coordinator keeps no such account.
func AccountedIn(store *metapb.Store) (generation uint64, ok bool) {
	ok = tuple.Read(store.XXX_unrecognized, accountedField, &generation)
	return generation, ok
}

// MarkShutOut says that the node is refused because another has banned it. It must follow
// SetHolder.
func MarkShutOut(store *metapb.Store) {
	store.XXX_unrecognized = append(store.XXX_unrecognized, tuple.Field(shutOutField)...)
}

// IsShutOut says whether MarkShutOut was called.
func IsShutOut(store *metapb.Store) bool { return tuple.Read(store.XXX_unrecognized, shutOutField) }

// IsGone says whether the coordinator lists a node as lost or removed.
func IsGone(node *metapb.Store) bool {
	return node.State == metapb.StoreState_Tombstone || node.PhysicallyDestroyed
}

// Muster lists, in order, the nodes that took part in a rebuild, and then that rebuild's ballot.
// All other nodes with IDs below the ballot were given up, including any that nobody could name. It
// is empty if there has been no rebuild.
type Muster []uint64

// Ballot is 0 if the muster is empty.
func (r Muster) Ballot() uint64 {
	if len(r) == 0 {
		return 0
	}
	return r[len(r)-1]
}

// Excludes says whether the rebuild gave a node up.
func (r Muster) Excludes(id model.NodeID) bool {
	_, tookPart := slices.BinarySearch(r, uint64(id))
	return !tookPart && uint64(id) < r.Ballot()
}
