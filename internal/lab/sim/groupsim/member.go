package groupsim

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

// Member is a machine, and the process on it. It stands in for package member.
type Member struct {
	host
	// WallOffset and DiskTime take effect at once.
	WallOffset time.Duration
	DiskTime   time.Duration
	// Writes counts what has reached the disk.
	Writes int
	// MaxFormatLevel stands for the release that is installed, and takes effect at the next Start.
	MaxFormatLevel int
	// Zone takes effect at the next Start.
	Zone zone.Name

	// alias, if set, is its name in the group, which is otherwise that of its machine.
	alias string
	peers leadership.Members
	// node is nil while the process is down.
	node    *leadership.Node
	serving *quorum.ServingState
	wakeAt  time.Duration
	// kept are the second replies that are due if the member wins the lease. leaseMoved, if set,
	// is told of each move.
	kept       []func()
	leaseMoved func()
	// lastHeader is what a peer knows the process by when its connection closes.
	lastHeader leadership.Header
	// checksum is that of the records in the state that checksumAt names.
	checksum   uint32
	checksumAt [4]uint64

	// disk is what is durable, and writing is the write in flight. marker is the rollback marker.
	disk      leadership.Log
	writing   *leadership.Write
	hung      bool
	marker    uint64
	hasMarker bool
	// hasSteadyDisk makes every write take DiskTime, which is otherwise their mean.
	hasSteadyDisk bool
	// damaged is set from when the disk loses state until the member has been admitted again.
	damaged bool
	// dismissed says that this process has run while it was no member, so a leader's refusal may be
	// on its way to it, and may rightly stop it.
	dismissed bool
	// mislisted says that this process may stop because its --peers is out of date.
	mislisted bool
	// barred keeps the machine from starting, until an operator lets it.
	barred bool
}

func (w *World) addMember() *Member {
	// The monotonic clocks drift by up to 1%, which is far more than real ones do.
	m := &Member{
		host: host{
			world: w,
			name:  string(rune('a' + len(w.Members))),
			rate:  0.99 + w.random.Float64()/50,
		},
		DiskTime:       time.Millisecond,
		MaxFormatLevel: w.firstLevel,
	}
	w.Members = append(w.Members, m)
	return m
}

func (m *Member) listed() leadership.Member {
	return leadership.Member{Name: cmp.Or(m.alias, m.name), Addr: m.name[:1] + ":1"}
}

func (m *Member) time() leadership.Time {
	return leadership.Time{
		Now:        m.monotonic(),
		WallMillis: beginMillis + (m.world.now + m.WallOffset).Milliseconds(),
	}
}

// Status is the zero value while the member is down.
func (m *Member) Status() leadership.Status {
	if m.node == nil {
		return leadership.Status{}
	}
	return m.node.Status()
}

// termReply is the member's reply to a check of Raft's term, at a time when nothing has lapsed.
func (m *Member) termReply() quorum.PollReply {
	return m.serving.ReplyToPoll(0, quorum.TermCheck)
}

// Start starts the process, unless it runs.
func (m *Member) Start() {
	if m.node != nil || m.barred {
		return
	}
	diskState := m.disk.DiskState(m.marker, m.hasMarker)
	if diskState == leadership.Verified {
		m.marker = m.disk.Stamp
	}
	m.world.tracef("start %s, %s", m.name, diskState)
	config := leadership.Config{
		Name:  m.listed().Name,
		Peers: m.peers,
		Seed:  m.world.random.Uint64(),
	}
	config.MaxFormatLevel = m.MaxFormatLevel
	config.Zone = m.Zone
	m.world.newestFormatLevel = max(m.world.newestFormatLevel, m.MaxFormatLevel)
	node, err := leadership.New(m.time(), config, m.SaveDisk(), diskState)
	if err != nil {
		if !m.isTooOld(err) {
			m.world.violatef("%s cannot start: %v", m.name, err)
		}
		return
	}
	m.node = node
	m.serving = new(quorum.ServingState)
	m.wakeAt = 0
	m.life++
	m.openFrontend(m)
	m.act()
}

// act does what the node's Ready asks for.
func (m *Member) act() {
	w := m.world
	ready := m.node.Ready()
	hasMoved := ready.ServingState.LeaseMoves != m.serving.LeaseMoves
	m.serving = ready.ServingState
	w.observe(m, ready.Applied)
	if hasMoved {
		m.followLease()
	}
	if w.watch != nil {
		w.watch(m, ready)
	}
	if ready.Write != nil {
		m.writing = ready.Write
		m.after(m.writeTime(), m.finishWrite)
	}
	for _, message := range ready.Messages {
		m.lastHeader = message.Header
		to := w.Members[message.ToAddr[0]-'a']
		w.carry(&m.host, &to.host, message, func(message leadership.Message) {
			if w.loses != nil && w.loses(m, to, message) {
				return
			}
			if w.rewrites != nil {
				w.rewrites(m, to, &message)
			}
			to.node.Step(to.time(), message)
			to.act()
		})
	}
	if ready.Err != nil {
		w.observeExit(m, ready.Err)
		m.Kill()
	} else if wake := m.node.Wake(); m.wakeAt == 0 || wake < m.wakeAt {
		m.wakeAt = wake
		m.after(wake-m.monotonic()+100*time.Microsecond, func() {
			if m.wakeAt == wake {
				m.wakeAt = 0
				m.node.ObservePolls(m.time(), m.frontend.watch.Polls())
				m.node.Tick(m.time())
				m.act()
			}
		})
	}
}

// answerPoll replies at once, and again if the member then wins the lease, like a real frontend.
func (m *Member) answerPoll(count uint32, send func(quorum.PollReply)) {
	reply := func() { send(m.serving.ReplyToPoll(m.monotonic(), count)) }
	if m.serving.ExpectsLease {
		m.kept = append(m.kept, reply)
	}
	reply()
}

func (m *Member) followLease() {
	kept := m.kept
	m.kept = nil
	if _, grants := m.serving.Grants(); grants {
		for _, reply := range kept {
			reply()
		}
	}
	if m.leaseMoved != nil {
		m.after(0, m.leaseMoved)
	}
}

func (m *Member) writeTime() time.Duration {
	if m.hasSteadyDisk {
		return m.DiskTime
	}
	return m.DiskTime/2 + m.world.upTo(m.DiskTime)
}

func (m *Member) finishWrite() {
	if m.hung {
		m.after(20*time.Millisecond, m.finishWrite)
		return
	}
	m.syncWrite(true)
	m.node.Stored(m.time())
	m.act()
}

func (m *Member) syncWrite(moveMarker bool) {
	var err error
	m.disk, err = m.disk.Resumed(m.marker, m.hasMarker).After(*m.writing)
	if err != nil {
		m.world.violatef("%s broke its log: %v", m.name, err)
	}
	if moveMarker && (!m.disk.Stale || m.disk.Promised != 0) {
		m.marker = m.disk.Stamp
		m.hasMarker = true
	}
	m.writing = nil
	m.Writes++
}

// Kill ends the process. A write in flight is lost, or reaches the disk, with or without moving the
// rollback marker.
func (m *Member) Kill() {
	if m.node == nil {
		return
	}
	w := m.world
	w.tracef("kill %s", m.name)
	if m.writing != nil && !m.hung && w.random.IntN(2) == 0 {
		m.syncWrite(w.random.IntN(2) == 0)
	}
	m.node = nil
	m.frontend = nil
	m.kept = nil
	m.writing = nil
	m.frozen = false
	m.deferred = nil
	m.dismissed = false
	m.mislisted = false
	m.life++
}

// Crash is Kill, with the peers told at once by their closed connections.
func (m *Member) Crash() {
	m.Kill()
	last := m.lastHeader
	for _, other := range m.world.Members {
		m.world.send(&m.host, &other.host, func() {
			other.node.LinkDown(other.time(), last)
			other.act()
		})
	}
}

// Reboot is Kill, and erases the rollback marker.
func (m *Member) Reboot() {
	m.Kill()
	m.world.tracef("reboot %s", m.name)
	m.marker = 0
	m.hasMarker = false
}

// SaveDisk copies what is durable.
func (m *Member) SaveDisk() leadership.Log {
	saved := m.disk
	saved.Entries = slices.Clone(saved.Entries)
	return saved
}

// PutBackDisk is Kill, and replaces the disk. The zero Log is an empty one.
func (m *Member) PutBackDisk(saved leadership.Log) {
	m.Kill()
	m.world.tracef("give %s a disk of term %d", m.name, saved.Term)
	m.disk = saved
	m.damaged = true
	m.disk = m.SaveDisk()
}

// HangDisk stops writes from finishing, or lets them go on.
func (m *Member) HangDisk(hung bool) {
	m.world.tracef("disk of %s hangs: %v", m.name, hung)
	m.hung = hung
}

// Freeze stops the process for a while, and with stopClocks its monotonic clock too.
func (m *Member) Freeze(d time.Duration, stopClocks bool) {
	if m.node == nil || m.frozen {
		return
	}
	w := m.world
	life := m.life
	w.tracef("freeze %s for %v, clocks too: %v", m.name, d, stopClocks)
	m.frozen = true
	w.after(d, func() {
		if m.life != life {
			return
		}
		if stopClocks {
			m.missed += d
		}
		deferred := m.deferred
		m.frozen = false
		m.deferred = nil
		// A real process wakes its goroutines in any order, so the events are shuffled.
		for _, e := range deferred {
			w.after(w.jitter(time.Millisecond, e.from, &m.host), func() { m.run(e.from, e.do) })
		}
	})
}

// Do calls the node, if the process runs.
func (m *Member) Do(call func(*leadership.Node, leadership.Time)) {
	if m.node != nil && !m.frozen {
		call(m.node, m.time())
		m.act()
	}
}
