package leadership

import (
	"slices"
	"strconv"

	"github.com/ledgerline/meridian/internal/tso/oracle"
)

// The group's clock never goes back, so it can be ahead of the wall clocks for days: if it began
// above another oracle, or if it followed clocks that were fast. A floor that took a wall clock for
// the group's time would then be too low by that lead.
//
// So the leader logs the lead, whatever has caused it, and floors read wall clocks only through
// Lead.AddedTo. The members' clocks and the keepers' each have a record, since either set must do
// if the other is wrong. A record changes only on the word of most of its clocks.
//
// Clocks that have become slow look just like clocks that were fast and have been set right. If
// they are set forward while no member runs, a lead that no keepers deny is false, and throws time
// ahead. That repeats nothing, and MaxLead bounds it. spec/lead.pml checks these rules, and
// journal/the-clocks-lead.md has the alternatives.

const (
	// LeadKey and keepersLeadKey are the keys of the milliseconds by which the group's clock is
	// ahead of the members' wall clocks, and of the keepers'. They are missing if it is not.
	LeadKey        = "clock/lead-ms"
	keepersLeadKey = "clock/keepers-lead-ms"
	// FoundingLeadKey is the key of what is left of the founding's lead over the members' clocks.
	// Release 0.3.0 adds that to them without a limit or the keepers' word, so it never rises.
	FoundingLeadKey = "founding/lead-ms"
	// leadStepMillis is the least change that is logged. A reading can be half as old.
	leadStepMillis = 1000
	// A lead that nobody measures fades by 1 ms in fadeDivisor, or by an hour in 208 days, so that
	// an old backup does not bring it back for ever. An idle leader sheds it 50 times as fast.
	fadeDivisor = 5000

	// idLeadKey is the key of the most by which IDs have been ahead of their floor for the time.
	idLeadKey = "clock/id-lead"
	// idLeadStep is more than the margin of a floor, which is no lead.
	idLeadStep = 2 * FloorMarginMillis * IDsPerMilli
)

// Lead is how far the group's clock was ahead of some wall clocks, when it read atMillis.
type Lead struct{ millis, atMillis int64 }

// Lead is that over the members' wall clocks. Where keepers have clocks too, it counts only as far
// as they, or what is left of the founding's, bear it out. The rest says that the members' clocks
// were slow.
func (s *State) Lead() Lead {
	millis := s.membersLead()
	if millis > 0 && s.Records[HorizonKey] != nil {
		millis = min(millis, max(s.number(keepersLeadKey), s.number(FoundingLeadKey)))
	}
	return Lead{millis, s.ClockMillis}
}

// membersLead allows for a log of release 0.3.0, which has only the founding's record.
func (s *State) membersLead() int64 { return max(s.number(LeadKey), s.number(FoundingLeadKey)) }

// KeepersLead is that over the wall clocks of the roll's keepers.
func (s *State) KeepersLead() Lead { return Lead{s.number(keepersLeadKey), s.ClockMillis} }

// number is 0 for a record that is missing, as these usually are.
func (s *State) number(key string) int64 {
	if s.Records[key] == nil {
		return 0
	}
	value, _ := strconv.ParseInt(string(s.Records[key]), 10, 64)
	return value
}

// AddedTo returns what a wall clock says of the group's time. The lead takes that no more than
// MaxLead past both the wall clock and the logged time.
func (l Lead) AddedTo(wallMillis int64) int64 {
	fadedMillis := max(wallMillis+l.millis-l.atMillis, 0) / fadeDivisor
	limitMillis := max(wallMillis, l.atMillis) + MaxLead.Milliseconds()
	return min(wallMillis+max(l.millis-fadedMillis, 0), limitMillis)
}

func (l Lead) addedToEach(walls []int64) (shifted []int64) {
	for _, millis := range walls {
		shifted = append(shifted, l.AddedTo(millis))
	}
	return shifted
}

// WithLead returns the state with a lead over all wall clocks, as a generation begins.
func (s State) WithLead(millis int64) State {
	return s.withRecords(map[string][]byte{
		LeadKey: encodeLead(millis), keepersLeadKey: encodeLead(millis),
		FoundingLeadKey: encodeLead(min(millis, s.FirstLead().millis)),
	})
}

func encodeLead(millis int64) []byte {
	if millis < leadStepMillis {
		return nil
	}
	return encode(millis)
}

// IDLead is a number that IDs were never further ahead of IDFloorAt the group's time, but for the
// margin of a floor. It does not fade, so that early and late backups agree on it.
func (s *State) IDLead() uint64 {
	origin, _ := OriginIn(s.Records)
	first := origin.ID - min(origin.ID, IDFloorAt(origin.Timestamp.Millis()))
	return max(first, uint64(s.number(idLeadKey)))
}

// leadMeter has the leads that a leader has measured, and that its next ceiling is to carry. The
// value nil deletes a record.
type leadMeter map[string][]byte

// measure revises one record by these readings of wall clocks, of which majority must agree.
func (m leadMeter) measure(
	s *State, key string, clock oracle.Clock, t Time, walls []int64, majority int,
) {
	delete(m, key)
	least, most, isKnown := clock.Lead(t.Now, walls, majority)
	switch logged := s.number(key); {
	case !isKnown:
		// The record stands.
	case least > logged+leadStepMillis && key != FoundingLeadKey:
		m[key] = encodeLead(least)
	case logged != 0 && most < max(logged-leadStepMillis, leadStepMillis):
		m[key] = encodeLead(most)
	}
}

// measureIDs notes a leap of the IDs, as when storage nodes have reported another coordinator's.
func (m leadMeter) measureIDs(s *State) {
	if s.isUnproven() {
		return // The IDs may have the floor of a time that has yet to come (Floors).
	}
	floor := IDFloorAt(s.ClockMillis)
	if s.IDs > floor+idLeadStep && s.IDs-floor > s.IDLead()+idLeadStep {
		m[idLeadKey] = encode(s.IDs - floor)
	}
}

// latestMillis is the latest that the group's time can be by the members' wall clocks, if any one
// of them is right. If most are behind the log, they are wrong, and set no limit.
func (s *State) latestMillis(walls []int64) int64 {
	if len(walls) == 0 {
		return 0
	}
	// The keepers' word is what is in question, so here they deny no lead.
	walls = Lead{s.membersLead(), s.ClockMillis}.addedToEach(walls)
	slices.Sort(walls)
	if walls[len(walls)/2] < s.ClockMillis-FloorMarginMillis {
		return s.ClockMillis + oracle.AbsurdStepMillis
	}
	return walls[len(walls)-1]
}
