package ticketed

import (
	"flag"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 12, "how many seeds to run")
)

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{
		t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)),
		keys: map[string]bool{}, ticketEnds: map[string]time.Duration{}, seen: map[string]int{},
	}
	for range 2 {
		fe := &frontend{world: w, addr: w.newAddr(), refused: map[fastlane.Holder]bool{}}
		fe.renew()
		fe.restart()
		w.frontends = append(w.frontends, fe)
	}
	for i, name := range []string{"fleet", "fleet", "fleet", "ann", "ann", "thief"} {
		w.gateways = append(w.gateways, &gateway{
			world: w, addr: w.newAddr(), frontend: w.frontends[i%2], isThief: name == "thief",
			holder: fastlane.Holder{Role: "gateway", Name: name, Serial: "1"},
		})
	}
	return w
}

// step lets everyone act once. Each datagram is delayed, lost or repeated with that chance.
func (w *world) step(mishap float64) {
	w.now += stepTime
	for _, g := range w.gateways {
		g.act()
	}
	arrived := w.inFlight
	w.inFlight = nil
	w.random.Shuffle(len(arrived), reflect.Swapper(arrived))
	for _, d := range arrived {
		if w.random.Float64() < mishap {
			w.inFlight = append(w.inFlight, d)
		}
		if w.random.Float64() >= mishap {
			w.deliver(d)
		}
	}
	for _, fe := range w.frontends {
		if w.random.Float64() >= mishap {
			fe.answer()
		}
		if w.now%sweepGap == 0 {
			fe.sweep()
		}
	}
}

func oneOf[T any](w *world, all []T) T { return all[w.random.IntN(len(all))] }

func (w *world) attack() {
	d := oneOf(w, w.recorded[max(len(w.recorded)-1<<w.random.IntN(16), 0):])
	switch w.random.IntN(6) {
	case 0:
		d.from = w.newAddr()
	case 1:
		d.to = oneOf(w, w.gateways).addr
	case 2:
		d.to = oneOf(w, w.frontends).addr
	case 3:
		d.bytes = slices.Clone(d.bytes)
		d.bytes[w.random.IntN(len(d.bytes))] ^= 1 << w.random.IntN(8)
	case 4:
		f, _ := fastlane.Parse(d.bytes)
		d = datagram{fastlane.GoneFor(new(fastlane.Packet), f), d.to, d.from}
	default: // It is replayed as it is.
	}
	w.deliver(d)
}

// replayPast sends an address all that it has ever been sent, in order.
func (w *world) replayPast(of *frontend) {
	for _, d := range w.recorded[:min(len(w.recorded), 400)] {
		if d.to == of.addr {
			w.deliver(d)
		}
	}
}

// impersonate plays the frontend to a gateway that has just restarted, from what was recorded.
func (w *world) impersonate(g *gateway) {
	g.open()
	past := slices.Clone(w.recorded)
	slices.Reverse(past)
	for _, d := range past {
		f, _ := fastlane.Parse(d.bytes)
		if d.to == g.addr && f.Kind == fastlane.Opened && g.session == nil {
			w.deliver(d)
		}
	}
	for range 20 {
		g.act()
	}
	for _, d := range past[:min(len(past), 2000)] {
		if d.to == g.addr {
			w.deliver(d)
		}
	}
}

func (w *world) fault() {
	fe := oneOf(w, w.frontends)
	g := oneOf(w, w.gateways)
	what := oneOf(w, []string{
		"a frontend restarts", "a frontend renews", "a frontend is robbed", "a gateway restarts",
		"a gateway is copied", "a NAT rebinds", "a gateway is robbed", "a suspension",
	})
	w.seen[what]++
	switch what {
	case "a frontend restarts":
		fe.restart()
		w.replayPast(fe)
	case "a frontend renews":
		fe.renew()
	case "a frontend is robbed":
		fe.revoke(fe.issuer.Own)
		w.replayPast(fe)
		fe.renew()
	case "a gateway restarts": // It has saved its ticket.
		g.session = nil
		g.openings = nil
		w.impersonate(g)
	case "a gateway is copied": // The copy has the same ticket, and perhaps the same address.
		twin := &gateway{
			world: w, addr: g.addr, holder: g.holder, frontend: g.frontend, ticket: g.ticket,
		}
		if w.random.IntN(2) == 0 {
			twin.addr = w.newAddr()
		}
		w.gateways = append(w.gateways[:min(len(w.gateways), 7)], twin)
	case "a NAT rebinds":
		g.addr = w.newAddr()
	case "a gateway is robbed":
		stolen := g.holder
		g.frontend.revoke(stolen)
		for _, other := range w.gateways {
			if other.holder == stolen {
				other.holder.Serial += "+"
			}
		}
	case "a suspension":
		g.frontend.revoke(g.holder)
		w.step(0)
		delete(g.frontend.refused, g.holder)
	}
}

func TestOpeningsHoldInStorms(t *testing.T) {
	seen := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		w := newWorld(t, seed)
		for w.now < time.Minute {
			w.step(0.1)
			for range 4 {
				w.attack()
			}
			if w.random.IntN(120) == 0 {
				w.fault()
			}
		}
		// The thief goes on, and the sessions that the storm has left behind idle out.
		for w.now < time.Minute+2*idleLimit {
			w.step(0)
		}
		for _, g := range w.gateways {
			if g.holder.Name != "thief" && w.now-g.servedAt > 3*time.Second {
				w.fail("%s has not been served since %v", g.holder.Name, g.servedAt)
			}
		}
		for what, count := range w.seen {
			seen[what] += count
		}
	}
	t.Log(seen)
	if len(seen) < 10 && *seeds >= 12 {
		t.Errorf("the storms have reached only %v", seen)
	}
}

func TestEachRuleOfTheOpeningIsMissedWhenRemoved(t *testing.T) {
	const door = "internal/tso/ticketed/door.go"
	const session = "internal/tso/ticketed/session.go"
	const opening = "client/fastlane/opening.go"
	for name, m := range map[string]struct{ file, old, new, says string }{
		"the gateway's nonce": {
			opening, "nonce: NewNonce()}", "nonce: Nonce(ticket.Secret[:])}",
			"a gateway has a key"},
		"the frontend's nonce": {
			opening, "gateways[:], frontends[:])", "gateways[:])", "a frontend has a key"},
		"one session for an opening": {opening, "o.isDone = true", "", "a gateway has a key"},
		"the Open's tag": {
			opening, "if !hmac.Equal(", "if false && !hmac.Equal(", "a forged Open"},
		"the ticket's end": {opening, "!ok || left <= 0", "!ok", "after its end"},
		"a repeated Open":  {door, "d.isRecent[request.Nonce] || ", "", "a repeated Open"},
		"an identity's share": {
			door, "d.held[who] >= d.limits", "0 >= d.limits", "has no session, and gets none"},
		"the ring's bound": {
			door, "s != nil && s.state.Compare", "false && s.state.Compare", "are pending"},
		"the ring spares proved sessions": {
			door, " && s.state.CompareAndSwap(pending, ended)", "", "without cause"},
		"a revoked gateway": {
			door, "d.host.Refuses(key.holder) || ", "", "revoked|served is true|keeps its slot"},
		"a revoked frontend": {
			door, " || d.host.Refuses(key.issuer)", "", "revoked|served is true|keeps its slot"},
		"revocation is immediate": {
			session, " && !s.grant.isRevoked.Load() }", " }", "served is true"},
		"a suspension ends": {
			door, "delete(d.grants, key) //", "_ = key //", "served is false|without cause"},
		"a session never moves":   {session, "from != s.Addr || ", "", "served is true"},
		"it ends with its ticket": {session, " || now >= s.endsAt {", " {", "served is true"},
		"it ends when idle": {
			session, "return isIdle ||", "return (isIdle && false) ||", "keeps its slot"},
		"it never comes back": {
			session, "s.state.Load() == pending && s.state.CompareAndSwap(pending, proved)",
			"s.state.Swap(proved) != proved", "served is true"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{File: m.file, Old: m.old, New: m.new}
			mutant.Caught(t, "./internal/tso/ticketed", "^TestOpeningsHold", m.says, edit)
		})
	}
}
