package failover

import (
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/internal/lab/bench/load"
	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// Period is the service that the gateways got for a few seconds, and what it cost.
type Period struct {
	P99Ms float64 `json:"p99_ms"`
	// GatewayMessages and AllMessages count packets for each timestamp that was asked for,
	// including TCP's acknowledgements. The first counts those that the gateways sent, and the
	// second those that any host sent.
	GatewayMessages float64 `json:"gateway_messages_per_timestamp"`
	AllMessages     float64 `json:"all_messages_per_timestamp"`
	// ExtraShare is the gateways' retries, hedges and races, as a fraction of their first attempts.
	ExtraShare float64 `json:"extra_share"`
	// Shares is the fraction of the timestamps that each frontend gave out.
	Shares map[string]float64 `json:"shares"`
	// LateShare is the fraction of the delayed packets that the lab itself delayed by over 1 ms
	// more than it should have. If it is high, the period measured the lab as well as the system.
	LateShare float64 `json:"lab_late_share,omitempty"`
}

// sample holds the counters of a trial at one time. A Period is the difference of two samples.
type sample struct {
	at     time.Time
	leader *cluster.Node
	term   uint64

	gatewayPackets, allPackets uint64
	forwarded, late            int64
	timestamps                 []float64 // In the order of the group's Nodes.
}

func (r *recorder) sample() (s sample) {
	if r.err != nil {
		return s
	}
	s.at = time.Now()
	s.forwarded, s.late = r.sick.network.Forwarded()
	for _, host := range r.sick.network.Hosts() {
		packets, err := host.PacketsSent()
		if err != nil {
			r.err = err
			return s
		}
		s.allPackets += packets
		if slices.Contains(r.sick.gateways, host) {
			s.gatewayPackets += packets
		}
	}
	var asking errgroup.Group
	s.timestamps = make([]float64, len(r.Group.Nodes()))
	for i, n := range r.Group.Nodes() {
		asking.Go(func() (err error) {
			s.timestamps[i], err = r.Group.Metric(r.ctx, n, "meridian_frontend_timestamps_total")
			return err
		})
	}
	r.err = asking.Wait()
	if r.err == nil {
		s.leader, s.term, r.err = r.newestLeader()
	}
	return s
}

// newestLeader returns the newest term that any member knows, and its leader. It does not wait for
// the members to agree, since under a fault they may never do so. The leader is nil if nobody knows
// one in that term.
func (r *recorder) newestLeader() (leader *cluster.Node, term uint64, err error) {
	for _, n := range r.Group.Members {
		err = cluster.Await(r.ctx, func() error {
			status, err := r.Group.Status(r.ctx, n)
			if status.Term > term || (status.Term == term && leader == nil) {
				term = status.Term
				leader = r.Group.Node(status.Leader)
			}
			return err
		})
		if err != nil {
			break
		}
	}
	return leader, term, err
}

func (t trial) periodOf(from, to sample) Period {
	if len(from.timestamps) == 0 || len(to.timestamps) == 0 {
		return Period{} // The recorder has failed.
	}
	asked := t.rate * to.at.Sub(from.at).Seconds()
	forwarded := float64(max(to.forwarded-from.forwarded, 1))
	moments := load.Between(t.Timeline.All(), from.at, to.at)
	var sent load.Sent
	for _, m := range moments {
		sent.Add(m.Sent)
	}
	p := Period{
		P99Ms:           load.Sum(moments).P99Ms,
		ExtraShare:      rounded(float64(sent.Extras) / float64(max(sent.FirstAttempts, 1))),
		GatewayMessages: rounded(float64(to.gatewayPackets-from.gatewayPackets) / asked),
		AllMessages:     rounded(float64(to.allPackets-from.allPackets) / asked),
		LateShare:       rounded(float64(to.late-from.late) / forwarded),
		Shares:          map[string]float64{},
	}
	var total float64
	for i := range to.timestamps {
		total += to.timestamps[i] - from.timestamps[i]
	}
	for i, n := range t.Group.Nodes() {
		p.Shares[n.Name] = rounded((to.timestamps[i] - from.timestamps[i]) / max(total, 1))
	}
	return p
}

func rounded(x float64) float64 { return math.Round(x*1000) / 1000 }

// frontendsInUse is the effective number of frontends that carry the load. It is the inverse
// Simpson index of the shares: n for n equal shares, and less for uneven ones. Two periods cannot
// be compared share by share, since a member that has become the leader may rightly take less load
// than before.
func (p Period) frontendsInUse() float64 {
	var squares float64
	for _, share := range p.Shares {
		squares += share * share
	}
	if squares == 0 {
		return 0
	}
	return 1 / squares
}

// isAsSpreadAs reports whether the load is spread over as many frontends as in the quiet period.
// The margin of half a frontend allows for chance, but not for one idle frontend among ten.
func (p Period) isAsSpreadAs(quiet Period) bool {
	return p.frontendsInUse() >= quiet.frontendsInUse()-0.5
}

// usesAll says whether each of the frontends has at least a quarter of an equal share.
func (p Period) usesAll(frontends []*cluster.Node) bool {
	idle := func(n *cluster.Node) bool { return p.Shares[n.Name] < 0.25/float64(len(p.Shares)) }
	return !slices.ContainsFunc(frontends, idle)
}
