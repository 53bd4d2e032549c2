package leadership

import (
	"time"

	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

// A leader behind a full queue, such as that of a link whose rate is capped, is never silent. Its
// answers keep coming, and each is late by the length of the queue. A leader with a bad link
// normally hands over by itself (package linkmap). But here the reports that would tell it so, and
// the handover too, wait in that same queue. So its followers replace it. If instead the whole
// network has become slow, their pre-votes are slow too, and they do not (tooSoonToElect).

const (
	// maxLag is how much longer than usual the answers may take. With a smaller lag the leader can
	// still hand over quickly, which costs gateways less than an election.
	maxLag = 25 * time.Millisecond
	// The answers must lag for a usual round trip plus lagFor, so that the late answers after one
	// short pause do not count.
	lagFor = 15 * time.Millisecond
	// The usual round trip rises by at most 1 ms in every usualRises ms. A path that has become
	// longer for good thus comes to count as usual.
	usualRises = 64
	// If the next leader lags too, the cause is the load on a leader, and not that member. Lag then
	// causes no further election until there has been none for lagCalm.
	lagCalm = 2 * time.Second
	// If a follower finds no majority against the leader within lagCampaignTimeout, the bad link is
	// its own. It goes back to following, since it forwards requests only to a leader that it
	// trusts.
	lagCampaignTimeout = 250 * time.Millisecond
)

// lag tracks the round trip of the leader's answers.
type lag struct {
	// usual is the least recent round trip to the leader of the term that fence names.
	fence Fence
	usual time.Duration
	// excess is by how much the last answer was later than that.
	excess time.Duration
	// lasted is for how long this process has seen the present lag.
	lasted   time.Duration
	lookedAt time.Duration
	// The latest period of lag began at beganAt, under the leader whose fence is blamed. It counts
	// as over from calmAt.
	blamed          Fence
	beganAt, calmAt time.Duration
}

// look says whether the leader should be replaced, because its answers are too late.
func (l *lag) look(now time.Duration, polls quorum.Polls) (failed bool) {
	step := min(now-l.lookedAt, longestStep)
	l.lookedAt = now
	if polls.Fence != l.fence {
		l.fence = polls.Fence
		l.usual = polls.Took
	}
	l.usual = min(l.usual+step/usualRises, polls.Took)
	l.excess = polls.Took - l.usual
	// If no poll has left for a whole round trip, the last measurement is out of date.
	idle := now-polls.LastSent > polls.Took
	if idle || l.excess < max(maxLag, roundTripsToElect*l.usual) {
		l.lasted = 0
		return false
	}
	l.lasted += step
	if l.lasted < l.usual+lagFor {
		return false
	}
	if now >= l.calmAt {
		l.blamed = l.fence
		l.beganAt = now
	}
	l.calmAt = now + lagCalm
	return l.blamed == l.fence && now-l.beganAt < lagCampaignTimeout
}

func (l *lag) isTiming() bool { return l.lasted > 0 && l.lasted < l.usual+lagFor }
