package quorum

import (
	"slices"
	"time"
)

const (
	// A link counts as silent once this many polls in a row are unanswered. Fewer are ordinary
	// loss.
	silentPolls = 3
	// A silence of over outageAfter is an outage, and a shorter one a burst of loss.
	outageAfter = 600 * time.Millisecond
	// A link's usual round trip is the least that was seen in the last one or two periods of this
	// length.
	usualPeriod = 30 * time.Minute
)

// Link is what a frontend has seen of one member since its last report.
type Link struct {
	Member string `json:"member"`
	// RoundTrip is a mean over time, not over polls, so a pause counts for as long as it lasted. If
	// nothing was answered, it is the last that is known. It is zero if the member has never
	// answered.
	RoundTrip time.Duration `json:"rtt"`
	// Usual is the least round trip of the last 30 to 60 minutes, which is what the link takes when
	// it is healthy.
	Usual    time.Duration `json:"usual"`
	Answered uint32        `json:"answered,omitempty"`
	Lost     uint32        `json:"lost,omitempty"`
	// Silent is for how long the member has left every poll unanswered, once there are silentPolls
	// of them.
	Silent time.Duration `json:"silent,omitempty"`
	// NoDatagrams says that polls go over TCP. The frontend's shell fills it in.
	NoDatagrams bool `json:"no_datagrams,omitempty"`
}

// Loss is the fraction of polls that got no reply, whichever way they were lost.
func (l Link) Loss() float64 {
	return float64(l.Lost) / max(float64(l.Lost)+float64(l.Answered), 1)
}

// UsualToMajority is the usual round trip to the nearest majority of the members that answer, or 0
// if too few do. A frontend that is a member's has no link to that member, and needs none.
func UsualToMajority(links []Link, isMember bool) time.Duration {
	var trips []time.Duration
	if isMember {
		trips = append(trips, 0)
	}
	majority := majorityOf(len(trips) + len(links))
	for _, l := range links {
		if l.Usual > 0 && l.Silent <= outageAfter {
			trips = append(trips, l.Usual)
		}
	}
	if len(trips) < majority {
		return 0
	}
	slices.Sort(trips)
	return trips[majority-1]
}

// link measures the way to one member and back.
type link struct {
	addr string
	// roundTrip is an EWMA, and zero until the first reply.
	roundTrip time.Duration
	polledAt  time.Duration
	// newestAnswered is the highest serial that the member has answered.
	newestAnswered uint64
	// Polls before countFrom left before the member was first reached, or during an outage. They
	// say nothing of how lossy the link is.
	countFrom uint64
	// unanswered counts the polls since the last reply, and silentSince is when it reached
	// silentPolls.
	unanswered  int
	silentSince time.Duration

	// least holds the least round trips of the present usualPeriod and of the one before.
	least    [2]time.Duration
	periodAt time.Duration

	// The rest is cleared by each report. The two sums give the weighted mean.
	answered, lost       uint32
	weightedSum, weights float64
}

// notePoll returns the weight that the poll's round trip will have in the mean: the time since the
// last poll. A frontend polls less often while replies are slow, so an unweighted mean would hide
// slow periods.
func (l *link) notePoll(now time.Duration) (weight time.Duration) {
	weight = min(max(now-l.polledAt, time.Microsecond), ProbeEvery)
	l.polledAt = now
	l.unanswered++
	if l.unanswered == silentPolls {
		l.silentSince = now
	}
	return weight
}

func (l *link) noteReply(now time.Duration, serial uint64, took, weight time.Duration) {
	took = max(took, time.Microsecond)
	if l.roundTrip == 0 || l.silentFor(now) > outageAfter {
		l.countFrom = serial
	}
	if l.roundTrip == 0 {
		l.roundTrip = took
		l.least = [2]time.Duration{took, took}
		l.periodAt = now
	} else if now-l.periodAt > usualPeriod {
		l.least = [2]time.Duration{took, l.least[0]}
		l.periodAt = now
	}
	l.least[0] = min(l.least[0], took)
	l.roundTrip += (took - l.roundTrip) / 8
	l.newestAnswered = max(l.newestAnswered, serial)
	l.unanswered = 0
	l.answered++
	l.weightedSum += float64(took) * float64(weight)
	l.weights += float64(weight)
}

func (l *link) silentFor(now time.Duration) time.Duration {
	if l.unanswered < silentPolls {
		return 0
	}
	return max(now-l.silentSince-l.roundTrip, 0)
}

// wait estimates how long the member would take to answer now.
func (l *link) wait(now time.Duration) time.Duration { return l.roundTrip + l.silentFor(now) }

func (l *link) report(now time.Duration) Link {
	report := Link{
		Member:    l.addr,
		RoundTrip: l.roundTrip,
		Usual:     min(l.least[0], l.least[1]),
		Answered:  l.answered,
		Lost:      l.lost,
		Silent:    l.silentFor(now),
	}
	if l.weights > 0 {
		report.RoundTrip = time.Duration(l.weightedSum / l.weights)
	}
	l.answered = 0
	l.lost = 0
	l.weightedSum = 0
	l.weights = 0
	return report
}
