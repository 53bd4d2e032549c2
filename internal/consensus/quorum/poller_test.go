package quorum

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
)

const (
	ms     = time.Millisecond
	step   = 50 * time.Microsecond
	oneWay = 2 * step
)

// world has the members a, b and c, of which a leads, and the relay r. Only r has requests.
type world struct {
	t     *testing.T
	now   time.Duration
	nodes map[string]*node
	// delay says how long a packet takes, or that it is lost.
	delay   func(from, to string) (time.Duration, bool)
	packets []packet
	sent    int
	// issued is the leader's last timestamp.
	issued timestamp.Timestamp

	// requests wait at the relay.
	requests []*request
	waits    []time.Duration
}

type packet struct {
	at      time.Duration
	deliver func()
}

type request struct {
	arrivedAt, askedAt time.Duration
	// floor is the last timestamp that had been issued when the request arrived.
	floor    timestamp.Timestamp
	answered bool
}

// origin is a request of the relay, or the detour that a member helps with.
type origin struct {
	request *request
	from    string
	serial  uint64
}

type node struct {
	w      *world
	name   string
	poller *Poller[origin]
}

var members = []string{"a", "b", "c"}

func newWorld(t *testing.T) *world {
	w := &world{t: t, now: time.Second, nodes: map[string]*node{}}
	w.delay = func(_, _ string) (time.Duration, bool) { return oneWay, true }
	for _, name := range []string{"a", "b", "c", "r"} {
		n := &node{w: w, name: name}
		n.poller = New[origin](n)
		isSelf := func(member string) bool { return member == name }
		n.poller.SetMembers(slices.DeleteFunc(slices.Clone(members), isSelf))
		w.nodes[name] = n
	}
	w.run(50 * ms)
	w.waits = nil
	return w
}

func (w *world) post(from, to string, deliver func()) {
	w.sent++
	if delay, arrives := w.delay(from, to); arrives {
		w.packets = append(w.packets, packet{w.now + delay, deliver})
	}
}

func (n *node) vouch(count uint32) *PollReply {
	v := &PollReply{From: ID(n.name[0]), Cluster: 1}
	v.Fence.Term = 1
	if n.name == "a" {
		n.w.issued += timestamp.Timestamp(count)
		v.Granted = true
		v.Last = n.w.issued
		v.Voters = Voters{'a', 'b', 'c'}
	}
	return v
}

func (n *node) Send(member string, m Message) {
	w := n.w
	to := w.nodes[member]
	w.post(n.name, member, func() {
		if m.Detour {
			check := Check[origin]{Count: m.Count, Late: m.Late, From: n.name, Hops: m.Hops}
			check.Origin = origin{from: n.name, serial: m.Serial}
			to.poller.Start(w.now, check, to.vouch(m.Count))
			return
		}
		v := to.vouch(m.Count)
		w.post(member, n.name, func() { n.poller.Reply(w.now, member, m.Serial, v) })
	})
}

func (n *node) Wanted(o *origin) bool { return o.request == nil || !o.request.answered }

func (n *node) Settle(o *origin, grant *PollReply) {
	w := n.w
	if o.request == nil {
		to := w.nodes[o.from]
		serial := o.serial
		result := *grant
		w.post(n.name, o.from, func() { to.poller.Result(w.now, n.name, serial, &result) })
		return
	}
	if grant.Last <= o.request.floor {
		w.t.Fatalf("a request got %d, which was issued before it arrived", grant.Last)
	}
	o.request.answered = true
	w.waits = append(w.waits, w.now-o.request.arrivedAt)
}

// run has a request arrive every millisecond, and repeats the oldest as a frontend's queue does.
func (w *world) run(length time.Duration) {
	relay := w.nodes["r"].poller
	ask := func(r *request, late bool) {
		r.askedAt = w.now
		check := Check[origin]{Origin: origin{request: r}, Count: 1, Late: late, Hops: MaxHops}
		relay.Start(w.now, check, nil)
	}
	for end := w.now + length; w.now < end; w.now += step {
		due := w.packets
		w.packets = nil
		for _, p := range due {
			if p.at <= w.now {
				p.deliver()
			} else {
				w.packets = append(w.packets, p)
			}
		}
		w.requests = slices.DeleteFunc(w.requests, func(r *request) bool { return r.answered })
		if len(w.requests) > 0 && w.now-w.requests[0].askedAt >= max(ms, 4*relay.took) {
			ask(w.requests[0], true)
		}
		if w.now%ms == 0 && len(w.requests) < 16 {
			r := &request{arrivedAt: w.now, floor: w.issued}
			w.requests = append(w.requests, r)
			ask(r, false)
		}
		for _, name := range []string{"a", "b", "c", "r"} {
			w.nodes[name].poller.Tick(w.now)
			w.nodes[name].poller.Probe(w.now, ProbeEvery)
		}
	}
}

// wait returns a quantile of the waits since the last call, those that go on included.
func (w *world) wait(quantile float64) time.Duration {
	waits := w.waits
	w.waits = nil
	for _, r := range w.requests {
		waits = append(waits, w.now-r.arrivedAt)
	}
	slices.Sort(waits)
	return waits[int(quantile*float64(len(waits)-1))]
}

// between applies a condition to the packets on some links, given as "ra" for those from r to a.
func (w *world) between(condition func() (time.Duration, bool), links ...string) {
	w.delay = func(from, to string) (time.Duration, bool) {
		if slices.Contains(links, from+to) {
			return condition()
		}
		return oneWay, true
	}
}

func cut() (time.Duration, bool) { return 0, false }

func TestEveryPatternOfBrokenLinks(t *testing.T) {
	t.Parallel()
	pairs := []string{"ra", "rb", "rc", "ab", "ac", "bc"}
	for pattern := range 3 * 3 * 3 * 3 * 3 * 3 {
		var broken []string
		works := map[string]bool{}
		for i, rest := 0, pattern; i < len(pairs); i, rest = i+1, rest/3 {
			pair := pairs[i]
			works[pair] = rest%3 == 0
			broken = append(broken, []string{"", pair, pair[1:] + pair[:1]}[rest%3])
		}
		leaderHasMajority := works["ab"] || works["ac"]
		reachesB := works["rb"] && (works["ab"] || works["bc"])
		reachesC := works["rc"] && (works["ac"] || works["bc"])
		w := newWorld(t)
		w.between(cut, broken...)
		w.sent = 0
		w.run(100 * ms)
		worst := w.wait(1)
		if leaderHasMajority && (works["ra"] || reachesB || reachesC) && worst > 20*ms {
			t.Errorf("with %q cut, a request waited %v", broken, worst)
		}
		if w.sent > 4000 {
			t.Errorf("with %q cut, 100 requests caused %d messages", broken, w.sent)
		}
	}
}

func TestNoGrantWithoutAMajority(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.between(cut, "br", "cr", "ba", "ca")
	w.run(ms)
	w.waits = nil
	w.run(time.Second)
	if len(w.waits) > 0 {
		t.Fatalf("%d requests were answered on the leader's word alone", len(w.waits))
	}
}

func TestASickLinkIsAvoidedAndThenUsedAgain(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for _, name := range []string{"cut", "slow", "lossy", "flapping"} {
		w := newWorld(t)
		w.between(map[string]func() (time.Duration, bool){
			"cut":      cut,
			"slow":     func() (time.Duration, bool) { return 10 * ms, true },
			"lossy":    func() (time.Duration, bool) { return oneWay, random.Float64() > 0.1 },
			"flapping": func() (time.Duration, bool) { return oneWay, w.now/(300*ms)%2 == 0 },
		}[name], "ra", "ar")
		w.run(time.Second)
		w.wait(1)
		w.run(3 * time.Second)
		if p99 := w.wait(0.99); p99 > 4*oneWay {
			t.Errorf("%s: the p99 is %v, and the way through a follower takes %v",
				name, p99, 4*oneWay)
		}
		w.between(cut)
		w.run(3 * reviewEvery)
		if helper := w.nodes["r"].poller.Helper(); helper != "" {
			t.Errorf("%s: the link is mended, but checks still go through %s", name, helper)
		}
	}
}

func TestALostPollCostsLittle(t *testing.T) {
	t.Parallel()
	const roundTrip = 2 * ms
	random := rand.New(rand.NewPCG(1, 2))
	var sent [2]int
	for i, loss := range []float64{0, 0.01} {
		w := newWorld(t)
		w.delay = func(_, _ string) (time.Duration, bool) {
			return roundTrip / 2, random.Float64() >= loss
		}
		w.run(2 * time.Second)
		w.wait(1)
		w.sent = 0
		w.run(20 * time.Second)
		sent[i] = w.sent
		p99 := w.wait(0.99)
		t.Logf("loss %v: p99 %v, %d messages", loss, p99, w.sent)
		if p99 > 2*roundTrip+ms {
			t.Errorf("with a loss of %v the p99 is %v", loss, p99)
		}
	}
	if sent[1] > sent[0]*11/10 {
		t.Errorf("1%% loss raised the messages from %d to %d", sent[0], sent[1])
	}
}

func TestNothingIsSentTwiceWhereNothingIsLost(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.sent = 0
	w.run(time.Second)
	steady := w.sent
	w.between(func() (time.Duration, bool) {
		if w.now%(50*ms) < ms {
			return oneWay + 700*time.Microsecond, true
		}
		return oneWay, true
	}, "ar")
	w.sent = 0
	w.run(time.Second)
	if w.sent != steady {
		t.Errorf("late replies raised the messages from %d to %d", steady, w.sent)
	}
}

func TestAnOutageIsNotReportedAsLoss(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	relay := w.nodes["r"].poller
	w.between(cut, "rc")
	w.run(time.Second)
	relay.Links(w.now)
	w.between(cut)
	w.run(time.Second)
	if l := relay.Links(w.now)[2]; l.Lost > 0 {
		t.Errorf("a link that is back reports %+v", l)
	}
}

func TestLinksAreMeasured(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	w := newWorld(t)
	w.delay = func(from, to string) (time.Duration, bool) {
		delay := map[string]time.Duration{"ra": 5 * ms}[from+to]
		return cmp.Or(delay, oneWay), from+to != "cr" && (from+to != "rb" || random.Float64() > 0.2)
	}
	relay := w.nodes["r"].poller
	var got []string
	for range 2 {
		w.run(3 * time.Second)
		got = nil
		for _, l := range relay.Links(w.now) {
			got = append(got, fmt.Sprintf("%v, usually %v, loss %.1f, silent %v",
				l.RoundTrip.Round(step), l.Usual, l.Loss(), l.Silent.Round(time.Second)))
		}
	}
	want := []string{
		"5.1ms, usually 200µs, loss 0.0, silent 0s",
		"200µs, usually 200µs, loss 0.2, silent 0s",
	}
	if !slices.Equal(got[:2], want) || got[2][len(got[2])-9:] != "silent 6s" {
		t.Fatalf("measured %q", got)
	}
}
