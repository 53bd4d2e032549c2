package store

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/rollkeeper"
	"github.com/ledgerline/meridian/internal/store/calls"
	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/keeperdisk"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/lanes"
	"github.com/ledgerline/meridian/internal/store/layout"
	"github.com/ledgerline/meridian/internal/store/link"
	"github.com/ledgerline/meridian/internal/store/stray"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/coord"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// Config says who and where a storage node is, and what its disk can do.
type Config struct {
	Machine  *machine.Machine
	Identity *trust.Identity
	// Ailments goes into each heartbeat, and must not wait. It may be nil.
	Ailments func() protocol.Ailments
	// Port is not yet being served. Run closes it.
	Port Port
	// Addr is the address at which other processes reach Port.
	Addr         string
	Dir          string
	Coordinators []string
	Labels       map[string]string
	// Layout, if not nil, is used only when the coordinator has never heard of the node that it
	// names.
	Layout *layout.Layout
	// CapacityBytes and CopyBytesPerS must be above zero. Both count declared bytes: a range's real
	// data plus the size that it only claims to have, which lets a test stand for a large cluster.
	CapacityBytes, CopyBytesPerS uint64
	// CapacityIsStated has the node report CapacityBytes even if it can tell the size of its disk.
	CapacityIsStated bool
	// Counts is where the node keeps its totals.
	Counts *Counts
	// Watch, if not nil, makes the handler for the node's other HTTP paths, such as its metrics. It
	// is given a function that returns the figures of the node's next heartbeat.
	Watch func(stats func(context.Context) (pdext.Heartbeat, error)) http.Handler
	// BelongsTo, if set, is told which cluster the disk belongs to.
	BelongsTo func(cluster uint64)
	// FoundMembers, if set, lets the node ask others for the members' addresses, and is told of
	// those. See package stray.
	FoundMembers func(addrs ...string)
}

// Port is the part of a *port.Port that a storage node uses. The simulator has one in memory.
type Port interface {
	Addr() net.Addr
	GRPC() net.Listener
	HTTP() net.Listener
	Magic(prefix string) net.Listener
	Serve()
	Close() error
}

func (c Config) dialer(expect trust.Role) port.Dialer {
	return port.Dialer{Machine: c.Machine, Identity: c.Identity, Expect: []trust.Role{expect}}
}

// server is the program. It runs one node at a time, and outlives it: if the disk turns out to be
// old, or another process supersedes this one, the server starts a new node.
type server struct {
	Config
	coordinator *calls.Client
	ranges      *ranges
	kv          kvapi.Service
	recovery    recoveryReader
	keeper      *rollkeeper.Keeper
	// listener is what the process answers when the coordinator or a peer asks who runs at its
	// address.
	listener atomic.Pointer[pdext.ProbeReply]
	// supersededBy is the last incarnation that this process has had to give way to.
	supersededBy incarnation.Incarnation
	// startMarker and marker are nil until the present incarnation has created them. See
	// startmarker.go for the first. The second is the node's rollback marker.
	startMarker, marker *machine.StoreMarker
	// openToClients is called when there is a node to serve them.
	openToClients func()
	// spy, if set, is given each node. It is for the simulator, where one goroutine runs at a time.
	spy func(*node)
	// exitOnFault ends the process when the disk fails. The simulator has its own.
	exitOnFault engine.Exit
}

// Directories are the entries of Config.Dir that a node makes.
var Directories = []string{currentDir, setAsideDir}

// ErrRemoved is in the chain of Run's error if the node can never serve again.
var ErrRemoved = coord.ErrRemoved

// Run runs a storage node until ctx ends. It waits for the coordinator if that is not yet up.
func Run(ctx context.Context, config Config) error { return newServer(config).run(ctx) }

func newServer(config Config) *server {
	s := &server{Config: config, coordinator: calls.NewClient(config.dialer(trust.Member),
		config.Coordinators), ranges: new(ranges), exitOnFault: engine.ExitProcess}
	s.keeper = rollkeeper.New(config.Identity, config.Machine)
	return s
}

func (s *server) run(ctx context.Context) error {
	clients := port.NewGRPCServer(s.Identity)
	s.kv = kvapi.Register(clients, s.ranges, s.coordinator.Issued)
	s.kv.SetAdmission(kvapi.Undecided)
	registerRouteChecks(clients, s.ranges)
	clientListener := s.Port.GRPC()
	linkListener := s.Port.Magic(link.Magic)

	probeListener := s.Port.Magic(pdext.ProbeMagic)
	s.listener.Store(new(pdext.ProbeReply))

	var serving sync.WaitGroup
	mux := http.NewServeMux()
	webListener := s.Port.HTTP()
	mux.HandleFunc("GET /readyz", s.serveReady)
	mux.HandleFunc("GET "+pdext.RecoveryInfoPath, s.serveMemory)
	s.keeper.Handle(mux)
	mux.Handle("PUT "+pdext.SurveyPath, forMembers(s, (*process).survey))
	mux.Handle("PUT "+pdext.LocksPath, forMembers(s, (*process).searchLocks))
	mux.Handle("PUT "+pdext.RebuildPath, forMembers(s, (*process).rebuild))
	if s.FoundMembers != nil {
		searching, stop := context.WithCancel(ctx)
		defer stop()
		mux.Handle("GET "+stray.Path, stray.Handler(s.coordinator.Client))
		go stray.Search(searching, s.coordinator.Client, s.dialer(trust.Store), s.FoundMembers)
	}
	if s.Watch != nil {
		mux.Handle("/", s.Watch(s.ranges.stats))
	}
	serving.Go(func() { _ = port.NewHTTPServer(mux).Serve(webListener) })
	serving.Go(s.Port.Serve)
	serving.Go(func() { port.Accept(linkListener, s.acceptLink) })
	serving.Go(func() { port.Accept(probeListener, s.answerProbe) })
	s.openToClients = sync.OnceFunc(func() {
		serving.Go(func() { _ = clients.Serve(clientListener) })
	})

	err := s.runNodes(ctx)
	if ctx.Err() != nil {
		err = nil
	}
	_ = s.Port.Close()
	clients.Stop()
	s.coordinator.Close()
	serving.Wait()
	return err
}

// runNodes runs one incarnation after another, until one ends for a reason that a new one would
// not mend.
func (s *server) runNodes(ctx context.Context) error {
	for {
		err := s.runNode(ctx)
		if later, ok := errors.AsType[superseded](err); ok {
			slog.Warn(
				"stopped serving, because another process runs as this node: this one takes over "+
					"again only if the other goes away",
				"why", later)
			s.supersededBy = later.by
			continue
		}
		if !errors.Is(err, errOldDisk) {
			return err
		}
		if err := s.setAside(err); err != nil {
			return err
		}
		s.supersededBy = incarnation.Incarnation{}
	}
}

func (s *server) answerProbe(conn net.Conn) { pdext.AnswerProbe(conn, *s.listener.Load()) }

func (s *server) acceptLink(conn net.Conn) {
	if s.ranges.with(func(p *process) error { return p.mesh.Accept(conn) }) != nil {
		_ = conn.Close() // The other node dials again soon.
	}
}

// runNode runs the node that is on the disk, or makes one.
func (s *server) runNode(ctx context.Context) (err error) {
	run := rand.Uint64() | 1
	s.listener.Store(&pdext.ProbeReply{Run: run})
	dir := s.Machine.FS.PathJoin(s.Dir, currentDir)
	d, err := engine.OpenIf(s.Machine.FS, dir, s.checkFormat, s.exitOnFault)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	s.recovery.use(d.DB)
	defer s.recovery.use(nil)
	s.keeper.Use(keeperdisk.Disk{DB: d.DB, Whose: whoseDatabase})
	defer s.keeper.Use(nil)
	s.startMarker = nil
	s.marker = nil
	defer s.closeMarkers()
	st, err := s.join(ctx, d)
	if errors.Is(err, coord.ErrRemoved) {
		return errors.Join(err, noteRemoved(d, true))
	} else if err != nil {
		return err
	}
	if err := noteRemoved(d, false); err != nil {
		return err
	}
	s.listener.Store(&pdext.ProbeReply{Run: run, Node: st.who.Node, Cluster: st.who.Cluster})
	s.coordinator.Joined.Store(st.who.Cluster)
	n := newNode(s.Config, s.coordinator, st.who, d)
	n.kv = s.kv
	if s.spy != nil {
		s.spy(n)
	}
	err = n.incarnate(st)
	s.marker = n.marker
	if err != nil {
		return err
	}
	if err := s.blankStartMarker(); err != nil {
		return err
	}

	shutdown := ctx
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	tasks, ctx := errgroup.WithContext(ctx)
	n.backgroundCtx = ctx
	n.lanes = lanes.New(lanes.Loop[*node]{
		Inbox: n.inbox, AfterCommit: (*node).afterCommit, Running: ctx, Stopped: n.stopped,
	})
	n.connect(st.isNew, stop)
	n.takeSeating(st.seating)
	if err := n.load(st.isNew); err != nil {
		return err
	}
	slog.Info("storage node is up", "node", n.id, "addr", s.Addr, "replicas", len(n.replicas))
	if st.seating.Seated && !st.seating.IsChanging() {
		slog.Info("the node starts with its notaries", "node", n.id, "notaries", st.seating.Seats)
	}
	if n.Retired {
		slog.Warn("a restore has forgotten that this node was removed: it takes no replica, and "+
			"only verifies other nodes' disks until it has been drained again", "node", n.id)
	}
	s.ranges.serve(n.process)
	s.openToClients()
	tasks.Go(func() error { return n.loop(ctx) })
	tasks.Go(func() error { return n.keepInTouch(ctx, s.ranges) })
	tasks.Go(func() error { return d.WatchFiles(ctx) })
	_ = tasks.Wait() // The first failure is the context's cause.
	s.ranges.serve(nil)
	n.mesh.Wait()
	n.background.Wait()
	isRemoved := errors.Is(context.Cause(ctx), coord.ErrRemoved)
	if shutdown.Err() != nil && context.Cause(ctx) == context.Cause(shutdown) {
		isRemoved = n.release()
	}
	if isRemoved {
		err := noteRemoved(d, true)
		n.retire()
		return errors.Join(context.Cause(ctx), err)
	}
	return context.Cause(ctx)
}
