package load

import (
	"math"
	"math/rand/v2"
	"time"
)

// schedule says when each request falls due, and at which gateway. Each gateway's requests are a
// Poisson process, so all of them together are one too. The schedule draws from that, and picks a
// gateway in proportion to its rate.
type schedule struct {
	// due is the time of the next request, in seconds. It is a float because rounding each gap to
	// whole nanoseconds would distort a high rate.
	due float64
	// rate is that of all the gateways.
	rate     float64
	gateways lottery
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
	for _, rate := range rates {
		s.rate += rate
	}
	s.gateways = newLottery(rates, s.rate)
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
	due = s.next()
	rate := s.rate * s.surge()
	if c := s.change; s.due >= c.fromS && s.due < c.untilS {
		if c.factor == 0 {
			s.due = c.untilS
		} else {
			rate *= c.factor
		}
	}
	s.due += rand.ExpFloat64() / rate
	return due, s.gateways.draw()
}

// lottery draws an index in proportion to its weight, in constant time, by Walker's alias method.
// Each index has an equal slot, keeps a share of that, and leaves the rest to a heavier one.
type lottery []struct {
	share float64
	alias int
}

func newLottery(weights []float64, total float64) lottery {
	l := make(lottery, len(weights))
	var light, heavy []int
	file := func(i int) {
		if l[i].share < 1 {
			light = append(light, i)
		} else {
			heavy = append(heavy, i)
		}
	}
	for i, weight := range weights {
		l[i].share = weight * float64(len(weights)) / total
		l[i].alias = i
		file(i)
	}
	for len(light) > 0 && len(heavy) > 0 {
		giver := light[0]
		light = light[1:]
		taker := heavy[0]
		heavy = heavy[1:]
		l[giver].alias = taker
		l[taker].share -= 1 - l[giver].share
		file(taker)
	}
	return l
}

func (l lottery) draw() int {
	at := rand.Float64() * float64(len(l))
	i := min(int(at), len(l)-1)
	if at-float64(i) < l[i].share {
		return i
	}
	return l[i].alias
}
