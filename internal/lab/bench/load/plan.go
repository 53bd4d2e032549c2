// Package load is the load generator. It plays the gateways: it asks a running group for timestamps
// through real clients, and checks that every answer is unique and in order (promise P1).
//
// The load is an open loop. Requests fall due on a schedule that does not wait for answers, and
// each is timed from when it was due. A slow server therefore cannot hide its delays by slowing the
// load down (coordinated omission).
//
// The gateways are divided among worker processes. Each worker sums up what it sees in ticks of
// 100 ms. One merge turns streams of ticks into a Result, whether they come from the workers of
// this machine or from files that several machines saved. The workers check order, against the
// highest timestamp that anyone has received (highest.go). The merge checks uniqueness (seen.go).
package load

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/lab/bench/reports"
)

// The clients that a gateway can use.
const (
	OwnClient    = "meridian"
	PolledClient = "polled" // OwnClient, driven by its worker's event loop (eventloop.go).
	StockClient  = "pd"
)

// Plan is a load on one machine.
type Plan struct {
	Addrs    []string
	Certs    string // A directory made by `meridian cert`, or "" for plaintext.
	Client   string // OwnClient if empty.
	Gateways int
	Rate     float64       // Requests a second, over all gateways.
	Skew     float64       // The nth gateway's share goes as 1/n^Skew: 0 is even, 1 is Zipf's law.
	Burst    float64       // How many times the rate rises for 50 ms in every 250; 0 is steady.
	Duration time.Duration // Zero runs until the context ends, and keeps no timeline.

	// Of a fleet that is dealt over Parts machines, this one has gateways Part, Part+Parts, and so
	// on. Deal sets both.
	Part, Parts int
	// Zones, if set, are those that the workers' gateways say they are in, in round-robin order.
	Zones []zone.Name

	// FollowsFeed has each Router follow the route feed. It keeps only the first page, since
	// thousands of whole tables would not fit, but is sent every change.
	FollowsFeed bool
	// Routes, if it has any ranges, gives each gateway a Router. RouteRate is the lookups a second
	// that miss the gateways' caches, and each answer is checked against Routes. If that has no
	// Stores, the nodes are real and ranges move, so a route need only hold its key.
	Routes    reports.Layout
	RouteRate float64

	// StateDir, if set, is where the gateways save their tickets.
	StateDir string

	// KeepsTraces passes a sample of the requests of polled clients on to Watch, stage by stage.
	KeepsTraces bool

	// Transit is the time that a request may spend crossing the network. It does not count towards
	// being overdue.
	Transit time.Duration

	// StartAt is when measuring begins, the same on every machine of a run. Zero means once
	// connected.
	StartAt time.Time
	// PassOn is the UDP address on which other machines' gateways pass us their timestamps, and
	// PassTo lists theirs.
	PassOn string
	PassTo []string
	// Save names a file for the ticks, to Merge with those of other machines.
	Save string

	// Worker is a command line that calls Work. If it is empty, the gateways run in this process,
	// which is enough for a light load.
	Worker []string
	// Machines, if set, are the machines on which the workers run, in round-robin order.
	Machines []Machine `json:"-"`
	// SpareCores are left without a worker, for other work of this process.
	SpareCores int
	// Watch, if set, is told of each 100 ms as it ends.
	Watch func(Moment) `json:"-"`
	// Orders, if set, carries changes to the load while it runs.
	Orders <-chan Order `json:"-"`

	dial dialFunc // Tests bring their own gateways.
}

// Machine calls a function that starts a process, so that the process belongs to that machine.
type Machine interface {
	Do(start func() error) error
}

const (
	maxGateways = 1 << 20
	maxRate     = 1e9

	// WarmUp lets connections, pools and stacks grow. Its answers are checked but not timed.
	WarmUp = time.Second
)

// Check says what is wrong with the plan, in terms of the flags of `meridian-lab bench timestamps`.
func (p Plan) Check() error {
	switch {
	case p.Gateways < 1 || p.Gateways > maxGateways:
		return fmt.Errorf("--gateways must be between 1 and %d", maxGateways)
	case !(p.Rate > 0 && p.Rate <= maxRate):
		return errors.New("--rate must be a positive number of requests a second, such as 1.5e6")
	case !(p.Skew >= 0 && p.Skew <= 4):
		return errors.New("--skew must be between 0 (even) and 4; 1 is Zipf's law")
	case p.Burst != 0 && !(p.Burst >= 1 && p.Burst <= 100):
		return errors.New("--burst must be between 1 (steady) and 100")
	case !(p.RouteRate >= 0 && p.RouteRate <= p.Rate):
		return errors.New("--route-rate must be between 0 and --rate")
	case p.Duration < 0:
		return errors.New("--duration must not be negative")
	case (p.PassOn != "" || len(p.PassTo) > 0) && (p.PassOn == "" || p.StartAt.IsZero()):
		return errors.New(
			"passing timestamps between machines needs --pass-on, and the same --start-at on each")
	}
	return nil
}

// Deal returns one machine's part of a plan for a whole fleet. The part keeps its gateways' rates,
// so machine 0, which has the busiest gateway, has the most requests.
func (p Plan) Deal(part, parts int) (Plan, error) {
	if part < 0 || part >= parts || parts > p.Gateways {
		return p, errors.New("--part must be below --parts, and --parts at most --gateways")
	}
	fleet := p.totalWeight()
	p.Part = part
	p.Parts = parts
	p.Gateways = (p.Gateways - part + parts - 1) / parts
	fraction := p.totalWeight() / fleet
	p.Rate *= fraction
	p.RouteRate *= fraction
	return p, nil
}

// weight is in proportion to the rate of this machine's nth gateway.
func (p Plan) weight(n int) float64 {
	return math.Pow(float64(n*max(p.Parts, 1)+p.Part+1), -p.Skew)
}

func (p Plan) totalWeight() (total float64) {
	for n := range p.Gateways {
		total += p.weight(n)
	}
	return total
}

// workers returns how many processes share the gateways. Each process has GOMAXPROCS=1 and its own
// heap, so that gateways delay each other nearly as little as they would on separate machines.
func (p Plan) workers() int {
	const (
		ratePerWorker     = 10_000
		gatewaysPerWorker = 250
	)
	if len(p.Worker) == 0 {
		return 1
	}
	cores := runtime.GOMAXPROCS(0)
	if cores >= 8 {
		cores-- // Leave one core for the merge, so that it never delays a worker.
	}
	cores = max(cores-p.SpareCores, 1)
	wanted := max(int(p.Rate/ratePerWorker), p.Gateways/gatewaysPerWorker)
	// A process may open only so many files, and a stock client has a connection to every member.
	needed := max(p.Gateways/(8*gatewaysPerWorker)+1, len(p.Machines), len(p.Zones))
	workers := min(wanted, cores)
	workers -= workers % max(len(p.Zones), 1) // Every zone gets as many.
	return min(max(workers, needed), p.Gateways)
}

// share is one worker's part of a plan.
type share struct {
	Plan      Plan
	Index, Of int
	// Cores is set for a worker that has a core to itself, and then never sleeps.
	Cores []int
}

func (s share) zone() zone.Name {
	if len(s.Plan.Zones) == 0 {
		return ""
	}
	return s.Plan.Zones[s.Index%len(s.Plan.Zones)]
}

// gateways returns the requests a second of each of the share's gateways, in falling order, and how
// many of them are in the busier half of all gateways.
//
// Each gateway in turn goes to the worker that has the least work so far. By Zipf's law the first
// of 10,000 has a tenth of all requests, so with equal numbers its worker would decide the p99.
func (s share) gateways() (rates []float64, busy int) {
	const (
		// A message costs a worker about 20 µs, and a request about 1 µs with its share of lookups.
		// At the peak, pacing keeps a gateway's messages about 5 ms apart.
		messageCost = 20
		intervalS   = 0.005
		// The shares must be even when the load is at its worst: in a burst during a flood.
		worstFactor = 6
	)
	total := s.Plan.totalWeight()
	work := make([]float64, s.Of)
	for n := range s.Plan.Gateways {
		rate := s.Plan.weight(n) * s.Plan.Rate / total
		worker := slices.Index(work, slices.Min(work))
		worst := worstFactor * rate
		work[worker] += worst + messageCost*worst/(1+worst*intervalS)
		if worker != s.Index {
			continue
		}
		rates = append(rates, rate)
		if n < s.Plan.Gateways/2 {
			busy++
		}
	}
	return rates, busy
}

// length is how long requests keep falling due, rounded up to whole ticks.
func (p Plan) length() time.Duration {
	const forever = 100 * 365 * 24 * time.Hour
	return (cmp.Or(p.Duration, forever) + tickLength - 1).Truncate(tickLength)
}
