package placement_test

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/notary"
	"github.com/ledgerline/meridian/internal/pdext"
)

// notarize says whether the log accepts a branch whose first mark has this digest.
func (m *member) notarize(node, digest uint64) bool {
	request := &pdpb.GetStoreRequest{Header: header(), StoreId: node}
	marks := []notary.Mark{{Serial: 1, Digest: digest}}
	pdext.SetNotaryProbe(request, notary.Probe{Number: 1, Window: notary.Window{Pending: marks}})
	response, err := m.pd.GetStore(m.ctx, request)
	if err != nil || response.Header.Error != nil {
		return false
	}
	answer, _ := pdext.NotaryAnswerOf(response)
	return answer.IsAccepted && answer.Held == marks[0]
}

func TestTheLogRefusesASecondBranchAfterAFailover(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	b := g.members[1]
	want(t, "the first branch", a.notarize(1, 7), true)
	b.lead()
	b.leader()
	want(t, "the second branch", b.notarize(1, 8), false)
	want(t, "the first branch again", b.notarize(1, 7), true)
	want(t, "another node", b.notarize(2, 8), true)
	want(t, "an unknown node", b.notarize(99, 8), false)
}
