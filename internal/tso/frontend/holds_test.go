package frontend

import "testing"

func TestMembersDoNotKeepEachOthersHoldsAlive(t *testing.T) {
	a := new(Frontend)
	b := new(Frontend)
	a.holds.note(&session{mayBeGateway: true, source: "ann"}, false, 7)
	a.holds.note(&session{source: "a storage node"}, false, 5)
	const lapse = 40 * announceEvery
	for tick := range 80 {
		a.holds.age(tick)
		b.holds.age(tick)
		b.holds.note(&session{frontend: "a"}, false, uint64(a.holds.toPassOn(false)))
		a.holds.note(&session{frontend: "b"}, false, uint64(b.holds.toPassOn(true)))
		here := a.OldestHold(lapse)
		there := b.OldestHold(lapse)
		if tick < 40 && (here.Holder != "ann" || there.Timestamp != 7) {
			t.Fatalf("in tick %d, the oldest holds are %v and %v", tick, here, there)
		}
		if tick > 60 && here.Older(there).Timestamp != 0 {
			t.Fatalf("in tick %d, a dead gateway's hold has not lapsed", tick)
		}
	}
}

func TestAHoldReachesTheLeaderOverARelayAndTwoFollowers(t *testing.T) {
	var relay, first, second, leader Frontend
	relay.holds.note(&session{mayBeGateway: true}, false, 7)
	tell := func(from, to *Frontend) {
		serial := uint64(from.holds.toPassOn(to == &leader))
		to.holds.note(&session{frontend: "any"}, from == &relay, serial)
	}
	for tick := range 100 {
		for _, fe := range []*Frontend{&relay, &first, &second, &leader} {
			fe.holds.age(tick)
		}
		tell(&relay, &first)
		tell(&first, &second)
		tell(&second, &leader)
		tell(&leader, &second)
		tell(&second, &first)
		held := leader.OldestHold(40 * announceEvery).Timestamp
		if (tick < 40 && held != 7) || (tick > 80 && held != 0) {
			t.Fatalf("in tick %d, the leader holds %d", tick, held)
		}
	}
}
