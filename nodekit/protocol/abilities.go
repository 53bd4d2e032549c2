package protocol

import (
	"github.com/pingcap/kvproto/pkg/metapb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

const (
	allAbilitiesField protowire.Number = 7101
	abilitiesField    protowire.Number = 7110
)

// Abilities is a set of things that a node does beyond PD's protocol, and on which the coordinator
// relies. TiKV has none.
type Abilities uint64

// Each is a bit on the wire and in the coordinator's log, so their order is fixed.
const (
	// Corroborates says that the node answers questions about other nodes' reports.
	Corroborates Abilities = 1 << iota
	// ReportsAtOnce says that it confirms or reports all its ranges as soon as it sees a new fence.
	ReportsAtOnce
	// SearchesLocks says that it collects only at a safe point that a search has cleared, and
	// takes part in those searches. The safe point moves by itself only if all nodes do.
	SearchesLocks
	// KeepsRoll says that it can be a keeper of the roll.
	KeepsRoll
	// Incarnates says that each of its processes asks for an incarnation, and answers probes.
	Incarnates
	// Notarizes says that it has notaries, and is one for others.
	Notarizes
	// FollowsFormat says that its disk has the cluster's format level, so that no upgrade can be
	// finalized until it reads the next.
	FollowsFormat
	// GuardsClientGo says that it refuses client-go when it is told to.
	GuardsClientGo
	// HoldsNoData says that it only keeps the roll, and must be given no replica.
	HoldsNoData
)

// AllAbilities are those of the reference node at release 0.2.0, which declares them with a single
// mark. No later ability may be added here.
const AllAbilities = Corroborates | ReportsAtOnce | SearchesLocks | KeepsRoll | Incarnates |
	Notarizes | FollowsFormat | GuardsClientGo

// Has says whether the set includes all of another.
func (a Abilities) Has(wanted Abilities) bool { return a&wanted == wanted }

// AddAbilities declares a node's abilities in its description, and must follow SetJoin. A
// coordinator of release 0.2.0 takes a node that lacks any of AllAbilities to have none.
func AddAbilities(store *metapb.Store, a Abilities) {
	declared := tuple.Field(abilitiesField, uint64(a))
	if a.Has(AllAbilities) {
		declared = append(declared, tuple.Field(allAbilitiesField)...)
	}
	store.XXX_unrecognized = append(store.XXX_unrecognized, declared...)
}

// AbilitiesOf reads a node's description, which may be nil.
func AbilitiesOf(store *metapb.Store) Abilities {
	if store == nil {
		return 0
	}
	var declared uint64
	if !tuple.Read(store.XXX_unrecognized, abilitiesField, &declared) &&
		tuple.Read(store.XXX_unrecognized, allAbilitiesField) {
		return AllAbilities
	}
	return Abilities(declared)
}
