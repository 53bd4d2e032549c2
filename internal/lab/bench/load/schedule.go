package load

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// schedule says when each request falls due, and at which gateway. Each gateway's requests are a
// Poisson process, so all of them together are one too. The schedule draws from that, and picks a
// gateway in proportion to its rate.
type schedule struct {
	// due is the time of the next request, in seconds. It is a float because rounding each gap to
	// whole nanoseconds would distort a high rate.
	due float64
	// upTo[i] is the sum of the rates of gateways 0 to i.
	upTo []float64
	// burst is Plan.Burst.
	burst  float64
	change rateChange
}

// rateChange multiplies the rate by a factor, which may be zero, between two times in seconds.
type rateChange struct{ fromS, untilS, factor float64 }

// Bursts take the first burstPart of every burstPeriodS seconds, on all gateways at once.
const (
	burstPeriodS = 0.25
	burstPart    = 0.2
)

func isInBurst(atS float64) bool {
	periods := atS / burstPeriodS
	return periods-math.Floor(periods) < burstPart
}

// surge is the present rate as a multiple of the mean.
func (s *schedule) surge() float64 {
	if s.burst == 0 {
		return 1
	}
	lull := 1 / (burstPart*s.burst + 1 - burstPart)
	if isInBurst(s.due) {
		return lull * s.burst
	}
	return lull
}

func newSchedule(rates []float64, from time.Duration) *schedule {
	s := &schedule{due: from.Seconds()}
	var sum float64
	for _, rate := range rates {
		sum += rate
		s.upTo = append(s.upTo, sum)
	}
	s.take()
	return s
}

func (s *schedule) next() time.Duration {
	// At a tiny rate the next request may be centuries away, which would overflow a Duration.
	const never = 4e9 // seconds
	return time.Duration(min(s.due, never) * float64(time.Second))
}

// take returns the next request and draws the one after it.
func (s *schedule) take() (due time.Duration, gateway int) {
	total := s.upTo[len(s.upTo)-1]
	gateway, _ = slices.BinarySearch(s.upTo, rand.Float64()*total)
	due = s.next()
	rate := total * s.surge()
	if c := s.change; s.due >= c.fromS && s.due < c.untilS {
		if c.factor == 0 {
			s.due = c.untilS
		} else {
			rate *= c.factor
		}
	}
	s.due += rand.ExpFloat64() / rate
	return due, gateway
}
