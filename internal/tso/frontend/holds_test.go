package frontend

import "testing"

func TestMembersDoNotKeepEachOthersHoldsAlive(t *testing.T) {
	a := new(Frontend)
	b := new(Frontend)
	a.holds.note(&session{mayBeGateway: true, source: "ann"}, 7)
	a.holds.note(&session{source: "a storage node"}, 5)
	const lapse = 40 * announceEvery
	for turn := range 80 {
		a.holds.age(turn)
		b.holds.age(turn)
		b.holds.note(&session{frontend: "a"}, uint64(a.holds.toPassOn()))
		a.holds.note(&session{frontend: "b"}, uint64(b.holds.toPassOn()))
		here := a.OldestHold(lapse)
		there := b.OldestHold(lapse)
		if turn < 40 && (here.Holder != "ann" || there.Timestamp != 7) {
			t.Fatalf("in turn %d, the oldest holds are %v and %v", turn, here, there)
		}
		if turn > 60 && here.Older(there).Timestamp != 0 {
			t.Fatalf("in turn %d, a dead gateway's hold has not lapsed", turn)
		}
	}
}
