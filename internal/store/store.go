// Package store is the reference storage node: a Raft group for each range, on one Pebble database. It carries
// out the coordinator's commands and is the last line of defence against wrong ones. docs/storage-node.md
// explains it; node.go is the place to start reading.
package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/layout"
	"github.com/ledgerline/meridian/internal/store/link"
	"github.com/ledgerline/meridian/internal/trust"
)

// Config is a storage node's place in the world.
type Config struct {
	Machine  *machine.Machine
	Identity *trust.Identity
	// Port is not yet being served. Run closes it.
	Port *port.Port
	// Addr is where others reach Port.
	Addr         string
	Dir          string
	Coordinators []string
	Labels       map[string]string
	// Layout, if not nil, is used only when the coordinator has never heard of the node that it names.
	Layout *layout.Layout
	// CapacityBytes and CopyBytesPerS are in declared bytes, and above zero.
	CapacityBytes, CopyBytesPerS uint64
	// Counts is where the node keeps its totals.
	Counts *Counts
	// Watch, if not nil, makes the node's HTTP side, given a way to ask what its next heartbeat would say.
	Watch func(stats func(context.Context) (*pdpb.StoreStats, error)) http.Handler
}

func (c Config) dialer(expect trust.Role) port.Dialer {
	return port.Dialer{Machine: c.Machine, Identity: c.Identity, Expect: []trust.Role{expect}}
}

// server is the process. It outlives a node whose disk turns out to be old, and starts another in its place.
type server struct {
	Config
	coordinator *coordinator
	ranges      *ranges
	memory      memory
	// openToClients is called when there is a node to serve them.
	openToClients func()
}

// Run is a storage node until ctx ends. It waits for the coordinator if need be.
func Run(ctx context.Context, config Config) error { return newServer(config).run(ctx) }

func newServer(config Config) *server {
	return &server{Config: config, coordinator: newCoordinator(config), ranges: new(ranges)}
}

func (s *server) run(ctx context.Context) error {
	clients := port.NewGRPCServer(s.Identity)
	kvapi.Register(clients, s.ranges)
	clientListener, linkListener := s.Port.GRPC(), s.Port.Magic(link.Magic)

	var serving sync.WaitGroup
	mux, webListener := http.NewServeMux(), s.Port.HTTP()
	mux.HandleFunc("GET "+pdext.MemoryPath, s.serveMemory)
	if s.Watch != nil {
		mux.Handle("/", s.Watch(s.ranges.stats))
	}
	serving.Go(func() { _ = port.NewHTTPServer(mux).Serve(webListener) })
	serving.Go(s.Port.Serve)
	serving.Go(func() { port.Accept(linkListener, s.acceptLink) })
	s.openToClients = sync.OnceFunc(func() { serving.Go(func() { _ = clients.Serve(clientListener) }) })

	err := s.runNode(ctx)
	for errors.Is(err, errOldDisk) {
		if err = s.setAside(err); err == nil {
			err = s.runNode(ctx)
		}
	}
	if ctx.Err() != nil {
		err = nil
	}
	_ = s.Port.Close()
	clients.Stop()
	s.coordinator.close()
	serving.Wait()
	return err
}

func (s *server) acceptLink(conn net.Conn) {
	if s.ranges.with(func(n *node) error { return n.mesh.Accept(conn) }) != nil {
		_ = conn.Close() // The other node dials again soon.
	}
}

// runNode runs the node that is on the disk, or makes one.
func (s *server) runNode(ctx context.Context) (err error) {
	d, err := openDisk(s.Machine.FS, s.Machine.FS.PathJoin(s.Dir, currentDir))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.close()) }()
	s.memory.use(d.db)
	defer s.memory.use(nil)
	who, isNew, err := s.join(ctx, d)
	if err != nil {
		return err
	}
	s.coordinator.joined.Store(who.Cluster)
	n := newNode(s.Config, s.coordinator, who, d)
	if n.mark, err = s.Machine.OpenMark(fmt.Sprintf("store-%x-%d", who.Cluster, who.Node)); err != nil {
		return err
	}
	defer n.mark.Close()
	if err := n.checkMark(isNew); err != nil {
		return err
	}

	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	tasks, ctx := errgroup.WithContext(ctx)
	n.errandCtx = ctx
	n.connect(isNew, func(evidence error) { stop(fmt.Errorf("%w: %w", errOldDisk, evidence)) })
	if err := n.load(isNew); err != nil {
		return err
	}
	slog.Info("storage node is up", "node", n.id, "addr", s.Addr, "replicas", len(n.replicas))
	s.ranges.serve(n)
	s.openToClients()
	tasks.Go(func() error { return n.loop(ctx) })
	tasks.Go(func() error { return n.keepInTouch(ctx, s.ranges) })
	_ = tasks.Wait() // The first failure is the context's cause.
	s.ranges.serve(nil)
	n.mesh.Wait()
	n.errands.Wait()
	return context.Cause(ctx)
}
