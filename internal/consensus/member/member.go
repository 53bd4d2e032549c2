// Package member runs one member of the coordinator group on a real machine. It is the shell around
// a leadership.Node, which makes every decision.
//
// One goroutine, the loop, owns the Node. It feeds it events, and after each carries out the Node's
// Ready. The loop never waits for a disk or a peer: a second goroutine writes the log (disk.go),
// and each peer has a goroutine that sends to it (outbox.go). After each event the loop publishes
// an immutable view of the Node, which other goroutines read without a lock. Frontends answer polls
// from that view, so a timestamp never passes through the loop.
//
// The rest of the leader, such as placement, acts through a [Term], which stops working when the
// leadership that it stands for ends.
package member

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/linkmap"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/tso/frontend"
	"github.com/ledgerline/meridian/internal/version"
)

// ErrNotLeader is the answer of a member that does not lead, or cannot show that it does.
var ErrNotLeader = leadership.ErrNotLeader

// Status is one member's view of its group.
type Status = leadership.Status

// Config is a member's command line.
type Config struct {
	Machine   *machine.Machine
	Identity  *trust.Identity
	Name, Dir string
	// Listen is the address of the member's open port.
	Listen net.Addr
	Peers  leadership.Members
	Zone   zone.Name
	// Queues are those in which callers wait for this process.
	Queues []Queue
	// XDPDevice is for the member's frontend.
	XDPDevice string
}

// Queue tells when it was last long. The member's loop asks, so it must take no lock.
type Queue interface{ BacklogAt() time.Time }

const (
	// holdTimeout is how long the frontend holds a request while it finds no leader. It outlasts a
	// failover. After that the request is refused, so that a client which is connected to a cut-off
	// member tries another.
	holdTimeout = 700 * time.Millisecond
	// retryWrite is the pause after a failed write. To the node, a disk that keeps failing looks
	// like one that hangs.
	retryWrite        = 100 * time.Millisecond
	housekeepingEvery = 500 * time.Millisecond
)

// Member is a running member. It is safe for concurrent use.
type Member struct {
	config   Config
	frontend *frontend.Frontend
	disk     *disk
	orphans  orphans

	// parcels has those that are not in use. See Deliver.
	parcels chan *parcel
	// events are run by the member's loop. Only the loop touches the fields from node to seen.
	events   chan func(leadership.Time)
	node     *leadership.Node
	outboxes map[string]*outbox
	// pendingCommands has, by command ID, where to report the outcome of each proposal.
	pendingCommands map[uint64]chan<- error
	lastCommandID   uint64
	writes          chan *leadership.Write
	// seen has the serial numbers of recent messages, so that the second copy of a message can be
	// dropped.
	seen   map[series]*fastlane.ReplayWindow
	pieces pieceJoiner
	// overdue wakes the loop when the frontend's polls are unanswered.
	overdue chan struct{}

	servingState atomic.Pointer[quorum.ServingState]
	published    atomic.Pointer[published]
	links        links
	secrets      atomic.Pointer[[]*trust.Secret]

	stop    context.CancelFunc
	stopped chan struct{}
	err     error
	closing sync.Once
}

// published is what the loop last showed to other goroutines.
type published struct {
	state  leadership.State
	status Status
	term   *Term
	// These are from Node.OracleTime.
	clockMillis, ceilingMillis int64
	// next is closed when the leader, the term, the disk state or the list of members changes, and
	// at each step of stopping.
	next chan struct{}
}

// Start opens the data directory and joins the group. Peers' connections come through ServePeers,
// and gateways' through the Frontend.
func Start(config Config) (_ *Member, err error) {
	m := &Member{
		config:          config,
		parcels:         make(chan *parcel, keptParcels),
		events:          make(chan func(leadership.Time), 1024),
		writes:          make(chan *leadership.Write, 1),
		outboxes:        map[string]*outbox{},
		pendingCommands: map[uint64]chan<- error{},
		stopped:         make(chan struct{}),
	}
	m.seen = map[series]*fastlane.ReplayWindow{}
	m.orphans.listeningSince = config.Machine.Now()
	m.overdue = make(chan struct{}, 1)
	m.disk, err = openDisk(config.Machine, config.Dir, config.Name)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			m.disk.close()
		}
	}()
	diskState, err := m.disk.state()
	if err != nil {
		return nil, err
	}
	nodeConfig := leadership.Config{
		Name:            config.Name,
		Peers:           config.Peers,
		Zone:            config.Zone,
		Seed:            rand.Uint64(),
		Release:         version.Release,
		MaxFormatLevel:  version.MaxFormatLevel,
		OldestPeerLevel: version.OldestPeerLevel,
	}
	m.node, err = leadership.New(m.time(), nodeConfig, m.disk.log, diskState)
	if err != nil {
		return nil, err
	}
	m.servingState.Store(new(quorum.ServingState))
	m.published.Store(&published{
		state:  m.node.State(),
		status: m.node.Status(),
		next:   make(chan struct{}),
	})
	var peers []string
	for _, peer := range config.Peers {
		peers = append(peers, peer.Addr)
	}
	m.frontend, err = frontend.Open(frontend.Config{
		Machine:   config.Machine,
		Identity:  config.Identity,
		Listen:    config.Listen,
		Addr:      m.Status().Addr,
		Zone:      config.Zone,
		XDPDevice: config.XDPDevice,
		Member:    m,
		Peers:     peers,
		Hold:      holdTimeout,
		Issuer:    m.issuer,
	})
	if err != nil {
		return nil, err
	}
	slog.Info("member started", "name", config.Name, "addr", m.Status().Addr,
		"disk", diskState.String())
	ctx, stop := context.WithCancel(context.Background())
	m.stop = stop
	go m.run(ctx)
	go m.store(ctx)
	if config.Identity != nil {
		m.secrets.Store(&[]*trust.Secret{config.Identity.Secret()})
		go m.followCertificate(ctx)
		go m.watchForOldSecret(ctx)
	}
	return m, nil
}

func (m *Member) time() leadership.Time {
	return leadership.Time{
		Now:        m.config.Machine.Now(),
		WallMillis: m.config.Machine.Wall().UnixMilli(),
	}
}

// do runs an event on the loop, unless that has stopped.
func (m *Member) do(event func(leadership.Time)) {
	select {
	case m.events <- event:
	case <-m.stopped:
	}
}

// run is the member's loop.
func (m *Member) run(ctx context.Context) {
	defer close(m.stopped)
	defer m.publish(new(quorum.ServingState), nil)
	timer := time.NewTimer(0)
	housekeeping := time.NewTicker(housekeepingEvery)
	defer housekeeping.Stop()
	var waiting, delaying string
	for m.err == nil {
		select {
		case <-ctx.Done():
			return
		case event := <-m.events:
			event(m.time())
		case <-m.overdue:
			m.node.ObservePolls(m.time(), m.frontend.Polls())
		case <-timer.C:
			// Messages that have already arrived come first, or a late tick would take their
			// senders for silent.
			for range len(m.events) {
				(<-m.events)(m.time())
			}
			m.node.ObservePolls(m.time(), m.frontend.Polls())
			m.node.ObserveBacklog(m.hasBacklog())
			m.node.Tick(m.time())
		case <-housekeeping.C:
			m.closeIdleOutboxes()
			if why := m.Status().Waiting; why != waiting && why != "" {
				slog.Warn("this member takes no part yet", "why", why)
			}
			waiting = m.Status().Waiting
			delaying = logDelayedVote(delaying, m.Status())
		}
		ready := m.node.Ready()
		m.publish(ready.ServingState, ready.Applied)
		for _, refusal := range ready.Refused {
			m.finishCommand(refusal.CommandID, refusal.Err)
		}
		if ready.SteppedMillis != 0 {
			slog.Warn("this member was suspended or put back with its memory, so it takes the "+
				"others' time. If it was put back, check the rules and settings changed since",
				"behind", time.Duration(ready.SteppedMillis)*time.Millisecond)
		}
		if ready.Write != nil {
			m.writes <- ready.Write
		}
		for _, message := range ready.Messages {
			m.send(ctx, message)
		}
		m.err = ready.Err
		timer.Reset(m.node.Wake() - m.config.Machine.Now())
	}
}

// store is the only goroutine that waits for the disk. It repeats a failed write until it succeeds,
// and keeps the directory locked until its last write has returned.
func (m *Member) store(ctx context.Context) {
	defer m.disk.close()
	for {
		select {
		case <-ctx.Done():
			return
		case w := <-m.writes:
			var err error
			m.disk.log, err = m.disk.log.After(*w)
			if err != nil {
				panic(err) // The node has broken its own log.
			}
			for failures := 0; ; failures++ {
				err = m.disk.sync(w)
				if err == nil || ctx.Err() != nil {
					break
				}
				if failures%100 == 0 {
					slog.Error(
						"cannot write to the disk, so this member will not lead until it can",
						"why", err)
				}
				time.Sleep(retryWrite)
			}
			if err == nil {
				m.do(m.node.Stored)
			}
		}
	}
}

// publish shows the node's state to other goroutines. It begins or ends the Term if leadership has
// changed, and wakes those that wait for a command or for a change.
func (m *Member) publish(serving *quorum.ServingState, applied []uint64) {
	before := m.servingState.Swap(serving)
	if serving.LeaseMoves > before.LeaseMoves {
		m.frontend.LeaseMoved()
		logTakeover(before, serving)
	}
	old := m.published.Load()
	v := &published{state: m.node.State(), status: m.node.Status(), term: old.term, next: old.next}
	v.status.Waiting = whyWaiting(v.status)
	v.clockMillis, v.ceilingMillis = m.node.OracleTime()
	if v.term != nil && (!serving.Leads() || serving.Fence() != v.term.fence) {
		v.term = nil
	}
	ended := old.term != nil && v.term == nil
	if v.term == nil && serving.Leads() {
		v.term = newTerm(m, serving.Fence(), max(v.state.LastID(), serving.IDFloor))
	}
	changed := v.term != old.term || v.status.Leader != old.status.Leader ||
		v.status.DiskState != old.status.DiskState ||
		v.status.Stopping != old.status.Stopping ||
		v.status.StaysToHelp != old.status.StaysToHelp ||
		!slices.Equal(v.state.Members, old.state.Members)
	if changed {
		v.next = make(chan struct{})
	}
	m.published.Store(v)
	for _, commandID := range applied {
		m.finishCommand(commandID, nil)
	}
	if ended {
		close(old.term.done)
		for commandID := range m.pendingCommands {
			m.finishCommand(commandID, ErrNotLeader)
		}
	}
	if changed {
		close(old.next)
		// The link map records when the leader changed, so it is shown the new state at once.
		go m.withLinks(func(*linkmap.Map, leadership.Time) {})
	}
	logChange(old.status, v.status)
	logVotes(old.state.Members, v.state.Members)
}

// logDelayedVote returns the names of the members that a fifth vote waits for, and reports them if
// they differ from the last ones.
func logDelayedVote(last string, s Status) string {
	var names []string
	for _, m := range s.Members {
		if m.DelaysVote {
			names = append(names, m.Name)
		}
	}
	delaying := strings.Join(names, ",")
	if delaying != last && delaying != "" {
		slog.Warn("the fifth member gets no vote until these have caught up: start them, "+
			"or remove any that is lost with `meridian member remove`", "members", delaying)
	}
	return delaying
}

func logTakeover(before, after *quorum.ServingState) {
	_, granted := before.Grants()
	_, grants := after.Grants()
	if grants && !granted && !after.Leads() {
		slog.Warn("this member has taken over the timestamps, since their server did not answer")
	}
}

// logVotes reports each member that has lost or gained its vote.
func logVotes(before, after leadership.Members) {
	if slices.Equal(before, after) {
		return
	}
	voters := len(after.Voters())
	for _, is := range after {
		was, listed := before.Find(is.ID())
		switch {
		case !listed || was.Learner == is.Learner || is.Returning || was.Returning:
			// A member whose voter ID is replaced lacks its vote for only one round trip.
		case is.Demoted:
			slog.Warn("a silent member has lost its vote, or one that cannot write. "+
				"It gets it back once it has caught up", "member", is.Name, "voters", voters)
		case is.Learner:
			slog.Warn("a member has no vote until it has caught up",
				"member", is.Name, "voters", voters)
		case was.Demoted:
			slog.Info("a member has its vote back", "member", is.Name, "voters", voters)
		default:
			slog.Info("a member has been given its vote", "member", is.Name, "voters", voters)
		}
	}
}

func logChange(was, is Status) {
	switch {
	case is.Generation > was.Generation && was.Generation != 0:
		slog.Warn("the group has been recovered or restored, so this member gives up its own log",
			"generation", is.Generation)
	case is.DiskState != was.DiskState && is.DiskState == leadership.Verified:
		slog.Info("caught up with the group", "cluster", is.Cluster, "term", is.Term)
	case is.Leader != was.Leader && is.Leader == "":
		slog.Warn("no leader", "was", was.Leader, "term", is.Term)
	case is.Leader != was.Leader:
		slog.Info("new leader", "leader", is.Leader, "term", is.Term)
	}
	switch {
	case is.Stopping && !was.Stopping:
		slog.Info("this member will not lead: it is stopping")
	case is.Uncallable && !was.Uncallable:
		slog.Warn("this member will not lead: the others hear it, but their calls to it fail")
	case is.Sick && !was.Sick:
		slog.Warn("this member will not lead: writes to its disk fail or are slow")
	case was.Sick && !is.Sick:
		slog.Info("this member may lead again: its disk keeps up, and it can be called")
	}
}

// Retire prepares the member to stop. It waits until another member leads, unless no other could,
// and until a silent third member has lost its vote, so that this one can reboot.
func (m *Member) Retire(ctx context.Context) {
	m.announce("", m.config.Name+" was being stopped")
	m.do(m.node.Retire)
	_ = m.await(ctx, func(v *published) bool {
		s := v.status
		up := 0
		for _, peer := range s.Members {
			if peer.Up && !peer.Learner && peer.DiskState == leadership.Verified {
				up++
			}
		}
		handedOver := s.Leader != "" && s.Leader != s.Name
		return s.Stopping && !s.StaysToHelp && (handedOver || up < 2)
	})
}

// Close stops the member at once.
func (m *Member) Close() {
	m.closing.Do(func() {
		m.stop()
		<-m.stopped
		m.frontend.Close()
	})
}

// Stopped is closed when the member has stopped. If it did so by itself, Err says why.
func (m *Member) Stopped() <-chan struct{} { return m.stopped }

// Err is why the member has stopped by itself. It may be called only once Stopped is closed.
func (m *Member) Err() error { return m.err }

// Frontend is the part of this member that gateways talk to.
func (m *Member) Frontend() *frontend.Frontend { return m.frontend }

// PollsOverdue is called by the frontend when the leader is late with an answer. It wakes the
// failure detector.
func (m *Member) PollsOverdue() {
	select {
	case m.overdue <- struct{}{}:
	default: // The loop has been told already.
	}
}

// ServingState is what the frontend answers polls from.
func (m *Member) ServingState() *quorum.ServingState { return m.servingState.Load() }

// Status is this member's view of the group. The caller must not change it.
func (m *Member) Status() Status { return m.published.Load().status }

// ClusterID is zero until the group has formed.
func (m *Member) ClusterID() uint64 { return m.published.Load().state.Cluster }

// Founding tells the cluster from others with its ID. It is zero until the group has formed.
func (m *Member) Founding() uint64 { return m.published.Load().status.Founding }

// State is the log as applied here, which on a follower may lag. It must not be changed by the
// caller.
func (m *Member) State() leadership.State { return m.published.Load().state }

// OracleTime is that of leadership.Node.
func (m *Member) OracleTime() (clockMillis, ceilingMillis int64) {
	v := m.published.Load()
	return v.clockMillis, v.ceilingMillis
}

// Addrs are those of all members.
func (m *Member) Addrs() []string { return m.Status().Peers().Addrs() }

// AwaitOtherAddrs waits until the members' addresses differ from these.
func (m *Member) AwaitOtherAddrs(ctx context.Context, addrs []string) error {
	return m.await(ctx, func(*published) bool { return !slices.Equal(m.Addrs(), addrs) })
}

// Records returns copies of the records whose keys have a prefix, as applied on this member.
func (m *Member) Records(prefix string) map[string][]byte {
	records := map[string][]byte{}
	for key, value := range m.State().Records {
		if strings.HasPrefix(key, prefix) {
			records[key] = slices.Clone(value)
		}
	}
	return records
}

// Record returns one record, or nil. Unlike Records, it does not look at the others.
func (m *Member) Record(key string) []byte { return slices.Clone(m.State().Records[key]) }

// AwaitLeader returns the status once it names a leader, or as it is when the context ends.
func (m *Member) AwaitLeader(ctx context.Context) Status {
	status := m.Status()
	_ = m.await(ctx, func(v *published) bool { status = v.status; return status.Leader != "" })
	return status
}

// await waits until the published state meets a condition. It looks again only when published.next
// is closed, so the condition must depend on nothing else.
func (m *Member) await(ctx context.Context, reached func(*published) bool) error {
	for {
		v := m.published.Load()
		if reached(v) {
			return nil
		}
		select {
		case <-v.next:
		case <-m.stopped:
			return ErrNotLeader
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
