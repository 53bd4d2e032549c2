package leadership

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
)

// A cluster can take over a database that another oracle has served. It then begins above that
// oracle's timestamps and IDs, just as a restored one begins above its predecessor's: the floors
// are the ceiling and the allocator of its founding log, and neither ever falls.
//
// If the old oracle was ahead of the wall clocks, the group's clock starts ahead too, so that locks
// and leases go on expiring. It then runs slow until the wall clocks have caught up. lead.go says
// how floors allow for that meanwhile.
// journal/moving-in.md has the alternatives.

const (
	// OriginKey is the key of the Origin. A cluster that release 0.2.0 or an earlier one has
	// founded lacks that record.
	OriginKey = "founding/origin"
	// DeletionsHeldKey exists until an operator has agreed that the rules and the holds are right
	// (placement/deletions.go). A database that moves in has left those with its old coordinator.
	DeletionsHeldKey = "placement/deletions-held"
	// MaxLead is how far a floor may be ahead of the wall clocks. More is likelier to be a slip,
	// which could never be taken back, than an oracle that had really got so far.
	MaxLead = time.Hour
)

// ErrFloorAhead refuses a floor that is over MaxLead ahead.
var ErrFloorAhead = errors.New("the floor for timestamps is too far ahead")

// Origin is what an operator has said of the database that a new cluster takes over. It is zero
// if there is none.
type Origin struct {
	// Every timestamp of the cluster is above Timestamp, and every ID above ID.
	Timestamp timestamp.Timestamp `json:"timestamps_above,string,omitempty"`
	ID        uint64              `json:"ids_above,string,omitempty"`
	// Cluster is the cluster's ID, or 0 for a random one.
	Cluster uint64 `json:"cluster,string,omitempty"`
	// Founding is the random ID that Cluster has taken the place of, or 0. It tells this cluster
	// from others with that ID (protocol.Founding). The founding fills it in.
	Founding uint64 `json:"founding,string,omitempty"`
	// LeadMillis is how far Timestamp was ahead of the wall clocks. The founding fills it in.
	LeadMillis int64 `json:"lead_ms,omitempty"`
}

// CheckHasFloor refuses an origin that tells of an earlier database, but not of its timestamps.
// Storage nodes need not report theirs, so nothing else could keep reads from missing that data.
func (o Origin) CheckHasFloor() error {
	if o.Timestamp == 0 && (o.ID != 0 || o.Cluster != 0) {
		return errors.New("--cluster-id and --ids-above take over a database, and so need " +
			"--timestamps-above: give the old oracle's last timestamp (docs/moving-in.md)")
	}
	return nil
}

// OriginIn returns false for a cluster that an earlier release has founded.
func OriginIn(records map[string][]byte) (o Origin, found bool) {
	return o, json.Unmarshal(records[OriginKey], &o) == nil
}

// FirstLead is the lead with which the cluster began. Restoring an early backup can bring that
// back, and a later backup or log would know nothing of it. It fades only after a month, so that
// it outlasts the lead of a group that was slow to shed it.
func (s *State) FirstLead() Lead {
	const monthMillis = 30 * 24 * 3600 * 1000
	o, _ := OriginIn(s.Records)
	return Lead{o.LeadMillis, o.Timestamp.Millis() + monthMillis}
}

// applyTo returns a founding state that begins at this origin. wallMillis is the time that most of
// the members' wall clocks have reached.
func (o Origin) applyTo(s State, wallMillis int64) (State, error) {
	if o != (Origin{}) {
		s = s.withRecords(map[string][]byte{DeletionsHeldKey: encode(true)})
	}
	o.LeadMillis = max(o.Timestamp.Millis()-wallMillis, 0)
	if o.LeadMillis > MaxLead.Milliseconds() {
		const layout = "2006-01-02 15:04:05 UTC"
		return s, fmt.Errorf("%w: it is of %s, and the members' clocks say %s: check the value, "+
			"its time zone and those clocks, or wait until it is under an hour ahead",
			ErrFloorAhead, o.Timestamp.Time().UTC().Format(layout),
			time.UnixMilli(wallMillis).UTC().Format(layout))
	}
	if o.Timestamp != 0 {
		s.Ceiling = timestamp.At(o.Timestamp.Millis() + 1)
		s.ClockMillis = max(wallMillis, o.Timestamp.Millis())
	}
	o.Founding = 0
	if o.Cluster != 0 {
		o.Founding = s.Cluster
		s.Cluster = o.Cluster
	}
	s.IDs = o.ID
	return s.withRecords(map[string][]byte{OriginKey: encode(o)}).WithLead(o.LeadMillis), nil
}
