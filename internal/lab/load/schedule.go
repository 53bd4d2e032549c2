package load

import (
	"math/rand/v2"
	"slices"
	"time"
)

// schedule says when each request falls due, and at which gateway: a Poisson process for each, which
// together make one. It depends on no answer, so a slow server cannot thin out its own load.
type schedule struct {
	// due is the time of the next request, in seconds: whole nanoseconds would bias a high rate.
	due float64
	// upTo[i] is the sum of the rates of gateways 0 to i.
	upTo []float64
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
	const never = 4e9 // Seconds. A gateway with next to no share must not overflow a Duration.
	return time.Duration(min(s.due, never) * float64(time.Second))
}

// take returns the next request and draws the one after it.
func (s *schedule) take() (due time.Duration, gateway int) {
	total := s.upTo[len(s.upTo)-1]
	gateway, _ = slices.BinarySearch(s.upTo, rand.Float64()*total)
	due = s.next()
	s.due += rand.ExpFloat64() / total
	return due, gateway
}
