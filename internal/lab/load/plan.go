// Package load plays the gateways: it asks a running group for timestamps through real clients, on a
// schedule that does not wait for answers, and checks every answer against promise P1.
//
// Workers, each with a share of the gateways, cut what they see into ticks of 100 ms. One merge turns
// streams of ticks into a Result, whether they come from the workers of this machine or from the files that
// several machines saved. Order is checked by the workers, against the highest timestamp that anyone has
// received; uniqueness is checked by the merge.
package load

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"runtime"
	"time"
)

// The clients that a gateway can use.
const (
	OwnClient   = "meridian"
	StockClient = "pd"
)

// Plan is a load on one machine.
type Plan struct {
	Addrs []string
	// OneAddrEach deals Addrs out among the gateways, instead of giving each all of them.
	OneAddrEach bool
	Certs       string // A directory made by `meridian cert`, or "" for plaintext.
	Client      string // OwnClient if empty.
	Gateways    int
	Rate        float64       // Requests a second, over all gateways.
	Skew        float64       // The nth gateway's share goes as 1/n^Skew: 0 is even, 1 is Zipf's law.
	Duration    time.Duration // Zero runs until the context ends, and keeps no timeline.

	// StartAt is when measuring begins, the same on every machine of a run. Zero means once connected.
	StartAt time.Time
	// PassOn is the UDP address on which other machines' gateways pass us their timestamps, and PassTo
	// lists theirs.
	PassOn string
	PassTo []string
	// Save names a file for the ticks, to Merge with those of other machines.
	Save string

	// Worker is a command line that calls Work. Without one the gateways live in this process, which is
	// enough for a light load.
	Worker []string
	// Watch, if set, is told of each 100 ms as it ends.
	Watch func(Moment) `json:"-"`

	dial dialFunc // Tests bring their own gateways.
}

const (
	maxGateways = 1 << 20
	maxRate     = 1e9

	// warmUp lets connections, pools and stacks grow. Its answers are checked but not timed.
	warmUp = time.Second
)

// Check says what is wrong with the plan, in terms of the flags of `meridian bench timestamps`.
func (p Plan) Check() error {
	switch {
	case p.Gateways < 1 || p.Gateways > maxGateways:
		return fmt.Errorf("--gateways must be between 1 and %d", maxGateways)
	case !(p.Rate > 0 && p.Rate <= maxRate):
		return errors.New("--rate must be a positive number of requests a second, such as 1.5e6")
	case !(p.Skew >= 0 && p.Skew <= 4):
		return errors.New("--skew must be between 0 (even) and 4; 1 is Zipf's law")
	case p.Duration < 0:
		return errors.New("--duration must not be negative")
	case (p.PassOn != "" || len(p.PassTo) > 0) && (p.PassOn == "" || p.StartAt.IsZero()):
		return errors.New("passing timestamps between machines needs --pass-on, and the same --start-at on each")
	}
	return nil
}

// workers is how many processes share the gateways. Each has one thread's worth of scheduler and a heap of
// its own, so that gateways wait for each other as little as those on separate machines would.
func (p Plan) workers() int {
	const ratePerWorker, gatewaysPerWorker = 10_000, 250
	if len(p.Worker) == 0 {
		return 1
	}
	cores := runtime.GOMAXPROCS(0)
	if cores >= 8 {
		cores-- // The merge then takes no worker's turn.
	}
	wanted := max(int(p.Rate/ratePerWorker), p.Gateways/gatewaysPerWorker)
	// A process may open only so many files, and a stock client has a connection to every member.
	needed := p.Gateways/(8*gatewaysPerWorker) + 1
	return min(max(min(wanted, cores), needed), p.Gateways)
}

// share is one worker's part of a plan.
type share struct {
	Plan      Plan
	Index, Of int
	// Cores is set for a worker that has a core to itself, and then never sleeps.
	Cores []int
}

// rates gives the requests a second of each of the share's gateways. They are dealt round like cards, so
// that the hot ones go to different workers.
func (s share) rates() []float64 {
	var rates []float64
	var total float64
	for n := range s.Plan.Gateways {
		weight := math.Pow(float64(n+1), -s.Plan.Skew)
		total += weight
		if n%s.Of == s.Index {
			rates = append(rates, weight)
		}
	}
	for i := range rates {
		rates[i] *= s.Plan.Rate / total
	}
	return rates
}

// addrs is what the share's ith gateway dials.
func (s share) addrs(i int) []string {
	if all := s.Plan.Addrs; s.Plan.OneAddrEach {
		return []string{all[(i*s.Of+s.Index)%len(all)]}
	}
	return s.Plan.Addrs
}

// length is how long requests keep falling due: whole ticks.
func (p Plan) length() time.Duration {
	const forever = 100 * 365 * 24 * time.Hour
	return (cmp.Or(p.Duration, forever) + tickLength - 1).Truncate(tickLength)
}
