package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/shape"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	callTimeout = 2 * time.Second
	// registerTimeout is longer, because nodes register one at a time, and hundreds may start together.
	registerTimeout = 10 * time.Second
	// The pause before looking for a leader again doubles between these.
	minRetryPause, maxRetryPause = 50 * time.Millisecond, time.Second
	// quietFailures is how many tries in a row may fail before it is worth a warning.
	quietFailures = 7
)

var (
	errRemoved         = errors.New("this node was removed from the cluster: to join again, start with an empty directory")
	errRefused         = errors.New("the coordinator refused")
	errNotBootstrapped = errors.New("the cluster has no range yet")
	errBootstrapped    = errors.New("the cluster already has its first range")
)

// fatal marks an error that trying again will not mend.
type fatal struct{ error }

func (f fatal) Unwrap() error { return f.error }

// coordinator finds the leader among the members, which may be Meridian's or PD's. It is safe for concurrent use.
type coordinator struct {
	dialer port.Dialer
	seeds  []string
	// holders maps node IDs to certificate names, which never change once they are bound.
	holders sync.Map
	// joined is the cluster, once the node has joined it. A member of another is then passed over: one that was
	// started on an empty disk, where it should have been restored, must not stop every storage node.
	joined atomic.Uint64

	mu sync.Mutex
	// members is as last heard, and conns is to the seeds and to them.
	members []string
	conns   map[string]*grpc.ClientConn
	latest  *contact
	// listed is the storage nodes as last listed.
	listed []*metapb.Store
}

// contact is a member that was named as the leader.
type contact struct {
	*coordinator
	addr    string
	cluster uint64
	pd      pdpb.PDClient
}

func newCoordinator(config Config) *coordinator {
	return &coordinator{dialer: config.dialer(trust.Member), seeds: config.Coordinators, conns: map[string]*grpc.ClientConn{}}
}

func (c *coordinator) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.conns {
		go conn.Close() // It waits 5 s to say goodbye to a member that is cut off.
	}
	c.conns = nil
}

func (c *coordinator) client(addr string) (pdpb.PDClient, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conns == nil {
		return nil, errStopped
	}
	if c.conns[addr] == nil {
		conn, err := c.dialer.GRPC(addr)
		if err != nil {
			return nil, err
		}
		c.conns[addr] = conn
	}
	return pdpb.NewPDClient(c.conns[addr]), nil
}

func addrOf(member *pdpb.Member) string {
	for _, url := range member.GetClientUrls() {
		_, addr, _ := strings.Cut(url, "://")
		return addr
	}
	return ""
}

// findLeader asks all members at once, so that a frozen one costs nothing.
func (c *coordinator) findLeader(ctx context.Context) (*contact, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.mu.Lock()
	addrs := slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.seeds, c.members))))
	c.mu.Unlock()
	answers, failures := make(chan *pdpb.GetMembersResponse, len(addrs)), make(chan error, len(addrs))
	for _, addr := range addrs {
		go func() {
			var answer *pdpb.GetMembersResponse
			pd, err := c.client(addr)
			if err == nil {
				answer, err = ask(ctx, pd.GetMembers, &pdpb.GetMembersRequest{})
			}
			if own, theirs := c.joined.Load(), answer.GetHeader().GetClusterId(); err == nil && own != 0 && theirs != own {
				err = fmt.Errorf("it is of cluster %d, and this node of cluster %d: stop it, and see `meridian restore --help`", theirs, own)
			}
			if err == nil && addrOf(answer.Leader) != "" && answer.Header.GetClusterId() != 0 {
				answers <- answer
			} else {
				failures <- errors.Join(fmt.Errorf("%s knows no leader", addr), err)
			}
		}()
	}
	var err error
	for range addrs {
		select {
		case answer := <-answers:
			return c.adopt(answer)
		case err = <-failures:
		}
	}
	return nil, err
}

func (c *coordinator) adopt(answer *pdpb.GetMembersResponse) (*contact, error) {
	pd, err := c.client(addrOf(answer.Leader))
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.members = nil
	for _, member := range answer.Members {
		c.members = append(c.members, addrOf(member))
	}
	c.latest = &contact{c, addrOf(answer.Leader), answer.Header.ClusterId, pd}
	return c.latest, nil
}

// leader is the last one found. There is one from the moment that the node has joined.
func (c *coordinator) leader() *contact {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.latest
}

func (c *coordinator) nodes() []*metapb.Store {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.listed
}

// persist runs work against one leader after another, until it succeeds or cannot. A cluster of 0 accepts any.
func (c *coordinator) persist(ctx context.Context, cluster uint64, work func(*contact) error) error {
	for failures := 0; ; failures++ {
		began := c.dialer.Machine.Now()
		leader, err := c.findLeader(ctx)
		if err == nil && cluster != 0 && leader.cluster != cluster {
			return fmt.Errorf("the data directory belongs to cluster %d, but the coordinator is cluster %d: "+
				"check --addr, or start with an empty directory", cluster, leader.cluster)
		}
		if err == nil {
			cluster, err = leader.cluster, work(leader)
			if c.dialer.Machine.Now()-began > 2*callTimeout {
				failures = 0
			}
		}
		if err == nil || errors.As(err, new(fatal)) || errors.Is(err, errRemoved) {
			return err
		}
		if failures%60 == quietFailures {
			slog.Warn("waiting for the coordinator", "why", strings.ReplaceAll(err.Error(), "\n", ": "))
		}
		pause := min(minRetryPause<<min(failures, quietFailures), maxRetryPause)
		if !machine.Sleep(ctx, pause/2+rand.N(pause/2)) {
			return context.Cause(ctx)
		}
	}
}

// ask makes one call, and turns an error in the answer's header into an error.
func ask[Request any, Answer interface{ GetHeader() *pdpb.ResponseHeader }](
	ctx context.Context, call func(context.Context, Request, ...grpc.CallOption) (Answer, error), request Request,
) (Answer, error) {
	timeout := callTimeout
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
		return answer, errRemoved
	case pdpb.ErrorType_NOT_BOOTSTRAPPED:
		return answer, errNotBootstrapped
	case pdpb.ErrorType_ALREADY_BOOTSTRAPPED:
		return answer, errBootstrapped
	default:
		return answer, fmt.Errorf("%w: %s", errRefused, refusal.Message)
	}
}

func (c *contact) header() *pdpb.RequestHeader { return &pdpb.RequestHeader{ClusterId: c.cluster} }

func (c *contact) fencedHeader(known leadership.Fence) *pdpb.RequestHeader {
	header := c.header()
	pdext.SetKnownFence(header, known)
	return header
}

// listNodes includes those that were removed, and is empty before the bootstrap.
func (c *contact) listNodes(ctx context.Context) ([]*metapb.Store, error) {
	answer, err := ask(ctx, c.pd.GetAllStores, &pdpb.GetAllStoresRequest{Header: c.header()})
	if err != nil && !errors.Is(err, errNotBootstrapped) {
		return nil, err
	}
	for _, node := range answer.Stores {
		c.noteHolder(node)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.listed = answer.Stores
	return answer.Stores, nil
}

func (c *contact) allocIDs(ctx context.Context, count int) (ids []uint64, err error) {
	for range count {
		answer, err := ask(ctx, c.pd.AllocID, &pdpb.AllocIDRequest{Header: c.header()})
		if err != nil {
			return nil, err
		}
		ids = append(ids, answer.Id)
	}
	return ids, nil
}

// bootstrap succeeds whether this node or another was first.
func (c *contact) bootstrap(ctx context.Context, node *metapb.Store, first *metapb.Region) error {
	_, err := ask(ctx, c.pd.Bootstrap, &pdpb.BootstrapRequest{Header: c.header(), Store: node, Region: first})
	if errors.Is(err, errBootstrapped) {
		return nil
	}
	return err
}

func (c *contact) register(ctx context.Context, node *metapb.Store) error {
	answer, err := ask(ctx, c.pd.PutStore, &pdpb.PutStoreRequest{Header: c.header(), Store: node})
	if _, fenced := pdext.FenceOf(answer.GetHeader()); err != nil || fenced {
		return err
	}
	// PD knows no way to reserve a layout's IDs but to hand them all out.
	for floor := pdext.JoinOf(node).IDFloor; floor > 0; {
		if ids, err := c.allocIDs(ctx, 1); err != nil || ids[0] > floor {
			return err
		}
	}
	return nil
}

// planSplit gets the IDs for a split at these bounds.
func (c *contact) planSplit(ctx context.Context, region *metapb.Region, node uint64, bounds [][]byte) (shape.Change, error) {
	change := shape.Change{Kind: shape.Split, Epoch: region.RegionEpoch, Peer: shape.Shape{Region: region}.PeerOn(node)}
	answer, err := ask(ctx, c.pd.AskBatchSplit, &pdpb.AskBatchSplitRequest{Header: c.header(), Region: region, SplitCount: uint32(len(bounds))})
	if err != nil {
		return change, err
	}
	if len(answer.Ids) != len(bounds) {
		return change, fmt.Errorf("asked for the IDs of %d ranges, and got %d", len(bounds), len(answer.Ids))
	}
	for i, ids := range answer.Ids {
		change.Pieces = append(change.Pieces, shape.Piece{Start: bounds[i], ID: ids.NewRegionId, PeerIDs: ids.NewPeerIds})
	}
	return change, nil
}
