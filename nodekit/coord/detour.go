package coord

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/nodekit/protocol"
)

// This file finds the coordinator's leader, and a way to it. A node that cannot reach the leader
// would be taken for dead and have its ranges copied. So it calls another member, which passes the
// calls on in its name.

const (
	// directMargin is how much later than another member the leader may answer, and still be called
	// directly.
	directMargin = 250 * time.Millisecond
)

// leaderReply is one member's answer to the question who leads.
type leaderReply struct {
	by     string
	answer *pdpb.GetMembersResponse
	err    error
}

// FindLeader asks all members at once and takes the first answer, so that a frozen member costs no
// time. The leader of another founding than the node's comes last: it can only explain its refusal.
func (c *Client) FindLeader(ctx context.Context) (*Leader, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.mu.Lock()
	addrs := slices.Concat(c.config.Seeds, c.members, c.suggested)
	c.mu.Unlock()
	addrs = slices.Compact(slices.Sorted(slices.Values(addrs)))
	namings := make(chan leaderReply, len(addrs))
	for _, addr := range addrs {
		go func() { namings <- c.askWhoLeads(ctx, addr) }()
	}
	var first, namesake leaderReply
	for range addrs {
		first = <-namings
		if first.err != nil {
			continue
		}
		if !c.isFencedByOtherThan(protocol.FoundingOf(first.answer.Header)) {
			return c.adopt(first.answer, c.pathTo(ctx, first))
		}
		namesake = first
	}
	if namesake.answer != nil && ctx.Err() == nil {
		return c.adopt(namesake.answer, c.pathTo(ctx, namesake))
	}
	if ctx.Err() == nil { // A search is cancelled when a poll has found the successor.
		c.isLost.Store(true)
	}
	return nil, first.err
}

// IsLost says whether FindLeader has failed since a leader was last found.
func (c *Client) IsLost() bool { return c.isLost.Load() }

// Members returns the members' addresses as last heard. The caller must not change them.
func (c *Client) Members() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.members
}

// Suggest has FindLeader ask at these addresses too, until it has found a member.
func (c *Client) Suggest(addrs []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.suggested = addrs
}

func (c *Client) getMembers(ctx context.Context, addr string) (*pdpb.GetMembersResponse, error) {
	pd, err := c.client(addr)
	if err != nil {
		return nil, err
	}
	return Call(c.withFencedIn(ctx), pd.GetMembers, &pdpb.GetMembersRequest{})
}

// askAddresses adds the present members, which PD names too.
func (c *Client) askAddresses(ctx context.Context, addr string, cluster uint64) (named []string) {
	if answer, _ := c.getMembers(ctx, addr); answer.GetHeader().GetClusterId() == cluster {
		for _, member := range answer.GetMembers() {
			named = append(named, addrOf(member))
		}
	}
	if c.config.AskAddresses == nil {
		return named
	}
	return append(named, c.config.AskAddresses(ctx, addr, cluster)...)
}

func (c *Client) askWhoLeads(ctx context.Context, addr string) leaderReply {
	answer, err := c.getMembers(ctx, addr)
	own := c.Joined.Load()
	theirs := answer.GetHeader().GetClusterId()
	founding := protocol.ToldFounding(answer.GetHeader())
	if own == 0 && theirs != 0 && err == nil && theirs != c.OnDisk.Load() {
		err = c.config.Choice.Vote(ctx, addr, theirs, uint64(founding), false, c.askAddresses)
		own = c.config.Choice.Chosen()
		c.ChosenFounding.CompareAndSwap(0, c.config.Choice.Founding())
	}
	if err == nil && own != 0 && theirs != own {
		err = fmt.Errorf("it is of cluster %d, and this node of cluster %d: "+
			"stop it, and see `meridian restore --help`", theirs, own)
	}
	isUnfenced := protocol.Founding(c.fencedBy.Load()) == protocol.NoFounding
	chosen := protocol.Founding(c.ChosenFounding.Load())
	if err == nil && isUnfenced && founding.Contradicts(chosen) {
		err = errors.New("it has this cluster's ID, but another `meridian init` has founded it: " +
			"check the addresses")
	}
	if err != nil || addrOf(answer.Leader) == "" || theirs == 0 {
		return leaderReply{err: errors.Join(fmt.Errorf("%s knows no leader", addr), err)}
	}
	return leaderReply{by: addr, answer: answer}
}

// pathTo returns the leader's address if the leader answers there, and otherwise the address of the
// member that named it. PD, which is known by having no fence, forwards no calls, so its leader is
// always called directly.
func (c *Client) pathTo(ctx context.Context, named leaderReply) string {
	leader := addrOf(named.answer.Leader)
	if _, fenced := protocol.FenceOf(named.answer.Header); !fenced || named.by == leader {
		return leader
	}
	ctx, cancel := context.WithTimeout(ctx, directMargin)
	defer cancel()
	if c.askWhoLeads(ctx, leader).err != nil {
		return named.by
	}
	return leader
}
