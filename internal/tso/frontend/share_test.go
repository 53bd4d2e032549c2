package frontend

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/tso/udp"
)

func ownerNamed(role trust.Role, name string) trust.Owner {
	return trust.Owner{Caller: trust.Caller{Role: role, Name: name}}
}

// shares runs one of three frontends for 10 s. It returns the millions of timestamps that each
// identity got in the last second, given the millions that each wants.
func shares(wants ...int) (got []int) {
	const count = 1000
	ts := &tenants{byOwner: map[trust.Owner]*tenant{}}
	ts.timestampsPerS.Store(clusterTimestampsPerS)
	var all []*tenant
	for i := range wants {
		all = append(all, ts.join(ownerNamed(trust.Gateway, fmt.Sprint(i))))
	}
	got = make([]int, len(wants))
	roster := make([]fastlane.Frontend, 3)
	answered := 0
	for now := time.Millisecond; now <= 10*time.Second; now += time.Millisecond {
		for i, t := range all {
			for range wants[i] {
				if t.take(now, count) > 0 {
					continue
				}
				answered += count
				if now > 9*time.Second {
					got[i]++
				}
			}
		}
		if now%announceEvery == 0 {
			roster[0].Timestamps = uint32(answered * int(time.Second/announceEvery))
			answered = 0
			ts.review(now, roster)
		}
	}
	for i := range got {
		got[i] = (got[i] + count/2) / count
	}
	return got
}

func TestTimestampsAreSharedOnlyWhenTheyAreShort(t *testing.T) {
	for want, wants := range map[string][]int{
		"[60]":      {60},
		"[40 10 5]": {40, 10, 5},
		"[64]":      {500},
		"[44 20]":   {500, 20},
		"[30 30 4]": {500, 100, 4},
	} {
		if got := shares(wants...); fmt.Sprint(got) != want {
			t.Errorf("identities that want %v million a second get %v, not %s", wants, got, want)
		}
	}
}

func TestASessionIsHeldToItsRateOfDatagrams(t *testing.T) {
	var s session
	admitted := 0
	for serial := range uint64(1_000_000) {
		if s.admitDatagram(time.Duration(serial)*time.Microsecond, serial+1) {
			admitted++
		}
	}
	if admitted < 250_000 || admitted > 270_000 {
		t.Errorf("%d datagrams were admitted in a second", admitted)
	}
}

func TestOnlyTheDominantIdentityWaitsAndOnlyForAnother(t *testing.T) {
	var d deferrals
	flood := new(tenant)
	for range 1000 {
		if d.mustDefer(time.Second, flood, true) {
			t.Fatal("an identity that is alone was deferred")
		}
	}
	if d.mustDefer(time.Second, new(tenant), true) {
		t.Error("a modest identity was deferred")
	}
	if d.mustDefer(time.Second, flood, false) {
		t.Error("an identity was deferred while there was room")
	}
	if !d.mustDefer(time.Second, flood, true) {
		t.Error("a flood was not deferred")
	}
}

// behindLoop has a backlog of one fleet's Asks, and has just read another caller's message.
func behindLoop(other *session, kind fastlane.Kind) (l *loop, fleet *tenant) {
	l = &loop{frontend: new(Frontend), queue: batch.New[requester](policy), now: time.Second}
	l.fullBursts = udp.Backlog
	gateway := &session{Session: new(fastlane.Session), tenant: new(tenant)}
	for i := range 200 {
		if i == 100 {
			l.triage(&message{requester{session: other, arrivedAt: l.now}, kind, 1, nil})
		}
		l.triage(&message{requester{session: gateway, arrivedAt: l.now}, fastlane.Ask, 1, nil})
	}
	return l, gateway.tenant
}

func TestAMembersPollSetsNoFleetAside(t *testing.T) {
	member := &session{tenant: new(tenant), fromMember: true}
	if l, _ := behindLoop(member, fastlane.Poll); l.deferrals.waiting > 0 {
		t.Errorf("%d messages were deferred for a member's poll", l.deferrals.waiting)
	}
}

func TestOnlyTheDeferredIdentityIsKnownToWait(t *testing.T) {
	other := &session{Session: new(fastlane.Session), tenant: new(tenant)}
	l, fleet := behindLoop(other, fastlane.Ask)
	later := l.now + time.Millisecond
	if delay := l.deferrals.delayOf(later, fleet); delay != time.Millisecond {
		t.Errorf("messages that were deferred 1 ms ago have waited for %v", delay)
	}
	if delay := l.deferrals.delayOf(later, other.tenant); delay != 0 {
		t.Errorf("an identity that is served at once has waited for %v", delay)
	}
}

func TestOneRelayCertificateCannotTakeOverTheRoster(t *testing.T) {
	r := roster{heard: map[string]announcement{}}
	announce := func(owner trust.Owner, addr string, flags fastlane.Flags) {
		r.note(&session{frontend: addr, tenant: &tenant{owner: owner}},
			fastlane.Frontend{Flags: flags}, 0)
	}
	rogue := ownerNamed(trust.Relay, "rogue")
	announce(rogue, "c:1", fastlane.IsMember|fastlane.IsLeader)
	r.compile(fastlane.Frontend{Addr: "a:1"}, []string{"a:1", "b:1", "c:1"}, 0)
	if frontends, _ := fastlane.ParseFrontends(nil, r.encoded(0)); fastlane.NamesLeader(frontends) {
		t.Error("a relay passed for the leader")
	}
	for i := range 1000 {
		announce(rogue, fmt.Sprintf("rogue:%d", i), 0)
	}
	for addr, owner := range map[string]trust.Owner{
		"b:1":     ownerNamed(trust.Member, "b"),
		"relay:1": ownerNamed(trust.Relay, "honest"),
	} {
		announce(owner, addr, 0)
		announce(rogue, addr, 0)
		if heard, ok := r.heard[addr]; !ok || heard.session.tenant.owner != owner {
			t.Errorf("%s is not listed", owner)
		}
	}
}
