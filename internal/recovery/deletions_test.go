package recovery

import (
	"testing"

	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
)

// protect gives the keepers a later roll, from a log with these records.
func (k *keepers) protect(t *testing.T, records map[string][]byte) {
	digest, err := placement.ProtectionsDigest(records)
	if err != nil {
		t.Fatal(err)
	}
	k.roll.Protections = digest
	k.roll.Version.Serial++
	k.roll.Position.Index += 10
	for addr := range k.Nodes {
		k.give(t, addr, k.authority.Identity(trust.Member, "a"), k.roll)
	}
}

func TestDeletionsAreHeldIfAProtectionIsLost(t *testing.T) {
	for _, later := range []struct {
		key, record string
		holds       bool
	}{
		{"safe-points", `{"collected":5}`, false},
		{"policy", `{"settings":{"split_bytes":5}}`, false},
		{"safe-points", `{"holds":{"b":{"timestamp":5}}}`, true},
		{"gc", `{"lifetime_ns":5}`, true},
		{"gc", `{"max_hold_ns":5}`, true},
		{"policy", `{"rules":[{"name":"default","replicas":5}]}`, true},
		{"policy", `{"paused":true}`, true},
		{"deletions-held", "true", true},
	} {
		records := map[string][]byte{"placement/" + later.key: []byte(later.record)}
		k := newKeepers(t)
		k.protect(t, records)
		p, err := k.Restoration(backup, members, now)
		if err != nil || placement.HoldsDeletions(p.State.Records) != later.holds {
			t.Errorf("a restore without %v holds deletions: %v (%v)", later, p.HoldsDeletions, err)
		}

		k = newKeepers(t)
		third := k.Nodes["3"]
		k.survive(members, "b", "c")
		k.Nodes["3"] = third
		k.protect(t, records)
		if p, err := k.Recovery(); err != nil || p.HoldsDeletions != later.holds {
			t.Errorf("a recovery without %v holds deletions: %v (%v)", later, p.HoldsDeletions, err)
		}
	}
}

func TestARestoreHoldsDeletionsIfTheKeepersCannotTell(t *testing.T) {
	k := newKeepers(t)
	if p, err := k.Restoration(backup, members, now); err != nil || !p.HoldsDeletions {
		t.Errorf("a roll without a digest has vouched for the backup (%v)", err)
	}
	k.protect(t, backup.Records)
	for _, addr := range []string{"2", "3"} {
		k.Nodes[addr] = nil
		delete(k.Holders, addr)
	}
	k.DiskLost = []rangemap.NodeID{2, 3}
	if p, err := k.Restoration(backup, members, now); err != nil || !p.HoldsDeletions {
		t.Errorf("one keeper of three has vouched for the backup (%v)", err)
	}
}

func TestARestoreTakesTheSafePointFromTheRoll(t *testing.T) {
	const key = "placement/safe-points"
	const later = `"later":{"service":"later","timestamp":7,"deadline_ns":1}`
	old := backup
	old.Records = map[string][]byte{
		key: []byte(`{"collected":2,"holds":{"ended":{"timestamp":3},` + later + `}}`),
	}
	k := newKeepers(t)
	k.roll.SafePoint = 7
	k.protect(t, nil)
	p, err := k.Restoration(old, members, now)
	got := string(p.State.Records[key])
	if err != nil || got != `{"collected":7,"holds":{`+later+`}}` {
		t.Errorf("the safe points are %s (%v)", got, err)
	}
	contents, err := new(placement.RollReader).Read(p.State)
	if err != nil || contents.SafePoint != 7 {
		t.Errorf("the next roll would have the safe point %d (%v)", contents.SafePoint, err)
	}
}
