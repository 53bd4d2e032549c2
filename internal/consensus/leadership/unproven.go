package leadership

import (
	"encoding/json"

	"github.com/ledgerline/meridian/internal/tso/oracle"
)

// A leader that takes floors (floor.go) cannot show that its log has all that the group committed.
// The keepers of the roll can. So its first entry marks the log as unproven, and no member grants a
// timestamp while that mark stands. Later leaders inherit it. Package roll asks the keepers, and
// takes the mark away (roll/proof.go).

// UnprovenKey is the key of that mark. A cluster that keeps no roll never has one.
const UnprovenKey = "roll/unproven"

// Unproven is the mark.
type Unproven struct {
	// HasLostTime says that no member had kept the time, so that the floors rest on wall clocks.
	HasLostTime bool `json:"has_lost_time,omitempty"`
	// LatestMillis is then the latest time that the members' wall clocks allow for.
	LatestMillis int64 `json:"latest_ms,omitempty"`
	// IsOutdated says that the keepers have shown a change which the log lacks.
	IsOutdated bool `json:"is_outdated,omitempty"`
	// Matched is the position of a roll that the log has lost, and that had no other decisions.
	Matched Position `json:"matched,omitzero"`
}

// UnprovenIn returns false if a log's records have no mark.
func UnprovenIn(records map[string][]byte) (mark Unproven, found bool) {
	encoded := records[UnprovenKey]
	if encoded == nil {
		return mark, false
	}
	decoded := new(Unproven)
	_ = json.Unmarshal(encoded, decoded) // One that cannot be read still stands.
	return *decoded, true
}

func (s *State) isUnproven() bool { return s.Records[UnprovenKey] != nil }

// markUnproven has this term's first ceiling carry the mark.
func (n *Node) markUnproven(hasLostTime bool, walls []int64) {
	if n.horizon.current() == nil {
		return
	}
	mark, _ := UnprovenIn(n.state.Records)
	mark.HasLostTime = mark.HasLostTime || hasLostTime
	mark.LatestMillis = max(mark.LatestMillis, n.state.latestMillis(walls))
	n.leading.firstRecords = map[string][]byte{UnprovenKey: encode(mark)}
}

// Floors asks the leader of an unproven log for higher floors than it has taken.
type Floors struct {
	// FromMillis is the time from which to take them. The leader waits until that time has come,
	// by a clock of its own or by ReachedMillis, so that timestamps do not get ahead of the time.
	FromMillis, ReachedMillis int64
	// NeedsTerm says that the log has lost terms too, so that this one must give way to a floor.
	NeedsTerm bool
}

// ID is the floor for IDs, which the shell must apply before it calls RaiseFloors.
func (f Floors) ID() uint64 { return IDFloorAt(f.FromMillis + FloorMarginMillis) }

// RaiseFloors may do nothing yet. The shell repeats it until the log shows those floors.
func (n *Node) RaiseFloors(t Time, f Floors) {
	n.advanceTime(t)
	wallMillis := n.state.Lead().AddedTo(n.WallMillis)
	hasCome := max(n.clock.Millis(n.Now), wallMillis, f.ReachedMillis) >= f.FromMillis
	if !hasCome || !n.serving() || n.changingEra() || n.changingMembers() {
		return
	}
	defer n.react()
	if step := f.FromMillis - n.clock.Millis(n.Now); step > 0 {
		n.clock.Follow(n.Now, f.FromMillis, max(n.clock.SkippedMillis()-step, 0))
	}
	millis := n.clock.Millis(n.Now)
	if f.NeedsTerm {
		n.enterFloorTerm(millis)
		return
	}
	n.floor = max(n.floor, oracle.CeilingAbove(0, millis))
	n.proposeFirstCeiling()
}
