package registry

import (
	"fmt"
	"time"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const (
	// MaxNodes is how many storage nodes a cluster can ever have had. It counts removed ones too,
	// because their records are kept so that they cannot come back.
	MaxNodes     = 20_000
	maxLabels    = 16
	MaxNameBytes = 256
	// maxDescriptionBytes bounds a node's labels and version as the log encodes them, which can
	// take six bytes for one. With its addresses, a record then has under 4 KiB.
	maxDescriptionBytes = 2 << 10
	// maxNodesOfHolder keeps one certificate from using up MaxNodes. It is twice the size that
	// Meridian is designed for, since all storage nodes may share a certificate.
	maxNodesOfHolder = 2000
)

// Record is what the consensus log holds of a storage node.
type Record struct {
	rangemap.NodeRecord
	Version    string     `json:"version,omitempty"`
	OtherAddrs OtherAddrs `json:"other_addrs,omitzero"`
	// MaintenanceDeadline is a value of the cluster's uptime. See placement/uptime.go.
	MaintenanceDeadline time.Duration `json:"maintenance_deadline_ns,omitempty"`
	// MaintenanceLasting is for how long that deadline was set.
	MaintenanceLasting time.Duration `json:"maintenance_lasting_ns,omitempty"`
	Declared
	// Holder names the one certificate that may speak for the node. Once set, it never changes.
	Holder       string             `json:"holder,omitempty"`
	Incarnations incarnation.Record `json:"incarnations,omitzero"`
	// FormerAddr is where the node was before, if it has moved and has not yet taken part in any
	// range at its new address. See displace.
	FormerAddr string `json:"former_addr,omitempty"`
	// AddrTaken says that another node has moved to Addr while this one was silent (addresses.go).
	AddrTaken bool `json:"addr_taken,omitempty"`
	// PastAddrs is the last few addresses that the node has left, and may go back to.
	PastAddrs []string `json:"past_addrs,omitempty"`
	// HeardIn is the last generation after the first that has accepted a heartbeat from the node.
	// BannedBy is the node on whose word it is shut out, if any. See BannedRecords.
	HeardIn  uint64          `json:"heard_in,omitempty"`
	BannedBy rangemap.NodeID `json:"banned_by,omitempty"`
	// BansPending says that it has been heard, but may have banned a node that is still let in.
	BansPending bool `json:"bans_pending,omitempty"`
	// ForgottenBans is the nodes that it had banned, and that had no record, when that was settled.
	ForgottenBans []uint64 `json:"forgotten_bans,omitempty"`
	// IsCommonWitness says that every range waits until it is accounted for. See witness.go.
	IsCommonWitness bool `json:"common_witness,omitempty"`
	// DisplacedIn is the generation in which an operator last gave it up.
	DisplacedIn uint64 `json:"displaced_in,omitempty"`
	// Muster is what the node has told of its last rebuild, if the log lacks that and it was kept.
	Muster protocol.Muster `json:"roll,omitempty"`
	// Retired says that the node has written its removal to its own disk, so that it takes no
	// replica even if this log is restored.
	Retired bool `json:"retired,omitempty"`
	// ReturnedRetired says that it had retired when it last registered. A restore has then
	// forgotten its removal, and it is drained again.
	ReturnedRetired bool `json:"returned_retired,omitempty"`
	// SwitchedOff says that it is gone for good, and that an operator has said that it does not
	// run.
	SwitchedOff bool `json:"switched_off,omitempty"`
	// Newcomer says that its first heartbeat has yet to come, and TurnedAway that its last was
	// refused, since its data may be above the cluster's timestamps. See newcomers.go.
	Newcomer   bool `json:"newcomer,omitempty"`
	TurnedAway bool `json:"turned_away,omitempty"`
	// Unvouched says that it tells no timestamp, and is not known to hold any of the cluster's own
	// ranges.
	Unvouched bool `json:"unvouched,omitempty"`
	// NewIn is the generation, after the first, in which a node that is still in doubt has
	// registered without having stored any fence.
	NewIn uint64 `json:"new_in,omitempty"`
}

// OtherAddrs are the further addresses that TiKV registers. They are only kept and passed on.
type OtherAddrs struct {
	Status string `json:"status,omitempty"`
	Peer   string `json:"peer,omitempty"`
}

// ShrinkIfRemoved drops labels that only release 0.1.0 allowed, since a record is kept for ever.
func (r *Record) ShrinkIfRemoved() {
	if r.State == rangemap.Removed && encodedBytes(r.Labels) > maxDescriptionBytes {
		r.Labels = nil
	}
}

// SetMaintenance begins maintenance, or ends it if the deadline is 0.
func (r *Record) SetMaintenance(deadline, lasting time.Duration) {
	r.Maintenance = deadline != 0
	r.MaintenanceDeadline = deadline
	r.MaintenanceLasting = lasting
}

// Standing is how far a node may still take part. The package comment has the ways between them.
type Standing int

const (
	// Admitted nodes have their heartbeats accepted.
	Admitted Standing = iota
	// ShutOut nodes are refused on another node's word, and keep their replicas.
	ShutOut
	// Displaced nodes count as lost, but may return with their own disks.
	Displaced
	// GivenUp nodes are lost, and never return.
	GivenUp
	// Removed nodes hold nothing any more, and never return.
	Removed
)

// Standing sums up the record's flags.
func (r Record) Standing() Standing {
	switch {
	case r.State == rangemap.Removed:
		return Removed
	case r.Lost && r.Displaced:
		return Displaced
	case r.Lost:
		return GivenUp
	case r.BannedBy != 0:
		return ShutOut
	}
	return Admitted
}

// Gone says whether the node is lost or removed. It may still return if it is Displaced.
func (r Record) Gone() bool { return r.Standing() >= Displaced }

// GoneForGood says whether the node can never return under its ID.
func (r Record) GoneForGood() bool { return r.Standing() >= GivenUp }

// givenUp returns the record of the node once it is lost for good.
func (r Record) givenUp() Record {
	r.Lost = true
	r.Displaced = false
	return r
}

func WasRemoved(id rangemap.NodeID) error {
	return fmt.Errorf("node %d was %w: start it with an empty directory to join as a new node",
		id, ErrRemoved)
}

// CameBack refuses to give up a node that has been heard again.
func CameBack(id rangemap.NodeID) error {
	return fmt.Errorf("%w: node %d has come back", errRefused, id)
}

// NoSuchNode is the error for an ID that has no record.
func NoSuchNode(id rangemap.NodeID) error {
	return fmt.Errorf("node %d %w: see `meridian node list`", id, errNotFound)
}
