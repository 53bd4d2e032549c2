package placement_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
)

// Node 1 reports a new term, and no other node can be asked.
func TestOnlyAnotherReplicasOwnConfirmationOfJustThatRouteCounts(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	f := newFleet(t, true)
	elected := three()[0]
	elected.Term += 5
	claimed := f.report(elected)
	f.holdsBack(claimed)

	confirm := func(signer trust.Caller, edit func(*pdext.Confirmation)) error {
		confirmed := pdext.Confirmation{
			Cluster: f.leader.ClusterID(), Generation: f.leader.Fence().Generation,
			Node: 2, Ranges: []rangemap.Range{claimed},
		}
		edit(&confirmed)
		return f.leader.TakeConfirmation(signer, confirmed)
	}
	store := func(name string) trust.Caller { return trust.Caller{Role: trust.Store, Name: name} }
	unedited := func(*pdext.Confirmation) {}
	for name, lie := range map[string]struct {
		signer trust.Caller
		edit   func(*pdext.Confirmation)
	}{
		"signed by the reporter": {store("n1"), unedited},
		"signed by a gateway":    {trust.Caller{Role: trust.Gateway, Name: "n2"}, unedited},
		"the reporter's own":     {store("n1"), func(c *pdext.Confirmation) { c.Node = 1 }},
		"a stranger's":           {store("n5"), func(c *pdext.Confirmation) { c.Node = 5 }},
		"of another cluster":     {store("n2"), func(c *pdext.Confirmation) { c.Cluster++ }},
		"of another generation":  {store("n2"), func(c *pdext.Confirmation) { c.Generation-- }},
		"of an earlier term":     {store("n2"), func(c *pdext.Confirmation) { c.Ranges[0].Term-- }},
		"of any term": {
			store("n2"), func(c *pdext.Confirmation) { c.Ranges[0].Term = 0 },
		},
	} {
		_ = confirm(lie.signer, lie.edit)
		if f.has(claimed) {
			t.Fatalf("a confirmation that was %s let the report in", name)
		}
	}
	labtest.Must(t, confirm(store("n2"), unedited))
	f.takes(claimed)
}
