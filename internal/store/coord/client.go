// Package coord is a storage node's client for the coordinator. It finds the leader and a way to
// it (detour.go), moves to each successor (follow.go), keeps the oracle's time (oracle.go), and
// makes the calls that need nothing of the node's replicas.
package coord

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/api/nodelist"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/nonce"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
	"github.com/ledgerline/meridian/internal/version"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const (
	CallTimeout = 2 * time.Second
	// registerTimeout is longer, because nodes register one at a time, and hundreds may start
	// together.
	registerTimeout = 10 * time.Second
	// The pause before looking for a leader again doubles between these.
	minRetryPause = 50 * time.Millisecond
	maxRetryPause = time.Second
	// quietFailures is how many tries in a row may fail before it is worth a warning.
	quietFailures = 7
)

var (
	// ErrRemoved says that the node can never serve again.
	ErrRemoved = errors.New("this node was removed from the cluster: " +
		"to join as a new node, start on another, empty directory")
	// ErrRefused is in the chain of a refusal for which there is no other error.
	ErrRefused = errors.New("the coordinator refused")
	// ErrNotBootstrapped asks the node to call Bootstrap.
	ErrNotBootstrapped = errors.New("the cluster has no range yet")
	errBootstrapped    = errors.New("the cluster already has its first range")
	errClosed          = errors.New("the storage node is stopping")
)

// Fatal marks an error that trying again will not mend.
func Fatal(err error) error { return fatal{err} }

type fatal struct{ error }

func (f fatal) Unwrap() error { return f.error }

func isFinal(err error) bool { return errors.As(err, new(fatal)) || errors.Is(err, ErrRemoved) }

// Client is the node's client for the coordinator group, which may be Meridian or PD. It finds
// the leader among the members, and is safe for concurrent use.
type Client struct {
	dialer port.Dialer
	seeds  []string
	// Holders maps node IDs to certificate names, which never change once they are bound.
	Holders sync.Map
	// Joined is the cluster's ID, once the node has joined it. A member of another cluster is then
	// ignored. Otherwise one member that was started on an empty disk, where it should have been
	// restored, would stop every storage node.
	Joined atomic.Uint64
	// Until then, the seeds' choice decides, unless a member is of the cluster that the disk names.
	OnDisk atomic.Uint64
	choice *fastlane.ClusterChoice
	// Issued knows how far the oracle's time has come.
	Issued *kvapi.Issued

	mu sync.Mutex
	// members is the members' addresses as last heard, and conns has connections to them and to the
	// seeds.
	members []string
	conns   map[string]*grpc.ClientConn
	latest  *Leader
	// listed is the storage nodes as last listed.
	listed nodelist.Copy
}

// Leader is a way to call a member that was named as the leader.
type Leader struct {
	*Client
	Addr    string
	Cluster uint64
	PD      pdpb.PDClient
	// Fence is the one under which that member was named, and is zero for PD.
	Fence leadership.Fence
	// group is the members' addresses at that time.
	group []string
	// Via is the member that pd calls. It is addr, unless the node cannot reach the leader.
	Via string
}

// New returns a client that first asks the members at the seeds' addresses.
func New(dialer port.Dialer, seeds []string) *Client {
	c := &Client{
		dialer: dialer,
		seeds:  seeds,
		choice: fastlane.NewClusterChoice(seeds),
		conns:  map[string]*grpc.ClientConn{},
	}
	c.Issued = kvapi.NewIssued(dialer.Machine.Now, c.timestamp)
	return c
}

// Close ends all connections.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.conns {
		go conn.Close() // It waits 5 s to say goodbye to a member that is cut off.
	}
	c.conns = nil
}

// client connects to one member, whether or not that leads.
func (c *Client) client(addr string) (pdpb.PDClient, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conns == nil {
		return nil, errClosed
	}
	if c.conns[addr] == nil {
		options := append(nonce.InCalls(), port.PromptRedial())
		conn, err := c.dialer.GRPC(addr, options...)
		if err != nil {
			return nil, err
		}
		c.conns[addr] = conn
	}
	return pdpb.NewPDClient(c.conns[addr]), nil
}

// addrOf is where a member is called, or "" if it has no address.
func addrOf(member *pdpb.Member) string {
	for _, url := range member.GetClientUrls() {
		_, addr, _ := strings.Cut(url, "://")
		return addr
	}
	return ""
}

// adopt notes the members in an answer, and returns the connection to its leader through via.
func (c *Client) adopt(answer *pdpb.GetMembersResponse, via string) (*Leader, error) {
	pd, err := c.client(via)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.members = nil
	for _, member := range answer.Members {
		c.members = append(c.members, addrOf(member))
	}
	fence, _ := protocol.FenceOf(answer.Header)
	leader := addrOf(answer.Leader)
	return &Leader{c, leader, answer.Header.ClusterId, pd, fence, c.members, via}, nil
}

// use makes all calls go through leader. Only work that would notice the failure of that path, and
// find another, may choose it. A mere search for the leader may end at a member that is about to
// stop.
func (c *Client) use(leader *Leader) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.latest = leader
}

// Leader is the connection in use. There is one from the moment that the node has joined.
func (c *Client) Leader() *Leader {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.latest
}

// Nodes is the storage nodes as last listed.
func (c *Client) Nodes() []*metapb.Store {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.listed.Stores
}

// Retry runs work against one leader after another, with exponential backoff, until it succeeds or
// fails for good. If cluster is 0, a leader of any cluster will do.
func (c *Client) Retry(
	ctx context.Context, cluster uint64, work func(*Leader) error,
) error {
	for failures := 0; ; failures++ {
		began := c.dialer.Machine.Now()
		leader, err := c.FindLeader(ctx)
		if err == nil && cluster != 0 && leader.Cluster != cluster {
			return fmt.Errorf("the data directory belongs to cluster %d, "+
				"but the coordinator is cluster %d: keep this directory, and check --addr. "+
				"If `meridian init` was run after the members lost their disks, it founded a new "+
				"cluster that has none of the data: stop those members, move their directories "+
				"aside, and run `meridian restore` (see docs/recovery.md)", cluster, leader.Cluster)
		}
		if err == nil {
			c.use(leader)
			cluster = leader.Cluster
			err = work(leader)
			if c.dialer.Machine.Now()-began > 2*CallTimeout {
				failures = 0
			}
		}
		if err == nil || isFinal(err) {
			return err
		}
		if failures%60 == quietFailures {
			slog.Warn("waiting for the coordinator",
				"why", strings.ReplaceAll(err.Error(), "\n", ": "))
		}
		pause := min(minRetryPause<<min(failures, quietFailures), maxRetryPause)
		if !machine.Sleep(ctx, pause/2+rand.N(pause/2)) {
			return context.Cause(ctx)
		}
	}
}

// Call makes one call, and turns an error in the answer's header into an error.
func Call[Request any, Answer interface{ GetHeader() *pdpb.ResponseHeader }](
	ctx context.Context,
	call func(context.Context, Request, ...grpc.CallOption) (Answer, error),
	request Request,
) (Answer, error) {
	timeout := CallTimeout
	if _, registers := any(request).(*pdpb.PutStoreRequest); registers {
		timeout = registerTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answer, err := call(ctx, request)
	if err != nil {
		return answer, err
	}
	switch refusal := answer.GetHeader().GetError(); refusal.GetType() {
	case pdpb.ErrorType_OK:
		return answer, nil
	case pdpb.ErrorType_STORE_TOMBSTONE:
		return answer, ErrRemoved
	case pdpb.ErrorType_NOT_BOOTSTRAPPED:
		return answer, ErrNotBootstrapped
	case pdpb.ErrorType_ALREADY_BOOTSTRAPPED:
		return answer, errBootstrapped
	default:
		return answer, fmt.Errorf("%w: %s", ErrRefused, refusal.Message)
	}
}

// Header begins every request.
func (c *Leader) Header() *pdpb.RequestHeader {
	return &pdpb.RequestHeader{ClusterId: c.Cluster}
}

// FencedHeader is for a report or a heartbeat, which says what fence the node has stored.
func (c *Leader) FencedHeader(known leadership.Fence) *pdpb.RequestHeader {
	header := c.Header()
	protocol.SetKnownFence(header, known)
	return header
}

// LookupHeader is for a lookup of routes. Its fence says that the caller is a storage node, which
// is answered even while gateways are not.
func (c *Leader) LookupHeader() *pdpb.RequestHeader { return c.FencedHeader(c.Fence) }

// ListNodes includes those that were removed, and is empty before the bootstrap.
func (c *Leader) ListNodes(ctx context.Context) ([]*metapb.Store, error) {
	c.mu.Lock()
	known := c.listed
	c.mu.Unlock()
	return c.ListNodesSince(ctx, known)
}

// ListNodesSince fetches what a copy of the list lacks. Only for an empty copy are all the times of
// last heartbeat up to date.
func (c *Leader) ListNodesSince(
	ctx context.Context, known nodelist.Copy,
) ([]*metapb.Store, error) {
	answer, err := Call(ctx, c.PD.GetAllStores, known.Request(c.Header()))
	if err != nil && !errors.Is(err, ErrNotBootstrapped) {
		return nil, err
	}
	for _, node := range answer.Stores {
		c.noteHolder(node)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.listed = known.With(answer)
	return c.listed.Stores, nil
}

// AllocIDs makes one call for each ID.
func (c *Leader) AllocIDs(ctx context.Context, count int) (ids []uint64, err error) {
	for range count {
		answer, err := Call(ctx, c.PD.AllocID, &pdpb.AllocIDRequest{Header: c.Header()})
		if err != nil {
			return nil, err
		}
		ids = append(ids, answer.Id)
	}
	return ids, nil
}

// IdBound returns a number that is above every ID so far, and below the later ones.
func (c *Leader) IdBound(ctx context.Context) (uint64, error) {
	request := &pdpb.AllocIDRequest{Header: c.Header()}
	pdext.AskForBound(request.Header)
	answer, err := Call(ctx, c.PD.AllocID, request)
	return answer.GetId(), err
}

// Bootstrap succeeds whether this node or another was first.
func (c *Leader) Bootstrap(
	ctx context.Context, node *metapb.Store, first *metapb.Region,
) error {
	_, err := Call(ctx, c.PD.Bootstrap, &pdpb.BootstrapRequest{
		Header: c.Header(),
		Store:  node,
		Region: first,
	})
	if errors.Is(err, errBootstrapped) {
		return nil
	}
	return err
}

// Register returns the grant that the claim asks for, which is zero under PD.
func (c *Leader) Register(
	ctx context.Context, node *metapb.Store, claim pdext.Claim,
) (got pdext.RegistrationReply, err error) {
	r := pdext.Registration{Store: node, Claim: claim, MaxFormatLevel: version.MaxFormatLevel}
	answer, err := Call(ctx, c.PD.PutStore, r.Encode(c.Header()))
	if err != nil {
		return got, err
	}
	if _, fenced := protocol.FenceOf(answer.Header); fenced {
		return pdext.DecodeRegistrationReply(answer), nil
	}
	// PD knows no way to reserve a layout's IDs but to hand them all out.
	for floor := protocol.JoinOf(node).IDFloor; floor > 0; {
		if ids, err := c.AllocIDs(ctx, 1); err != nil || ids[0] > floor {
			return got, err
		}
	}
	return got, nil
}

// Holding returns what the coordinator remembers of a registered node's incarnations.
func (c *Leader) Holding(ctx context.Context, node uint64) (pdext.Holding, error) {
	answer, err := Call(ctx, c.PD.GetStore, &pdpb.GetStoreRequest{
		Header:  c.Header(),
		StoreId: node,
	})
	if err != nil {
		return pdext.Holding{}, err
	}
	return pdext.HoldingIn(answer.XXX_unrecognized), nil
}

// PlanSplit gets the IDs for a split at these bounds. Every split comes this way, whoever chose
// them. Their length is not checked when the split is applied, because replicas of an earlier
// version would apply what this one refused.
func (c *Leader) PlanSplit(
	ctx context.Context, region *metapb.Region, node uint64, bounds [][]byte,
) (rangedesc.Change, error) {
	change := rangedesc.Change{
		Kind:  rangedesc.Split,
		Epoch: region.RegionEpoch,
		Peer:  rangedesc.Descriptor{Region: region}.PeerOn(node),
	}
	for _, bound := range bounds {
		if len(bound) > rangemap.MaxKeyBytes {
			return change, fmt.Errorf("a range's bound may have %d bytes, not %d: "+
				"give a shorter key", rangemap.MaxKeyBytes, len(bound))
		}
		if err := rangemap.CheckNewBound(bound); err != nil {
			return change, err
		}
	}
	answer, err := Call(ctx, c.PD.AskBatchSplit, &pdpb.AskBatchSplitRequest{
		Header:     c.Header(),
		Region:     region,
		SplitCount: uint32(len(bounds)),
	})
	if err != nil {
		return change, err
	}
	if len(answer.Ids) != len(bounds) {
		return change, fmt.Errorf("asked for the IDs of %d ranges, and got %d",
			len(bounds), len(answer.Ids))
	}
	for i, ids := range answer.Ids {
		change.Pieces = append(change.Pieces, rangedesc.Piece{
			Start:   bounds[i],
			ID:      ids.NewRegionId,
			PeerIDs: ids.NewPeerIds,
		})
	}
	// No replica could apply a larger one, and nothing else bounds the keys of an operator's split.
	return change, wire.CheckChangeSize(wire.EncodeJSON(change))
}

func (c *Leader) ReportHeader(known leadership.Fence, unchecked bool) *pdpb.RequestHeader {
	header := c.FencedHeader(known)
	if unchecked {
		protocol.MarkUnchecked(header)
	}
	return header
}
