// Package coordinator is one member of the group: the disk, sockets and goroutines around a leadership.Node,
// and the Term through which the rest of the leader acts. It decides nothing itself.
package coordinator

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

	"github.com/ledgerline/meridian/internal/door"
	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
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
	Listen    net.Addr
	Peers     leadership.Members
	LeaseOnly bool
}

const (
	// hold outlasts a failover, and then lets a client that is pinned to a cut-off member go.
	hold = 700 * time.Millisecond
	// retryWrite is the pause after a failed write. Meanwhile the node sees a disk that hangs.
	retryWrite  = 100 * time.Millisecond
	choresEvery = 500 * time.Millisecond
)

// Member is safe for concurrent use.
type Member struct {
	config  Config
	door    *door.Door
	disk    *disk
	company *machine.Mark

	// events run on the member's loop, which alone touches node, outboxes, tickets and ticket.
	events   chan func(leadership.Time)
	node     *leadership.Node
	outboxes map[string]*outbox
	tickets  map[uint64]chan<- error
	ticket   uint64
	writes   chan *leadership.Write

	stance    atomic.Pointer[leadership.Stance]
	published atomic.Pointer[published]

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
	// fromTheStart is set for good once this process has been current while the log had no record.
	fromTheStart bool
	// next is closed when the leader, the term, the standing or the list of members changes.
	next chan struct{}
}

// Start opens the data directory and joins the group. Peers' connections come through ServePeers, and gateways'
// through the Door.
func Start(config Config) (_ *Member, err error) {
	m := &Member{
		config: config, events: make(chan func(leadership.Time), 1024), writes: make(chan *leadership.Write, 1),
		outboxes: map[string]*outbox{}, tickets: map[uint64]chan<- error{}, stopped: make(chan struct{}),
	}
	if m.disk, err = openDisk(config.Machine, config.Dir, config.Name); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			m.disk.close()
		}
		if err != nil && m.company != nil {
			_ = m.company.Close()
		}
	}()
	standing, err := m.disk.standing()
	if err != nil {
		return nil, err
	}
	if m.company, err = openCompany(config); err != nil {
		return nil, err
	}
	nodeConfig := leadership.Config{Name: config.Name, Peers: config.Peers, LeaseOnly: config.LeaseOnly, Seed: rand.Uint64()}
	nodeConfig.SharedCluster, _ = m.company.Read()
	nodeConfig.Networked = !config.Listen.(*net.TCPAddr).IP.IsLoopback()
	if m.node, err = leadership.New(m.time(), nodeConfig, m.disk.log, standing); err != nil {
		return nil, err
	}
	m.stance.Store(new(leadership.Stance))
	m.published.Store(&published{state: m.node.State(), status: m.node.Status(), next: make(chan struct{})})
	m.door, err = door.Open(door.Config{
		Machine: config.Machine, Identity: config.Identity, Listen: config.Listen, Addr: m.Status().Addr, Member: m, Hold: hold,
	})
	if err != nil {
		return nil, err
	}
	slog.Info("member started", "name", config.Name, "addr", m.Status().Addr, "standing", standing)
	ctx, stop := context.WithCancel(context.Background())
	m.stop = stop
	go m.run(ctx)
	go m.store(ctx)
	return m, nil
}

func (m *Member) time() leadership.Time {
	return leadership.Time{Now: m.config.Machine.Now(), WallMillis: m.config.Machine.Wall().UnixMilli()}
}

// do runs an event on the loop, unless that has stopped.
func (m *Member) do(event func(leadership.Time)) {
	select {
	case m.events <- event:
	case <-m.stopped:
	}
}

func (m *Member) run(ctx context.Context) {
	defer close(m.stopped)
	defer m.company.Close()
	defer m.publish(new(leadership.Stance), nil)
	timer, chores := time.NewTimer(0), time.NewTicker(choresEvery)
	defer chores.Stop()
	var waiting string
	for m.err == nil {
		select {
		case <-ctx.Done():
			return
		case event := <-m.events:
			event(m.time())
		case <-timer.C:
			// What has already arrived comes first, or a late tick would take it for silence.
			for range len(m.events) {
				(<-m.events)(m.time())
			}
			m.node.Tick(m.time())
		case <-chores.C:
			m.closeIdleOutboxes()
			if why := m.Status().Waiting; why != waiting && why != "" {
				slog.Warn("this member takes no part yet", "why", why)
			}
			waiting = m.Status().Waiting
		}
		ready := m.node.Ready()
		m.publish(ready.Stance, ready.Applied)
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

// store is the only goroutine that waits for the disk. It keeps the directory locked until its last write has returned.
func (m *Member) store(ctx context.Context) {
	defer m.disk.close()
	for {
		select {
		case <-ctx.Done():
			return
		case w := <-m.writes:
			var err error
			if m.disk.log, err = m.disk.log.After(*w); err != nil {
				panic(err) // The node has broken its own log.
			}
			for failures := 0; ; failures++ {
				if err = m.disk.sync(w); err == nil || ctx.Err() != nil {
					break
				}
				if failures%100 == 0 {
					slog.Error("the disk fails, so this member gives way until it works again", "why", err)
				}
				time.Sleep(retryWrite)
			}
			if err == nil {
				m.do(m.node.Stored)
			}
		}
	}
}

func (m *Member) publish(stance *leadership.Stance, applied []uint64) {
	m.stance.Store(stance)
	old := m.published.Load()
	v := &published{state: m.node.State(), status: m.node.Status(), term: old.term, next: old.next}
	v.fromTheStart = old.fromTheStart || v.status.Standing == leadership.Current && len(v.state.Records) == 0
	if v.term != nil && (!stance.Leads() || stance.Fence() != v.term.fence) {
		v.term = nil
	}
	ended := old.term != nil && v.term == nil
	if v.term == nil && stance.Leads() {
		v.term = newTerm(m, stance.Fence(), v.state.IDs)
	}
	changed := v.term != old.term || v.status.Leader != old.status.Leader || v.status.Standing != old.status.Standing ||
		!slices.Equal(v.state.Members, old.state.Members)
	if changed {
		v.next = make(chan struct{})
		m.markCompany(v.status)
	}
	m.published.Store(v)
	for _, ticket := range applied {
		m.settleTicket(ticket, nil)
	}
	if ended {
		close(old.term.done)
		for ticket := range m.tickets {
			m.settleTicket(ticket, ErrNotLeader)
		}
	}
	if changed {
		close(old.next)
	}
	logChange(old.status, v.status)
}

func logChange(was, is Status) {
	switch {
	case is.Generation > was.Generation && was.Generation != 0:
		slog.Warn("the group has been recovered or restored, so this member gives up its own log", "generation", is.Generation)
	case is.Standing != was.Standing && is.Standing == leadership.Current:
		slog.Info("caught up with the group", "cluster", is.Cluster, "term", is.Term)
	case is.Leader != was.Leader && is.Leader == "":
		slog.Warn("no leader", "was", was.Leader, "term", is.Term)
	case is.Leader != was.Leader:
		slog.Info("new leader", "leader", is.Leader, "term", is.Term)
	}
	switch {
	case is.Stopping && !was.Stopping:
		slog.Info("this member will not lead: it is stopping")
	case is.Sick && !was.Sick:
		slog.Warn("this member will not lead: its disk is slow, hung or full")
	case was.Sick && !is.Sick:
		slog.Info("this member may lead again: its disk keeps up")
	}
}

// Retire hands leadership over, if this member has it and another can take it.
func (m *Member) Retire(ctx context.Context) {
	m.do(m.node.Retire)
	_ = m.await(ctx, func(v *published) bool {
		s := v.status
		up := 0
		for _, peer := range s.Members {
			if peer.Up && !peer.Learner && peer.Standing == leadership.Current {
				up++
			}
		}
		return up < 2 || s.Leader != "" && s.Leader != s.Name
	})
}

// Close stops the member at once.
func (m *Member) Close() {
	m.closing.Do(func() {
		m.stop()
		<-m.stopped
		m.door.Close()
	})
}

// Stopped is closed when the member has stopped. If it did so by itself, Err says why.
func (m *Member) Stopped() <-chan struct{} { return m.stopped }

// Err may be called once the member has stopped.
func (m *Member) Err() error { return m.err }

// Door is the member's own.
func (m *Member) Door() *door.Door { return m.door }

// Stance is for the door.
func (m *Member) Stance() *leadership.Stance { return m.stance.Load() }

// Status must not be changed by the caller.
func (m *Member) Status() Status { return m.published.Load().status }

// ClusterID is zero until the group has formed.
func (m *Member) ClusterID() uint64 { return m.published.Load().state.Cluster }

// FromTheStart says that this process has been a member since before anything was recorded, so that it has forgotten nothing.
func (m *Member) FromTheStart() bool { return m.published.Load().fromTheStart }

// State is the log as applied here, which on a follower may lag. It must not be changed by the caller.
func (m *Member) State() leadership.State { return m.published.Load().state }

// Addrs are those of all members.
func (m *Member) Addrs() []string { return m.Status().Peers().Addrs() }

// AwaitOtherAddrs waits until the members' addresses differ from these.
func (m *Member) AwaitOtherAddrs(ctx context.Context, addrs []string) error {
	return m.await(ctx, func(*published) bool { return !slices.Equal(m.Addrs(), addrs) })
}

// Records are those whose keys have a prefix, as applied here.
func (m *Member) Records(prefix string) map[string][]byte {
	records := map[string][]byte{}
	for key, value := range m.State().Records {
		if strings.HasPrefix(key, prefix) {
			records[key] = slices.Clone(value)
		}
	}
	return records
}

// AwaitLeader returns the status once it names a leader, or as it is when the context ends.
func (m *Member) AwaitLeader(ctx context.Context) Status {
	status := m.Status()
	_ = m.await(ctx, func(v *published) bool { status = v.status; return status.Leader != "" })
	return status
}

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
