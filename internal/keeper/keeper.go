// Package keeper is `meridian keeper`: a node that holds the roll (package roll) and no data.
//
// It serves package rollkeeper, as the reference storage node does, so the leader and a recovery
// cannot tell the two apart. It registers and sends heartbeats so that the leader knows where it
// is, whether it runs, and what it knows of a rebuild. Like that node, it keeps the roll before it
// has reached a leader, since there may be none until the roll has been renewed. journal/keepers.md
// has the options.
package keeper

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/rollkeeper"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/version"
	"github.com/ledgerline/meridian/nodekit/coord"
	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
	"github.com/ledgerline/meridian/nodekit/uplink"
)

// Config says who and where a keeper is.
type Config struct {
	Machine  *machine.Machine
	Identity *trust.Identity
	Disk     *Disk
	// Port is not yet being served. Run closes it.
	Port *port.Port
	// Mux has any other paths that the keeper serves.
	Mux *http.ServeMux
	// Addr is the address at which the members reach Port.
	Addr         string
	Coordinators []string
	Labels       map[string]string
	// Ailments goes into each heartbeat, and must not wait.
	Ailments func() protocol.Ailments
}

type server struct {
	Config
	roll   *rollkeeper.Keeper
	client *coord.Client
	// run is random, and tells this process from another at the same address.
	run      uint64
	announce sync.Once
	// isHeard says that the leader has accepted the last heartbeat.
	isHeard atomic.Bool
}

// Run runs a keeper until ctx ends. It returns coord.ErrRemoved if the keeper can never run again.
func Run(ctx context.Context, config Config) error {
	s := &server{Config: config, run: rand.Uint64() | 1}
	s.roll = rollkeeper.New(s.Identity, s.Machine)
	s.roll.Use(s.Disk)
	defer s.roll.Use(nil)
	dialer := port.Dialer{
		Machine: s.Machine, Identity: s.Identity, Expect: []trust.Role{trust.Member},
	}
	s.client = coord.New(coord.Config{
		Seeds: s.Coordinators, Now: s.Machine.Now,
		Choice:       fastlane.NewClusterChoice(s.Coordinators),
		AskAddresses: fastlane.AskAddressesBy(dialer.Dial),
		Dial: func(addr string) (*grpc.ClientConn, error) {
			return dialer.GRPC(addr, port.PromptRedial())
		},
	})
	defer s.client.Close()
	cluster := s.Disk.Owner().Cluster
	s.client.OnDisk.Store(cluster)
	if cluster != 0 {
		s.client.NoteFenced(s.Disk.state().Founding)
	}

	s.roll.Handle(s.Mux)
	s.Mux.HandleFunc("GET "+pdext.RecoveryInfoPath, s.serveMemory)
	s.Mux.HandleFunc("GET /readyz", s.serveReady)
	web := s.Port.HTTP()
	probes := s.Port.Magic(pdext.ProbeMagic)
	var serving sync.WaitGroup
	defer serving.Wait()
	defer s.Port.Close()
	serving.Go(func() { _ = port.NewHTTPServer(s.Mux).Serve(web) })
	serving.Go(func() { port.Accept(probes, s.answerProbe) })
	serving.Go(s.Port.Serve)

	err := s.client.Retry(ctx, cluster, func(c *coord.Leader) error { return s.follow(ctx, c) })
	if errors.Is(err, coord.ErrRemoved) {
		return errors.Join(err, s.noteRemoved(true))
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// follow registers with a leader, and sends it heartbeats until one fails.
func (s *server) follow(ctx context.Context, c *coord.Leader) error {
	if err := s.join(ctx, c); err != nil {
		return err
	}
	self := s.Disk.state()
	s.client.Joined.Store(self.Cluster)
	s.client.NoteFenced(self.Founding)
	if c.Fence.Generation < self.Fence.Generation && !c.IsOfAnotherFounding() {
		return fmt.Errorf("%s leads a group that has been replaced by generation %d: stop its "+
			"members", c.Addr, self.Fence.Generation)
	}
	// A generation that refuses this keeper may serve without a roll, which a recovery must learn.
	if !c.IsOfAnotherFounding() {
		if err := s.raiseFence(c.Fence); err != nil {
			return err
		}
	}
	if err := checkKnowsRebuild(ctx, c, self); err != nil {
		return err
	}
	described := coord.Describe(self.Node, s.Addr, s.Labels, s.Machine.Wall())
	protocol.AddAbilities(described, protocol.KeepsRoll|protocol.HoldsNoData)
	registration := pdext.Registration{
		Store: c.WithFounding(described), MaxFormatLevel: version.MaxFormatLevel,
		Claim: pdext.Claim{Incarnation: incarnation.Incarnation{Run: s.run}},
	}
	if _, err := coord.Call(ctx, c.PD.PutStore, registration.Encode(c.Header())); err != nil {
		return err
	}
	if err := cmp.Or(s.noteRemoved(false), s.raiseFence(c.Fence)); err != nil {
		return err
	}
	s.announce.Do(func() { slog.Info("keeper is up", "node", self.Node, "addr", s.Addr) })
	return uplink.Every(ctx, protocol.HeartbeatInterval, nil, func(ctx context.Context) error {
		return s.heartbeat(ctx, c, self.Node)
	})
}

// join gives an empty directory a new ID. It never takes an earlier keeper's, which may have made a
// promise that this one cannot know of.
func (s *server) join(ctx context.Context, c *coord.Leader) error {
	if s.Disk.Owner().Node != 0 {
		return nil
	}
	id, _, err := c.NewID(ctx, nil)
	if err != nil {
		return err
	}
	return s.change(func(next *state) {
		next.Addressee = pdext.Addressee{Cluster: c.Cluster, Founding: c.Founding, Node: id}
	})
}

func (s *server) change(edit func(*state)) error {
	if err := s.Disk.change(edit); err != nil {
		return coord.Fatal(err)
	}
	return nil
}

func (s *server) raiseFence(fence model.Fence) error {
	if !s.Disk.state().Fence.Before(fence) {
		return nil
	}
	return s.change(func(next *state) { next.Fence = fence })
}

func (s *server) noteRemoved(isRemoved bool) error {
	if s.Disk.state().IsRemoved == isRemoved {
		return nil
	}
	return s.change(func(next *state) { next.IsRemoved = isRemoved })
}

// checkKnowsRebuild keeps the keeper away from a generation that has forgotten a `range recover`
// which it knows of, and that hears no witnesses. Any other gets its muster in each heartbeat.
func checkKnowsRebuild(ctx context.Context, c *coord.Leader, self state) error {
	isForgotten, err := pdext.HasForgottenRebuild(ctx, c, self.Node, self.Rebuild)
	if isForgotten {
		return fmt.Errorf("%w: it has forgotten a `meridian range recover` that this keeper knows "+
			"of: stop the members and the nodes that were given up, and restore again with this "+
			"keeper running; or to do without that rebuild, remove this keeper", coord.ErrRefused)
	}
	return err
}

func (s *server) heartbeat(ctx context.Context, c *coord.Leader, id uint64) error {
	lists := &protocol.Serving{Muster: slices.Clone(s.Disk.state().Muster)}
	figures := protocol.Figures{
		Stats: &pdpb.StoreStats{StoreId: id},
		Node: protocol.Node{
			HighestTimestamp: protocol.NoTimestamp, HighestID: id, Ailments: s.Ailments(),
		},
		Serving: lists, ServingDigest: lists.Digest(),
	}
	request := &pdpb.StoreHeartbeatRequest{
		Header: c.FencedHeader(c.Fence), Stats: figures.EncodeStats(),
	}
	answer, err := coord.Call(ctx, c.PD.StoreHeartbeat, request)
	s.isHeard.Store(err == nil)
	if fence, _ := protocol.FenceOf(answer.GetHeader()); err == nil && fence != c.Fence {
		return errors.New("the coordinator has another leader")
	}
	return err
}

func (s *server) serveReady(w http.ResponseWriter, _ *http.Request) {
	if !s.isHeard.Load() {
		http.Error(w, "the coordinator's leader does not hear this keeper: see its log",
			http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}

func (s *server) answerProbe(conn net.Conn) {
	self := s.Disk.Owner()
	pdext.AnswerProbe(conn, pdext.ProbeReply{Run: s.run, Node: self.Node, Cluster: self.Cluster})
}

func (s *server) serveMemory(w http.ResponseWriter, r *http.Request) {
	if caller := trust.CallerFrom(r.Context()); !caller.Is(trust.Member, trust.Admin) {
		http.Error(w, caller.String()+" may not do this: use a certificate with the role admin",
			http.StatusForbidden)
		return
	}
	kept, err := s.roll.Kept()
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	trial := s.roll.BeginTrial()
	self := s.Disk.state()
	found := pdext.RecoveryInfo{
		Cluster: self.Cluster, Node: self.Node, ID: self.Node, Fence: self.Fence, Kept: kept,
		Founding: self.Founding, Revoked: s.Identity.Revoked(),
		Muster: self.Muster, IsRemoved: self.IsRemoved,
	}
	if leader, err := s.client.FindLeader(r.Context()); err == nil &&
		leader.Cluster == self.Cluster && !leader.IsOfAnotherFounding() {
		found.Leader = leader.Addr
	}
	found.WriteFailure = trial()
	found.WallMillis = s.Machine.Wall().UnixMilli()
	_ = json.NewEncoder(w).Encode(found)
}
