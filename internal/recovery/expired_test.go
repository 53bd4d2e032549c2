package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/trust/trusttest"
)

// untilExpiry outlasts the certificates of package trusttest.
const untilExpiry = 366 * 24 * time.Hour

func (k *keepers) shareOneName(t *testing.T) {
	for addr := range k.Nodes {
		k.Holders[addr] = "all"
		k.records["placement/node/"+addr] = fmt.Appendf(nil,
			`{"id":%s,"addr":%[1]q,"holder":"all"}`, addr)
	}
	k.roll.Digest = roll.DigestOf(k.records)
	for addr := range k.Nodes {
		k.give(t, addr, k.authority.Identity(trust.Member, "a"), k.roll)
	}
}

func TestARollOutlastsItsSignersCertificate(t *testing.T) {
	for _, haveOneName := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			k := newKeepers(t)
			if haveOneName {
				k.shareOneName(t)
			}
			time.Sleep(untilExpiry)
			p, err := k.Restoration(backup, members, now)
			if err != nil || !p.IsBounded || !slices.Contains(p.Revoked, "gateway/shop") {
				t.Errorf("the plan has forgotten what the roll says: %+v (%v)", p, err)
			}
		})
	}
}

func TestOneNameCannotForgeARollWithAnExpiredKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKeepers(t)
		forged := k.roll
		forged.Version.Serial++
		forged.HorizonMillis += hour
		forged.Keepers = []uint64{3}
		forged.Former = forged.Keepers
		k.give(t, "3", k.authority.Identity(trust.Member, "discarded"), forged)
		time.Sleep(untilExpiry)
		_, err := k.Restoration(backup, members, now)
		_, isRefused := errors.AsType[*MissingFactsError](err)
		if !isRefused || !strings.Contains(err.Error(), "expired") {
			t.Errorf("the thief passes for a keeper: %v", err)
		}
		for _, addr := range []string{"1", "2"} {
			k.Nodes[addr] = nil
			delete(k.Holders, addr)
		}
		if len(k.keptRolls(backup.Cluster)) > 0 {
			t.Error("the thief is believed while the others are silent")
		}
	})
}

func TestExpiryExcusesNoOtherFaultOfASigner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKeepers(t)
		k.revoked = revocationSet{"member/stolen": true}
		signers := map[string]*trust.Identity{
			"revoked": k.authority.Identity(trust.Member, "stolen"),
			"a node":  k.authority.Identity(trust.Store, "store3"),
			"foreign": trusttest.New(t).Identity(trust.Member, "a"),
		}
		time.Sleep(untilExpiry)
		for fault, signer := range signers {
			for addr := range k.Nodes {
				k.give(t, addr, signer, k.roll)
			}
			if len(k.keptRolls(backup.Cluster)) > 0 {
				t.Errorf("a signer that is %s is believed", fault)
			}
		}
	})
}

func TestALeaderIsToReadTheRollOfAnIgnoredKeeper(t *testing.T) {
	k := newKeepers(t)
	k.Nodes["3"] = nil
	delete(k.Holders, "3")
	k.Ignored = []string{"store3"}
	p, err := k.Restoration(backup, members, now)
	unread := roll.MissedFrom(p.State.Records[roll.MissedKey]).Unread
	if err != nil || !slices.Equal(unread, []uint64{3}) {
		t.Errorf("the unread keepers are %v (%v)", unread, err)
	}
}

func TestAKeeperWithAnOlderExpiredRollHasAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKeepers(t)
		older := k.roll
		older.Version.Serial--
		k.give(t, "3", k.authority.Identity(trust.Member, "a"), older)
		time.Sleep(untilExpiry)
		if p, err := k.Restoration(backup, members, now); err != nil || !p.IsBounded {
			t.Errorf("the restore is refused, or has no horizon: %v", err)
		}
	})
}

func TestKeepersThatWentDownOneByOneBearOutTheLoggedRoll(t *testing.T) {
	for _, c := range []struct {
		name string
		// ahead has how far the roll of each keeper that has one is ahead of the backup's.
		ahead     map[string]int
		isBounded bool
	}{
		{"earlier rolls", map[string]int{"1": -3, "2": -2, "3": -1}, true},
		{"up to the logged roll", map[string]int{"1": -2, "2": -1, "3": 0}, true},
		{"one later roll", map[string]int{"1": -2, "2": -1, "3": 1}, false},
		{"one name", map[string]int{"3": -1}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			k := newKeepers(t)
			saved := backup
			saved.Records = roll.Inherit(backup, k.roll, nil)
			for _, n := range k.Nodes {
				n.Kept = nil
			}
			for addr, ahead := range c.ahead {
				kept := k.roll
				kept.Version.Serial = uint64(int(kept.Version.Serial) + ahead)
				k.give(t, addr, k.authority.Identity(trust.Member, "a"), kept)
			}
			time.Sleep(untilExpiry)
			p, err := k.Restoration(saved, members, now)
			_, isRefused := errors.AsType[*MissingFactsError](err)
			if p.IsBounded != c.isBounded || isRefused == c.isBounded {
				t.Errorf("with %s, it is %v that time is bounded (%v)", c.name, p.IsBounded, err)
			}
		})
	}
}

func TestAnExpiredRollOfOneNameCountsBesideARemovedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKeepers(t)
		k.shareOneName(t)
		k.Nodes["removed"] = nil
		time.Sleep(untilExpiry)
		k.SharedInBackup = registry.SharedHolder(k.records)
		if len(k.keptRolls(backup.Cluster)) == 0 {
			t.Error("the roll is not believed")
		}
	})
}

func TestALogShowsWhetherASilentNodeMayHaveAnotherName(t *testing.T) {
	node := func(name string) []byte { return fmt.Appendf(nil, `{"holder":%q}`, name) }
	for _, c := range []struct {
		holders    []string
		isBelieved bool
	}{
		{[]string{"all", "all"}, true},
		{[]string{"all", "all", "another"}, false},
		{[]string{"another", "another"}, false},
		{[]string{"all"}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			k := newKeepers(t)
			k.shareOneName(t)
			k.Nodes["silent"] = nil
			survivor := new(leadership.RecoveryInfo)
			survivor.Log.Base = backup
			survivor.Log.Base.Records = map[string][]byte{}
			for i, name := range c.holders {
				survivor.Log.Base.Records[fmt.Sprint(registry.KeyPrefix, i+1)] = node(name)
			}
			k.Members = map[string]*leadership.RecoveryInfo{"a": survivor}
			time.Sleep(untilExpiry)
			if got := len(k.keptRolls(backup.Cluster)) > 0; got != c.isBelieved {
				t.Errorf("with the names %v, it is %v that the roll is believed", c.holders, got)
			}
		})
	}
}

func TestANodeOfAnotherNameOutweighsTheSharedNameInABackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKeepers(t)
		k.shareOneName(t)
		k.SharedInBackup = "all"
		k.Holders["3"] = "newcomer"
		k.Nodes["3"].Kept = nil
		time.Sleep(untilExpiry)
		if len(k.keptRolls(backup.Cluster)) > 0 {
			t.Error("one name is believed, although another does not show its roll")
		}
	})
}

func TestAnExpiredRollOfAnEarlierGenerationIsNotPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKeepers(t)
		later := k.roll
		later.Version.Fence.Generation++
		for _, addr := range []string{"1", "2"} {
			k.give(t, addr, k.authority.Identity(trust.Member, "a"), later)
		}
		time.Sleep(untilExpiry)
		_, err := k.Restoration(backup, members, now)
		if _, isRefused := errors.AsType[*MissingFactsError](err); !isRefused {
			t.Errorf("no leader would read the revocations of that roll: %v", err)
		}
	})
}
