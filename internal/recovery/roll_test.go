package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/trust/trusttest"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const horizon = now + 40_000

// keepers is a survey under TLS of three nodes that hold one roll, which is newer than the backup.
type keepers struct {
	Survey
	authority trusttest.Authority
	roll      roll.Roll
	records   map[string][]byte
}

func newKeepers(t *testing.T) *keepers {
	k := &keepers{Survey: nodes(node(now, 0), node(now, 0), node(now, 0))}
	k.authority = trusttest.New(t)
	k.identity = k.authority.Identity(trust.Admin, "operator")
	k.Holders = map[string]string{}
	k.records = map[string][]byte{
		"placement/node/9":     []byte(`{"id":9,"lost":true}`),
		"revoked/gateway/shop": []byte("{}"),
	}
	for id := range uint64(3) {
		addr := fmt.Sprint(id + 1)
		k.Nodes[addr].Node = id + 1
		k.Holders[addr] = "store" + addr
		k.records["placement/node/"+addr] = fmt.Appendf(nil,
			`{"id":%s,"addr":%[1]q,"holder":"store%[1]s"}`, addr)
	}
	k.roll = roll.Roll{
		Cluster: 7, Members: members, Digest: roll.DigestOf(k.records),
		Version:     roll.Version{Fence: leadership.Fence{Generation: 1, Term: 5}, Serial: 9},
		Position:    leadership.Position{Term: 5, Index: 100},
		ClockMillis: now, HorizonMillis: horizon, HorizonID: 1 << 50,
		Keepers: []uint64{1, 2, 3}, Former: []uint64{1, 2, 3},
	}
	leader := k.authority.Identity(trust.Member, "a")
	for addr := range k.Nodes {
		k.give(t, addr, leader, k.roll)
	}
	return k
}

func (k *keepers) give(t *testing.T, addr string, signer *trust.Identity, r roll.Roll) {
	signed, err := signer.Sign(r.Statement())
	if err != nil {
		t.Fatal(err)
	}
	k.Nodes[addr].Kept = &pdext.KeptRoll{
		SignedRoll: pdext.SignedRoll{Signed: signed, Records: k.records},
	}
}

func TestARestoreTakesItsFloorsAndItsLossesFromTheRoll(t *testing.T) {
	k := newKeepers(t)
	for _, n := range k.Nodes {
		n.WallMillis = now - 48*hour
	}
	k.OffByMillis = 0
	p, err := k.Restoration(backup, members, now-48*hour)
	if err != nil {
		t.Fatal(err)
	}
	leadMillis := p.Timestamp.Millis() - now - p.Wait.Milliseconds()
	if p.Timestamp.Millis() != horizon+1 || p.ID < k.roll.HorizonID || leadMillis != 3000 {
		t.Errorf("the plan is not just above the horizon: %+v", p)
	}
	if !registry.IsGivenUp(p.State.Records, 9) || fmt.Sprint(p.Revoked) != "[gateway/shop]" ||
		p.State.ActiveFormatLevel() != roll.FormatLevel {
		t.Errorf("the plan has forgotten what the roll says: %+v", p)
	}
}

func TestAPlantedWriteMovesNoFloor(t *testing.T) {
	k := newKeepers(t)
	for _, n := range k.Nodes {
		n.Timestamp = node(now, now+24*hour).Timestamp
	}
	p, err := k.Restoration(backup, members, now)
	if err != nil || p.Timestamp.Millis() != horizon+1 {
		t.Errorf("the floor is %d ms from the horizon (%v)", p.Timestamp.Millis()-horizon, err)
	}
}

func TestAStorageNodeCannotForgeARoll(t *testing.T) {
	for name, forge := range map[string]func(*keepers, roll.Roll){
		"under its own certificate": func(k *keepers, r roll.Roll) {
			k.give(t, "3", k.authority.Identity(trust.Store, "store3"), r)
		},
		"under another authority": func(k *keepers, r roll.Roll) {
			k.give(t, "3", trusttest.New(t).Identity(trust.Member, "a"), r)
		},
		"with no signature": func(k *keepers, r roll.Roll) { k.give(t, "3", nil, r) },
		"under a revoked member's certificate": func(k *keepers, r roll.Roll) {
			k.give(t, "3", k.authority.Identity(trust.Member, "stolen"), r)
			k.revoked = revocationSet{"member/stolen": true}
		},
		"with other records": func(k *keepers, _ roll.Roll) {
			k.Nodes["3"].Kept.Records = map[string][]byte{"revoked/member/a": []byte("{}")}
		},
		"in the place of another keeper": func(k *keepers, _ roll.Roll) {
			k.Holders["3"] = "store1"
		},
	} {
		k := newKeepers(t)
		forged := k.roll
		forged.Version.Serial++
		forged.HorizonMillis += hour
		forged.Keepers = []uint64{3}
		forged.Former = forged.Keepers
		forge(k, forged)
		_, err := k.Restoration(backup, members, now)
		if doubt, ok := errors.AsType[*MissingFactsError](err); !ok || doubt.SwitchedOff[3] != "3" {
			t.Errorf("%s, the thief passes for a keeper: %v", name, err)
		}
		k.Ignored = []string{"store3"}
		p, err := k.Restoration(backup, members, now)
		if err != nil || p.Timestamp.Millis() != horizon+1 ||
			slices.Contains(p.Revoked, "member/a") {
			t.Errorf("%s, the thief has changed the plan: %+v (%v)", name, p, err)
		}
	}
}

func TestARestoreWaitsForEveryKeepersPromise(t *testing.T) {
	k := newKeepers(t)
	const generation = now * 1000
	k.Nodes["1"].Kept.Promised = generation
	k.Nodes["2"].Kept.Promised = generation
	for promised, want := range map[uint64]error{
		0: ErrNotPromised, generation: nil, generation + 1: leadership.ErrOvertaken,
	} {
		k.Nodes["3"].Kept.Promised = promised
		_, err := k.PromisedRestoration(backup, members, now, generation)
		if !errors.Is(err, want) {
			t.Errorf("after a promise of %d, the outcome is %v", promised, err)
		}
	}
}

// The first restore went by a false --switched-off, and its roll lacks the rebuild for good.
func TestWitnessesAreHeardIfANodeKnowsOfARebuildThatTheRollLacks(t *testing.T) {
	for ballot, isFromRoll := range map[uint64]bool{0: true, 50: false} {
		k := newKeepers(t)
		k.Nodes["3"].Muster = protocol.Muster{3, ballot}
		p, err := k.Restoration(backup, members, now)
		keys := fmt.Sprint(p.State.Records)
		if err != nil || strings.Contains(keys, "from-roll") != isFromRoll {
			t.Errorf("with the ballot %d, the records are %s (%v)", ballot, keys, err)
		}
	}
}

// Two keepers are named as switched off, and return with writes from beyond the horizon that was
// found. The new generation's roll then takes the place of theirs.
func TestARollThatBeganFromAGuessHidesNoWrite(t *testing.T) {
	k := newKeepers(t)
	k.Nodes["2"] = nil
	k.Nodes["3"] = nil
	delete(k.Holders, "2")
	delete(k.Holders, "3")
	k.DiskLost = []rangemap.NodeID{2, 3}
	first, err := k.Restoration(backup, members, now)
	ledger, _ := roll.LedgerIn(first.State.Records)
	if err != nil {
		t.Fatal(err)
	}

	k = newKeepers(t)
	k.roll.FloorWasGuessed = ledger.Latest.FloorWasGuessed
	for addr, n := range k.Nodes {
		k.give(t, addr, k.authority.Identity(trust.Member, "a"), k.roll)
		n.Timestamp = node(now, horizon+10_000).Timestamp
	}
	second, err := k.Restoration(backup, members, now)
	if err != nil || second.Timestamp.Millis() <= horizon+10_000 {
		t.Fatalf("the floor is below a true write: %+v (%v)", second, err)
	}
	if ledger, _ := roll.LedgerIn(second.State.Records); ledger.Latest.FloorWasGuessed {
		t.Error("a floor above the writes of every node still counts as a guess")
	}
}

func TestARestoreBringsBackTheMembersOfALaterRoll(t *testing.T) {
	grown := append(slices.Clone(members), leadership.Member{Name: "z", Addr: "h:9", Voter: 5})
	for _, isLater := range []bool{true, false} {
		k := newKeepers(t)
		k.roll.Members = grown
		for addr := range k.Nodes {
			k.give(t, addr, k.authority.Identity(trust.Member, "a"), k.roll)
		}
		saved := backup
		saved.Members = members
		want := grown
		if !isLater {
			saved.Generation = k.roll.Version.Fence.Generation + 1
			want = members
		}
		got := k.LatestMembers(saved)
		if got.String() != want.String() || got[len(got)-1].Voter != 0 {
			t.Errorf("the group is %#v, and not %s", got, want)
		}
	}
}
