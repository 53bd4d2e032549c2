package recovery

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
)

// missingIn is empty for any other error than a MissingFactsError.
func missingIn(err error) MissingFactsError {
	if missing, ok := errors.AsType[*MissingFactsError](err); ok {
		return *missing
	}
	return MissingFactsError{}
}

// asking has an admin ask some survivors for a recovery, and state nothing. Of the three keepers,
// only the first few answer.
func asking(t *testing.T, answering int, survivors ...string) *keepers {
	k := newKeepers(t)
	third := k.Nodes["3"]
	k.survive(members, survivors...)
	k.Nodes["3"] = third
	k.Holders["3"] = "store3"
	for _, addr := range []string{"1", "2", "3"}[answering:] {
		k.Nodes[addr] = nil
		delete(k.Holders, addr)
	}
	admin := trust.Caller{Role: trust.Admin, Name: "ops"}
	k.Orders = Orders{Caller: &Caller{trust.Credential{Caller: admin, Serial: "serial/5"}, "c:1"}}
	return k
}

func TestOnlyMostMembersAndEnoughKeepersRecoverUnasked(t *testing.T) {
	if _, err := asking(t, 3, "b", "c").Recovery(); err != nil {
		t.Errorf("most members and every keeper are asked: %v", err)
	}
	for _, named := range [][]string{nil, {"a"}} {
		k := asking(t, 3, "c")
		k.Members["c:1"].Status.DiskState = leadership.Verified
		k.SwitchedOff = named
		_, err := k.Recovery()
		if !strings.HasSuffix(fmt.Sprint(err), "add --switched-off a,b") {
			t.Errorf("with %q named, a minority ends with: %v", named, err)
		}
	}
}

// Member a may have sent the entry, lost it in a crash, and gone on as the only voter.
func TestAPromotionThatMayNotBeCommittedGivesNoVote(t *testing.T) {
	k := asking(t, 3, "b", "c")
	promoted := slices.Clone(members)
	promoted[2].Learner = true
	before := slices.Clone(promoted)
	before[1].Learner = true
	promotion, err := json.Marshal(leadership.Command{Members: promoted})
	if err != nil {
		t.Fatal(err)
	}
	k.Members["c:1"].Log.Base.Members = before
	log := &k.Members["b:1"].Log
	log.Base.Members = before
	index := log.Base.Index + 1
	log.Entries = []*pb.Entry{{Index: &index, Term: &log.Base.IndexTerm, Data: promotion}}
	if _, err := k.Recovery(); fmt.Sprint(missingIn(err).SwitchedOff) != "[a]" {
		t.Errorf("the only voter is not asked for: %v", err)
	}
	log.Commit = index
	if _, err := k.Recovery(); err != nil {
		t.Errorf("one voter of two is asked for: %v", err)
	}
}

func TestOneRefusalAsksForEveryFact(t *testing.T) {
	k := asking(t, 1, "c")
	k.Nodes["1"].Banned = []rangemap.NodeID{8}
	_, err := k.Recovery()
	for _, asked := range []string{
		"add --switched-off a,b,2,3 --disk-lost a,b,later-members,2,3 --off-by '" + OffByLayout,
		"the member at c:1", "--given-up",
	} {
		if !strings.Contains(fmt.Sprint(err), asked) {
			t.Errorf("the refusal lacks %q: %v", asked, err)
		}
	}
	k.Orders = Orders{
		SwitchedOff: missingIn(err).SwitchedOff, DiskLost: []rangemap.NodeID{2, 3},
		MembersLost: missingIn(err).MembersLost, OffByMillis: now, GivenUp: []rangemap.NodeID{8},
	}
	if _, err := k.Recovery(); err != nil {
		t.Errorf("it asks again: %v", err)
	}
}

func TestKeepersThatCouldServeTheOldGroupAreAskedFor(t *testing.T) {
	for name, c := range map[string]struct {
		answering int
		orders    Orders
		want      string
	}{
		"one is off":             {2, Orders{}, "[]"},
		"two are off":            {1, Orders{SwitchedOff: []string{"2", "3"}}, "[2 3]"},
		"one of those is lost":   {1, Orders{DiskLost: []rangemap.NodeID{2}}, "[3]"},
		"both are lost":          {1, Orders{DiskLost: []rangemap.NodeID{2, 3}}, "[]"},
		"one of those is stolen": {1, Orders{Ignored: []string{"store2"}}, "[3]"},
		"most are ignored":       {1, Orders{Ignored: []string{"store3", "store2"}}, "[]"},
	} {
		k := asking(t, c.answering, "c")
		k.Orders = c.orders
		_, err := k.Recovery()
		if got := fmt.Sprint(missingIn(err).DiskLost); got != c.want {
			t.Errorf("%s: the disks %s are asked for: %v", name, got, err)
		}
		if fmt.Sprint(missingIn(err).MembersLost) != "[a b later-members]" {
			t.Errorf("%s: the refusal is %v", name, err)
		}
	}
}

// Keeper 3 is silent, so a later roll may have other keepers and other members.
func TestWithoutTheLatestRollEverySilentMembersDiskIsAskedFor(t *testing.T) {
	for _, c := range []struct{ survivors, lost, says string }{
		{"c", "", "add --disk-lost a,b,later-members"},
		{"c", "a later-members", "add --disk-lost b"},
		{"c", "a b", "add --disk-lost later-members"},
		{"a b c", "", "add --disk-lost later-members"},
		{"c", "a b:1 later-members", "<nil>"},
		{"c", "a b c later-members", "check which machines you have stopped"},
		{"c", "a b later", "to see whom to name"},
	} {
		survivors := strings.Fields(c.survivors)
		k := asking(t, 2, survivors...)
		k.Orders = Orders{
			SwitchedOff: []string{"3"}, MembersLost: strings.Fields(c.lost), OffByMillis: now,
		}
		if len(survivors) == 1 {
			k.SwitchedOff = append(k.SwitchedOff, "a", "b")
		}
		if _, err := k.Recovery(); !strings.HasSuffix(fmt.Sprint(err), c.says) {
			t.Errorf("with %q given up, the disks are not asked for rightly: %v", c.lost, err)
		}
	}
}

// The first survey had the latest roll, and a keeper that was not needed then has fallen silent.
func TestTheFinalPlanAsksAsTheFirstDoes(t *testing.T) {
	k := asking(t, 2, "b", "c")
	k.SwitchedOff = []string{"a", "3"}
	k.promised = 1 << 60
	k.Nodes["1"].Kept.Promised = k.promised
	k.Nodes["2"].Kept.Promised = k.promised
	if _, err := k.Recovery(); !missingIn(err).NeedsTime {
		t.Errorf("the time is not asked for: %v", err)
	}
}

func TestARevokedAdminGetsNoPlan(t *testing.T) {
	for _, entry := range []trust.Revocation{"admin/ops", "serial/5"} {
		k := asking(t, 3, "b", "c")
		k.revoked = revocationSet{entry: true}
		if _, err := k.Recovery(); !strings.Contains(fmt.Sprint(err), "has been revoked") {
			t.Errorf("beside the revocation %s, the recovery ends with: %v", entry, err)
		}
		k = asking(t, 3, "b", "c")
		for _, addr := range []string{"b:1", "c:1"} {
			k.Members[addr].Log.Base.Records["revoked/"+string(entry)] = []byte("{}")
		}
		if _, err := k.Recovery(); !strings.Contains(fmt.Sprint(err), "has been revoked") {
			t.Errorf("with %s in the log, the recovery ends with: %v", entry, err)
		}
	}
}

func TestAnAdminIsRefusedHoweverItWasRevoked(t *testing.T) {
	for _, entry := range []trust.Revocation{"admin/ops", "serial/5", "serial/5@ab"} {
		k := asking(t, 3, "b", "c")
		k.Caller.Serial = "serial/5@ab"
		k.revoked = revocationSet{entry: true}
		if _, err := k.Recovery(); !strings.Contains(fmt.Sprint(err), "has been revoked") {
			t.Errorf("after the revocation of %s, that admin's recovery ends with: %v", entry, err)
		}
	}
}
