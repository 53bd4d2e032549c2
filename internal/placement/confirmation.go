package placement

import (
	"fmt"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// TakeConfirmation takes the word of a node that cannot be asked, because it reaches only its
// peers. The caller has checked the signature. It counts as that node's own answer to the claims
// that describe just those ranges, whoever has passed it on.
func (l *Leader) TakeConfirmation(signer trust.Caller, confirmed pdext.Confirmation) error {
	// A node that has not heard this generation may have missed a rebuild of its ranges.
	isCurrent := confirmed.Cluster == l.ClusterID() && confirmed.Generation == l.Fence().Generation
	return l.withMap(func(m *rangemap.Map) error {
		node := l.nodes[confirmed.Node]
		if !isCurrent || !signer.Is(trust.Store) || node == nil || node.Record.GoneForGood() {
			return fmt.Errorf("%w: the word of node %d does not count", ErrRefused, confirmed.Node)
		}
		if err := node.Record.CheckHolder(signer); err != nil {
			return err
		}
		co := &l.corroboration
		for _, r := range confirmed.Ranges {
			c := co.claims.byKey[claimKey{r.ID, r.Leader}]
			// The claim must be the receiver, since a receiver's term of 0 matches every term.
			if c != nil && c.report.SameRoute(&r) && c.verdicts[confirmed.Node] != protocol.Holds {
				c.verdicts[confirmed.Node] = protocol.Holds
				co.evaluate(m, c)
			}
		}
		return nil
	})
}
