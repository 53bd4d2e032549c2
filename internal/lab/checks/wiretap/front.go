package wiretap

import (
	"context"
	"slices"
	"strings"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// Front is Attach for nodes that the lab cannot divert, since they are not its own programs. They
// must be given the tap's Addrs, which it also puts into every list of members. The cluster must
// not use TLS. onCommand is shown the coordinator's commands.
func Front(
	ctx context.Context, c *cluster.Cluster,
	onReport func(rangemap.Range), onCommand func(*Command),
) (*Tap, error) {
	t := newTap(onReport)
	t.onCommand = onCommand
	var serves []func()
	for _, member := range c.Members {
		addr, serve, err := t.listen(ctx, c, member, []*trust.Identity{nil})
		if err != nil {
			return nil, err
		}
		t.fronts[member.Addr] = addr
		serves = append(serves, serve)
	}
	for _, serve := range serves {
		serve()
	}
	return t, nil
}

// Addrs are those at which a tap from Front stands for the members.
func (t *Tap) Addrs() (addrs []string) {
	for _, addr := range t.fronts {
		addrs = append(addrs, addr)
	}
	slices.Sort(addrs)
	return addrs
}

// proxyUnary passes on one request and its answer, and shows both to look.
func proxyUnary[Request, Answer any](
	node grpc.ServerStream, member grpc.ClientStream, look func(*Request, *Answer),
) error {
	request := new(Request)
	if err := node.RecvMsg(request); err != nil {
		return err
	}
	_ = member.SendMsg(request) // A failure shows on the receiving side.
	_ = member.CloseSend()
	answer := new(Answer)
	if err := member.RecvMsg(answer); err != nil {
		return err
	}
	look(request, answer)
	return node.SendMsg(answer)
}

func (t *Tap) rewriteMembers(_ *pdpb.GetMembersRequest, answer *pdpb.GetMembersResponse) {
	for _, member := range append(answer.Members, answer.Leader, answer.EtcdLeader) {
		for i, url := range member.GetClientUrls() {
			if front := t.fronts[strings.TrimPrefix(url, "http://")]; front != "" {
				member.ClientUrls[i] = "http://" + front
			}
		}
	}
}

func (t *Tap) observeHeartbeat(r *pdpb.StoreHeartbeatRequest, _ *pdpb.StoreHeartbeatResponse) {
	if lists := protocol.FiguresOf(r.Stats).Serving; lists != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.lists[rangemap.NodeID(r.Stats.GetStoreId())] = lists
	}
}

// HasLists says whether a node's heartbeats list the ranges that it serves. It is for Front.
func (t *Tap) HasLists(node rangemap.NodeID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.lists[node] != nil
}

// Serves says whether the last such list has a range.
func (t *Tap) Serves(node rangemap.NodeID, r rangemap.RangeID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.lists[node] != nil && slices.Contains(t.lists[node].Served, uint64(r))
}

// Send passes a command, as it is, to the node of its TargetPeer.
func (t *Tap) Send(command *Command) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := t.streams[rangemap.NodeID(command.TargetPeer.GetStoreId())]; l != nil {
		l.send(command)
	}
}
