package store

import (
	"context"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/api/pdext"
)

// holderOf returns the name of the certificate that a node belongs to, or "" if the coordinator
// binds it to none.
func (c *coordinator) holderOf(ctx context.Context, node uint64) (string, error) {
	if holder, ok := c.holders.Load(node); ok {
		return holder.(string), nil
	}
	leader := c.leader()
	answer, err := callPD(ctx, leader.pd.GetStore, &pdpb.GetStoreRequest{
		Header:  leader.header(),
		StoreId: node,
	})
	if err != nil {
		return "", err
	}
	c.noteHolder(answer.Store)
	return pdext.HolderOf(answer.Store), nil
}

func (c *coordinator) noteHolder(node *metapb.Store) {
	if holder := pdext.HolderOf(node); holder != "" {
		c.holders.Store(node.Id, holder)
	}
}
