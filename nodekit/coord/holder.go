package coord

import (
	"context"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/nodekit/protocol"
)

// HolderOf returns the name of the certificate that a node belongs to, or "" if the coordinator
// binds it to none.
func (c *Client) HolderOf(ctx context.Context, node uint64) (string, error) {
	if holder, ok := c.Holders.Load(node); ok {
		return holder.(string), nil
	}
	leader := c.Leader()
	answer, err := Call(ctx, leader.PD.GetStore, &pdpb.GetStoreRequest{
		Header:  leader.Header(),
		StoreId: node,
	})
	if err != nil {
		return "", err
	}
	c.noteHolder(answer.Store)
	return protocol.HolderOf(answer.Store), nil
}

func (c *Client) noteHolder(node *metapb.Store) {
	if holder := protocol.HolderOf(node); holder != "" {
		c.Holders.Store(node.Id, holder)
	}
}

// KnownHolder is HolderOf without a call. It also returns "" if the name has yet to be heard.
func (c *Client) KnownHolder(node uint64) string {
	holder, _ := c.Holders.Load(node)
	name, _ := holder.(string)
	return name
}
