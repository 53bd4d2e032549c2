package pdext

import (
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// These are the calls with which `meridian range recover` rebuilds ranges that have lost a
// majority. Each is an HTTP PUT of JSON to a storage node, and only a member may make it. To seal a
// replica is to stop it for good, so that its contents can no longer change. Package rebuild has
// the protocol.
const (
	SurveyPath  = "/api/rebuild/survey"
	LocksPath   = "/api/rebuild/locks"
	RebuildPath = "/api/rebuild/orders"
)

// ServingLease is how long a storage node's word counts for its ranges after the coordinator last
// accepted a heartbeat from it (store/bancheck). It leaves a node that is cut off alone the time
// to hand over 3,000 ranges. A rebuild waits it out, so a node must never use a longer one than its
// coordinator does.
const ServingLease = 40 * time.Second

// OracleInterval is how often a storage node reads the oracle's time. The lease also ends by that
// time, and counts from the last reading plus at most this much of the node's own clock.
const OracleInterval = 10 * time.Second

// LeaseWait outlasts a serving lease, even on a clock that runs a tenth too slowly.
const LeaseWait = ServingLease + 5*time.Second

// Span is the keys from Start up to End. An empty End is the end of all keys.
type Span struct{ Start, End []byte }

// Ballot addresses a call to one node, on behalf of one attempt.
type Ballot struct {
	Cluster, Node uint64
	// Number orders attempts, as in Paxos: a node refuses any below the highest that it has stored.
	// A survey with the number 0 only reads.
	Number uint64
}

// Survey asks a node for its replicas that are sealed, have no majority without the Lost nodes, or
// overlap the Spans.
type Survey struct {
	Ballot
	// Lost are nodes that the receiver must refuse to talk to from now on, unless the survey only
	// reads.
	Lost  []rangemap.NodeID
	Spans []Span
	// Seal has the node first stop, for good, every replica that overlaps these spans.
	Seal []Span
	// Muster is stored like the bans, so that the node can tell a later generation of it.
	Muster protocol.Muster `json:"Roll,omitempty"`
	// RebuildTime, unless it is 0, is a timestamp from after the lost nodes have ceased to serve.
	// The node stores it, and lets no transaction that began below it commit its primary key.
	RebuildTime uint64 `json:",omitempty"`
}

// Findings answers a Survey.
type Findings struct {
	Replicas []Survivor
	// Peers are the nodes that it shares any range with.
	Peers []rangemap.NodeID
	// NewlySealed counts the replicas that this survey has sealed.
	NewlySealed int
	// HeardAgo says, for each lost node that this process has heard from, how long ago that last
	// was. The process has run for Uptime, and an earlier process may have heard any node until
	// then.
	HeardAgo map[rangemap.NodeID]time.Duration
	// WaitLeft is how much of LeaseWait is left by this node's clock, which counts from when it was
	// first told that all the lost nodes are given up.
	WaitLeft time.Duration `json:",omitempty"`
}

// Survivor is a replica on a node that is not lost.
type Survivor struct {
	Span
	Node    rangemap.NodeID
	Range   rangemap.RangeID
	Version uint64
	// LastTerm and LastIndex name the last entry of its log.
	LastTerm, LastIndex uint64
	Learner             bool
	// Stranded means that the range, as this replica knows it, has no majority without the lost
	// nodes.
	Stranded bool
	// Abandoned means that it has such a majority only by counting voters whose nodes say that they
	// have given the range up. So the range has gone on without this replica's knowledge.
	Abandoned bool `json:",omitempty"`
	Sealed    bool
	// Serving means that it leads, and that a majority of surviving replicas follows it.
	Serving bool
	// Followers are the other nodes that count towards that majority.
	Followers []rangemap.NodeID `json:",omitempty"`
	// Absorbed is set on the sealed source of a merge, if the target's replica on the same node has
	// yet to apply the merge, and has later writes in its log. It describes that replica.
	Absorbed *Progress `json:",omitempty"`
}

// Progress is the range that a replica is part of, and the last entry of its log.
type Progress struct {
	Range                        rangemap.RangeID
	Version, LastTerm, LastIndex uint64
}

// A node ends a LockSearch after LockSearchTime, or once it has found MaxLockBytes of keys.
const (
	LockSearchTime = 10 * time.Second
	MaxLockBytes   = 256 << 10
)

// LockSearch asks a node for the keys outside the Spans that have a lock whose primary key is
// inside them. The Spans are in order, and do not overlap. It only reads.
type LockSearch struct {
	Ballot
	Spans []Span
}

// Locks answers a LockSearch. Keys are given as positions, like the bounds of a Span.
type Locks struct {
	Keys [][]byte
	// Unless the search IsComplete, there may be more from StoppedAt on.
	IsComplete bool
	StoppedAt  []byte
}

// Orders tells a node to turn sealed replicas into new ranges.
type Orders struct {
	Ballot
	Orders []Order
}

// Order replaces one sealed replica by the given ranges, and deletes its other keys. If Source is
// 0, the ranges begin empty.
type Order struct {
	Source rangemap.RangeID
	Ranges []NewRange
}

// NewRange is a range whose only replica is on the node that makes it.
type NewRange struct {
	Span
	ID, ReplicaID, Version uint64
}
