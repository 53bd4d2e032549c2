// Package coord is a storage node's client for the coordinator. It finds the leader and a way to
// it (detour.go), moves to each successor (follow.go), and makes the calls by which a node joins
// (join.go) and the others that need nothing of its replicas.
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

	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const (
	// CallTimeout bounds a call to a member.
	CallTimeout = 2 * time.Second
	// registerTimeout is longer, because nodes register one at a time, and hundreds may start
	// together.
	registerTimeout = 10 * time.Second
	// The pause before looking for a leader again doubles between these.
	minRetryPause = 50 * time.Millisecond
	MaxRetryPause = time.Second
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

// Config says how a Client reaches the members.
type Config struct {
	// Seeds are the addresses that are asked first.
	Seeds []string
	// Dial returns a connection to a member, which must connect again by itself after a failure.
	Dial func(addr string) (*grpc.ClientConn, error)
	// Now is a steady clock.
	Now func() time.Duration
	// Choice may be nil if Client.Joined is set before the first search for a leader.
	Choice ClusterChoice
	// AskAddresses tells Choice of the former members too. It may be nil. The client module's
	// fastlane.AskAddressesBy makes one.
	AskAddresses func(ctx context.Context, addr string, cluster uint64) []string
}

// ClusterChoice decides which cluster a node joins, since another may answer at one of its seeds.
// The client module's fastlane.ClusterChoice is one.
type ClusterChoice interface {
	// Vote notes a seed's cluster, and waits for the choice. It may ask which addresses are that
	// cluster's.
	Vote(
		ctx context.Context, addr string, cluster, founding uint64, unproven bool,
		ask func(ctx context.Context, addr string, cluster uint64) []string,
	) error
	// Chosen is 0 until the choice is made.
	Chosen() uint64
	// Founding is the chosen cluster's protocol.Founding, or 0 if that is not known.
	Founding() uint64
}

// Client is the node's client for the coordinator group, which may be Meridian or PD. It finds
// the leader among the members, and is safe for concurrent use.
type Client struct {
	config Config
	// Holders maps node IDs to certificate names, which never change once they are bound.
	Holders sync.Map
	// Joined is the cluster's ID, once the node has joined it. A member of another cluster is then
	// ignored. Otherwise one member that was started on an empty disk, where it should have been
	// restored, would stop every storage node.
	Joined atomic.Uint64
	// Until then, the seeds' choice decides, unless a member is of the cluster that the disk names.
	OnDisk atomic.Uint64
	// ChosenFounding is the protocol.Founding that the seeds have chosen, or 0. Until the node has
	// a fence, a member of another is ignored.
	ChosenFounding atomic.Uint64
	// fencedBy is the protocol.Founding that the node tells of when it registers.
	fencedBy atomic.Uint64
	// isLost is for IsLost.
	isLost atomic.Bool

	mu sync.Mutex
	// members is the members' addresses as last heard, and conns has connections to them and to the
	// seeds.
	members []string
	conns   map[string]*grpc.ClientConn
	latest  *Leader
	// suggested are asked too, until a member has been found.
	suggested []string
	// listed is the storage nodes as last listed.
	listed protocol.NodeList
}

// Leader is a way to call a member that was named as the leader.
type Leader struct {
	*Client
	Addr    string
	Cluster uint64
	PD      pdpb.PDClient
	// Fence is the one under which that member was named, and is zero for PD.
	Fence model.Fence
	// Founding is what the node must store together with its first fence.
	Founding protocol.Founding
	// group is the members' addresses at that time.
	group []string
	// Via is the member that pd calls. It is addr, unless the node cannot reach the leader.
	Via string
}

// New returns a client, which connects when it is first used.
func New(config Config) *Client {
	return &Client{config: config, conns: map[string]*grpc.ClientConn{}}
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
		conn, err := c.config.Dial(addr)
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
	c.isLost.Store(false)
	c.suggested = nil
	c.members = nil
	for _, member := range answer.Members {
		c.members = append(c.members, addrOf(member))
	}
	fence, _ := protocol.FenceOf(answer.Header)
	leader := addrOf(answer.Leader)
	founding := protocol.FoundingOf(answer.Header)
	return &Leader{c, leader, answer.Header.ClusterId, pd, fence, founding, c.members, via}, nil
}

// use makes all calls go through leader. Only work that would notice the failure of that path, and
// find another, may choose it. A mere search for the leader may end at a member that is about to
// stop.
func (c *Client) use(leader *Leader) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.latest = leader
	c.isLost.Store(false)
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
	hasLoggedRefusal := false
	for failures := 0; ; failures++ {
		began := c.config.Now()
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
			if c.config.Now()-began > 2*CallTimeout {
				failures = 0
			}
		}
		if err == nil || isFinal(err) {
			return err
		}
		// A refusal names a remedy, which must not wait behind the news of an outage.
		isNewRefusal := errors.Is(err, ErrRefused) && failures >= quietFailures && !hasLoggedRefusal
		if failures%60 == quietFailures || isNewRefusal {
			hasLoggedRefusal = errors.Is(err, ErrRefused)
			slog.Warn("waiting for the coordinator",
				"why", strings.ReplaceAll(err.Error(), "\n", ": "))
		}
		pause := min(minRetryPause<<min(failures, quietFailures), MaxRetryPause)
		if !sleep(ctx, pause/2+rand.N(pause/2)) {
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
func (c *Leader) FencedHeader(known model.Fence) *pdpb.RequestHeader {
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
	ctx context.Context, known protocol.NodeList,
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

// SplitIDs returns the IDs of the ranges that a split at so many keys makes, and of their replicas.
func (c *Leader) SplitIDs(
	ctx context.Context, region *metapb.Region, keys int,
) ([]*pdpb.SplitID, error) {
	answer, err := Call(ctx, c.PD.AskBatchSplit, &pdpb.AskBatchSplitRequest{
		Header:     c.Header(),
		Region:     region,
		SplitCount: uint32(keys),
	})
	if err != nil {
		return nil, err
	}
	if len(answer.Ids) != keys {
		return nil, fmt.Errorf("asked for the IDs of %d ranges, and got %d", keys, len(answer.Ids))
	}
	return answer.Ids, nil
}

// sleep says whether ctx has outlasted the wait.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// ReportLocks asks the leader in use for the safe point. See package locksearch.
func (c *Client) ReportLocks(
	ctx context.Context, report protocol.LockReport,
) (*pdpb.GetGCSafePointResponse, error) {
	leader := c.Leader()
	request := &pdpb.GetGCSafePointRequest{Header: leader.Header()}
	protocol.SetLockReport(request, report)
	return Call(ctx, leader.PD.GetGCSafePoint, request)
}
