package recovery

// Timestamps that only readers have used are stored nowhere. The latest roll's horizon bounds them,
// but without that roll only the time does, and the wall clocks in reach may all be slow. So the
// operator states a time by which the old group had stopped. That is a fact about the past, so it
// does not go stale while it is typed, or when the command is repeated.

import (
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

const (
	// maxBehindStoredMillis is how far the stated time may be behind that of a backup, a log, a
	// roll or a write. The group's clock can lead right clocks by wrongClocksMillis, and storage
	// nodes are allowed a minute.
	maxBehindStoredMillis = 60 * 1000
	// maxAheadMillis is how far it may be ahead of those and of the wall clocks. That admits the
	// end of the present minute, and no mistake about the time zone.
	maxAheadMillis = 60*1000 + marginMillis
)

// weighOffBy is for a plan that may lack the latest roll. It takes the time that the clocks and the
// evidence have reached, and returns the time to go by, and how long to wait for it.
//
// A stated time that is ahead of the clocks means that those are slow, or that it has yet to come.
// The plan starts above it, for the first case. For the second it waits the difference out, since
// timestamps that are ahead of the true time would make the next operator's true statement unsafe.
//
// first is how far the old group may still have been ahead, since it began above another oracle.
// It is added to the stated time.
func (s Survey) weighOffBy(
	p *Plan, clockMillis int64, first leadership.Lead,
) (int64, time.Duration) {
	hint := "Read it from a clock outside the cluster, such as a phone's. If the old " +
		"group's timestamps were ahead of the true time, add as much"
	if first.AddedTo(p.wallMillis) > p.wallMillis {
		hint += ", apart from the lead that `meridian init` gave them, which is added for you"
	}
	offByMillis := first.AddedTo(s.OffByMillis)
	storedMillis, storedIn, ifItLies := s.latestStored(p)
	aheadMillis := offByMillis - max(clockMillis, storedMillis)
	switch {
	case s.OffByMillis == 0:
		p.missing.ask("Nothing in reach shows how far the old group's timestamps went: give a "+
			"time by which it had surely stopped, such as the present. %s", hint)
	case offByMillis < storedMillis-maxBehindStoredMillis:
		p.missing.ask("--off-by says %s, but the old group's time in %s is already %s: give a "+
			"later time, and check its time zone. %s%s",
			formatMillis(s.OffByMillis), storedIn, formatMillis(storedMillis), hint, ifItLies)
	case aheadMillis > maxAheadMillis:
		p.missing.ask("--off-by says %s, but the wall clocks say only %s: check its time zone, "+
			"and that it has passed. If it is right, set the clocks of the members' machines and "+
			"of the storage nodes. If you have added a lead to it, wait until it has passed, and "+
			"give it again", formatMillis(s.OffByMillis), formatMillis(p.wallMillis))
	case p.wallMillis-max(p.earlierWallMillis, offByMillis, storedMillis) > maxAheadMillis:
		// Nothing bears the later clocks out. If they are wrong, time would move ahead for good.
		// If the old group went by them, the earlier ones would send it back.
		p.missing.ask("Half of the wall clocks say %s, and nothing bears out the others, which "+
			"say %s: set those that are wrong, or start another machine. If the later time is "+
			"right, give it as --off-by",
			formatMillis(p.earlierWallMillis), formatMillis(p.wallMillis))
	default:
		p.caveat("Timestamps that only read-only transactions used are stored nowhere. New "+
			"timestamps are above them if the old group had stopped by %s, as you have said.",
			formatMillis(s.OffByMillis))
		wait := time.Duration(max(aheadMillis, 0)) * time.Millisecond
		return max(clockMillis, offByMillis), wait
	}
	p.missing.NeedsTime = true
	return clockMillis, 0
}

// noteLead tells of a lead that other backups may lack, and that only the operator can carry over.
func (p *Plan) noteLead(state leadership.State) {
	millis := state.Lead().AddedTo(p.wallMillis) - state.FirstLead().AddedTo(p.wallMillis)
	if millis > marginMillis {
		p.caveat("The old group's time was ahead of its clocks, or those were slow, so new "+
			"timestamps begin %v ahead. If you restore another backup, add that to --off-by.",
			(time.Duration(millis) * time.Millisecond).Round(time.Second))
	}
}

// latestStored returns the latest time at which the old group is known to have run, and what shows
// that. If a storage node does, ifItLies is the sentence that names its certificate.
func (s Survey) latestStored(p *Plan) (millis int64, where, ifItLies string) {
	sourceMillis := p.SourceTime.UnixMilli()
	switch {
	case p.writtenMillis > max(p.rolledMillis, sourceMillis):
		where = "the data of the storage node at " + p.writtenAddr
		return p.writtenMillis, where, s.ifItLies(p.writtenAddr)
	case p.rolledMillis > sourceMillis:
		return p.rolledMillis, "the roll", ""
	}
	return sourceMillis, p.Source, ""
}
