package linkmap

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

const (
	ms   = time.Millisecond
	near = 300 * time.Microsecond
)

// world has the members a, b and c, each with its own map, and some relays. At first a leads.
type world struct {
	now    time.Duration
	group  Group
	maps   map[string]*Map
	relays []string
	random *rand.Rand
	// condition spoils a link, and alter a whole report.
	condition func(frontend string, l *quorum.Link)
	alter     func(r *Report)
	moves     []Handover
}

func newWorld(relays int) *world {
	w := &world{now: time.Hour, maps: map[string]*Map{}, random: rand.New(rand.NewPCG(1, 2))}
	w.group.Leader = "a"
	w.group.Fence.Term = 1
	for _, name := range []string{"a", "b", "c"} {
		member := Member{Name: name, Addr: name, Voter: true, Up: true, Fit: true}
		member.Zone = zoneOf[name]
		w.group.Members = append(w.group.Members, member)
		w.maps[name] = new(Map)
	}
	for i := range relays {
		w.relays = append(w.relays, fmt.Sprint("r", i))
	}
	w.run(5 * time.Second)
	return w
}

func (w *world) report(frontend string) Report {
	r := Report{Frontend: frontend, Source: frontend, Load: 10_000}
	if m := w.maps[frontend]; m != nil {
		r.Source = ""
		r.Handover = m.Announcement(w.now)
		r.Gateways.Heard = 50
	}
	for _, member := range w.group.Members {
		l := quorum.Link{Member: member.Addr, RoundTrip: near, Usual: near, Answered: 10}
		if w.condition != nil {
			w.condition(frontend, &l)
		}
		r.Links = append(r.Links, l)
	}
	if w.alter != nil {
		w.alter(&r)
	}
	return r
}

func (w *world) run(length time.Duration) {
	for end := w.now + length; w.now < end; w.now += BusyEvery {
		for name, m := range w.maps {
			group := w.group
			group.Self = name
			m.Observe(w.now, group)
		}
		for _, frontend := range append([]string{"a", "b", "c"}, w.relays...) {
			report := w.report(frontend)
			for _, m := range w.maps {
				m.Note(w.now, report)
			}
		}
		for _, m := range w.maps {
			if move, due := m.Review(w.now); due {
				w.moves = append(w.moves, move)
				w.group.Leader = move.To
				w.group.Fence.Term++
			}
		}
	}
}

// spoil applies a fault to every link of the node that a function names.
func (w *world) spoil(node func() string, fault func(*quorum.Link)) {
	w.condition = func(frontend string, l *quorum.Link) {
		if frontend == node() || l.Member == node() {
			fault(l)
		}
	}
}

func is(name string) func() string { return func() string { return name } }

func slow(by time.Duration) func(*quorum.Link) {
	return func(l *quorum.Link) { l.RoundTrip += by }
}

func silent(l *quorum.Link) {
	l.Silent = 2 * time.Second
	l.Answered = 0
	l.Lost = 10
}

func (w *world) lossy(loss float64) func(*quorum.Link) {
	return func(l *quorum.Link) {
		for range l.Answered {
			if w.random.Float64() < loss {
				l.Answered--
				l.Lost++
			}
		}
	}
}

func (w *world) expect(t *testing.T, what string, least, most int) {
	t.Helper()
	t.Logf("%s: %d moves", what, len(w.moves))
	if len(w.moves) < least || len(w.moves) > most {
		t.Errorf("%s: expected %d to %d moves, but there were %d", what, least, most, len(w.moves))
	}
}

func TestLeadershipLeavesASickLeaderOnceAndSaysWhy(t *testing.T) {
	t.Parallel()
	faults := map[string]func(w *world){
		"slow":  func(w *world) { w.spoil(is("a"), slow(20*ms)) },
		"lossy": func(w *world) { w.spoil(is("a"), w.lossy(0.19)) },
		"without UDP": func(w *world) {
			w.spoil(is("a"), func(l *quorum.Link) { l.NoDatagrams = true })
		},
		"cut from the relays": func(w *world) {
			w.condition = func(frontend string, l *quorum.Link) {
				if frontend[0] == 'r' && l.Member == "a" {
					silent(l)
				}
			}
		},
		"cut from the gateways": func(w *world) {
			w.alter = func(r *Report) {
				if r.Frontend == "a" {
					r.Gateways = Gateways{Silent: 50}
				}
			}
		},
	}
	for name, begin := range faults {
		w := newWorld(4)
		begin(w)
		w.run(600 * ms)
		w.expect(t, name, 1, 1)
		w.run(10 * time.Minute)
		w.expect(t, name+", later", 1, 1)
		change := w.maps["c"].LastChange(w.now)
		if change == nil || change.Kind != Automatic || !strings.Contains(change.Reason, "to a") {
			t.Errorf("%s: a bystander explains the move as %+v", name, change)
		}
	}
}

func TestAFaultThatComesAndGoesAddsUp(t *testing.T) {
	t.Parallel()
	w := newWorld(4)
	w.spoil(is("a"), func(l *quorum.Link) {
		if w.now%(400*ms) < 200*ms {
			l.RoundTrip += 20 * ms
		}
	})
	w.run(time.Second)
	w.expect(t, "pausing", 1, 1)
}

func TestLeadershipStaysWhereAMoveGainsNothing(t *testing.T) {
	t.Parallel()
	zone := func(name string) byte { return name[len(name)-1] % 3 }
	faults := map[string]func(w *world){
		"a slow follower": func(w *world) { w.spoil(is("b"), slow(20*ms)) },
		"a slow relay":    func(w *world) { w.spoil(is("r0"), slow(8*ms)) },
		"one busy follower is late to hear the leader": func(w *world) {
			w.condition = func(frontend string, l *quorum.Link) {
				if frontend == "b" && l.Member == "a" {
					l.RoundTrip += 20 * ms
				}
			}
			w.alter = func(r *Report) {
				if r.Frontend != "b" {
					r.Load = 0
				}
			}
		},
		"three zones": func(w *world) {
			w.condition = func(frontend string, l *quorum.Link) {
				if zone(frontend) != zone(l.Member) {
					l.RoundTrip += 10 * ms
				}
			}
		},
		"an idle group": func(w *world) {
			w.spoil(is("a"), slow(20*ms))
			w.alter = func(r *Report) { r.Load = 0 }
		},
	}
	for name, begin := range faults {
		w := newWorld(4)
		begin(w)
		w.run(10 * time.Minute)
		w.expect(t, name, 0, 0)
	}
}

func TestLeadershipDoesNotBounceWhenEveryMemberIsBad(t *testing.T) {
	t.Parallel()
	faults := map[string]func(w *world){
		"whoever leads is slow": func(w *world) {
			w.spoil(func() string { return w.group.Leader }, slow(20*ms))
		},
		"1% loss": func(w *world) {
			w.condition = func(_ string, l *quorum.Link) { w.lossy(0.02)(l) }
		},
		"10% loss": func(w *world) {
			w.condition = func(_ string, l *quorum.Link) { w.lossy(0.19)(l) }
		},
		"every member pauses twice a second": func(w *world) {
			w.condition = func(_ string, l *quorum.Link) {
				shared := rand.New(rand.NewPCG(uint64(w.now), uint64(l.Member[0])))
				if shared.Float64() < 0.2 {
					l.RoundTrip += time.Duration(shared.Float64() * float64(8*ms))
				}
			}
		},
	}
	for name, begin := range faults {
		for _, relays := range []int{0, 4} {
			w := newWorld(relays)
			begin(w)
			w.run(10 * time.Minute)
			w.expect(t, fmt.Sprintf("%s, with %d relays", name, relays), 0, 4)
		}
	}
}

func TestOneLiarNeitherCausesNorBlocksAMove(t *testing.T) {
	t.Parallel()
	for _, honest := range []int{0, 4} {
		w := newWorld(honest + 20)
		favoured := "c"
		w.alter = func(r *Report) {
			if r.Source == "" ||
				strings.Contains(strings.Join(w.relays[:honest], " ")+" ", r.Frontend+" ") {
				return
			}
			r.Source = "the liar"
			r.Load = math.MaxUint32
			r.Handover = &Handover{
				Fence:     w.group.Fence,
				Serial:    1,
				Automatic: true,
				Backoff:   Backoff{Margin: time.Hour, Patience: time.Hour},
			}
			for i := range r.Links {
				r.Links[i].RoundTrip = near
				if r.Links[i].Member != favoured {
					r.Links[i].RoundTrip = math.MaxInt64
				}
			}
			r.Links[1].RoundTrip = min(r.Links[1].RoundTrip, 50*ms)
		}
		w.run(time.Minute)
		w.expect(t, "it wants a move", 0, 0)
		favoured = "a"
		w.spoil(is("a"), slow(20*ms))
		w.run(time.Second)
		w.expect(t, "it wants none", 1, 1)
	}
}

func TestThePreferredMemberLeadsWhileItIsHealthy(t *testing.T) {
	t.Parallel()
	w := newWorld(4)
	leads := func(when string, want bool) {
		t.Helper()
		if (w.group.Leader == "c") != want {
			t.Fatalf("%s, the leader is %s", when, w.group.Leader)
		}
	}
	far := func(l *quorum.Link) {
		l.RoundTrip += 10 * ms
		l.Usual += 10 * ms
	}
	w.spoil(is("c"), far)
	w.group.Preferred = "c"
	w.run(time.Minute)
	leads("though it is far away", true)
	w.spoil(is("c"), slow(30*ms))
	w.run(600 * ms)
	leads("once it is sick", false)
	w.run(time.Minute)
	w.spoil(is("c"), far)
	w.run(10 * time.Second)
	leads("once it is well again", true)
	w.expect(t, "in all", 3, 3)

	w.moves = nil
	w.spoil(func() string { return strings.Trim(w.group.Leader, "ab") }, slow(30*ms))
	w.run(10 * time.Minute)
	w.expect(t, "it is sick whenever it leads", 1, 14)
}

func TestAnElectionIsNotPassedOffAsAHandover(t *testing.T) {
	t.Parallel()
	w := newWorld(0)
	if change := w.maps["b"].LastChange(w.now); change != nil {
		t.Fatalf("no change has been seen, but one is reported: %+v", change)
	}
	w.maps["a"].Announce(w.now, Handover{To: "b", Reason: "this one fails"})
	w.run(2 * time.Second)
	w.group.Leader = "b"
	w.group.Fence.Term++
	w.run(time.Second)
	if change := w.maps["b"].LastChange(w.now); change.Kind != Election || change.From != "a" {
		t.Fatalf("the change is explained as %+v", change)
	}
}

func TestALeaderWithABacklogHandsOverOnlyIfItIsFarSlower(t *testing.T) {
	w := newWorld(0)
	w.group.HasBacklog = true
	w.spoil(func() string { return w.group.Leader }, slow(15*ms))
	w.run(time.Minute)
	w.expect(t, "a load that follows the leader", 0, 0)
	w.spoil(is("a"), slow(200*ms))
	w.run(time.Second)
	w.expect(t, "a slow second", 0, 0)
	w.run(busyPatience)
	w.expect(t, "a slow link", 1, 1)
}
