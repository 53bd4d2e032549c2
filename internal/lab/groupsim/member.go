package groupsim

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/leadership"
)

// Member is a machine, and the process on it. It stands in for package coordinator.
type Member struct {
	host
	// LeaseOnly takes effect at the next start. WallOffset and DiskTime take effect at once.
	LeaseOnly  bool
	WallOffset time.Duration
	DiskTime   time.Duration
	// Writes counts what has reached the disk.
	Writes int

	// alias, if set, is its name in the group, which is otherwise that of its machine.
	alias string
	peers leadership.Members
	// node is nil while the process is down.
	node   *leadership.Node
	stance *leadership.Stance
	wakeAt time.Duration

	disk    leadership.Log
	writing *leadership.Write
	hung    bool
	mark    uint64
	marked  bool
	// damaged is set from when the disk loses state until the member is current again.
	damaged bool
	// dismissed says that this process ran while it was no member, so that word to stop may be on its way to it.
	dismissed bool
}

func (w *World) addMember() *Member {
	// Steady clocks drift by far more here than real ones do, though within the lease's margin.
	m := &Member{host: host{world: w, name: string(rune('a' + len(w.Members))), rate: 0.99 + w.random.Float64()/50}, DiskTime: time.Millisecond}
	w.Members = append(w.Members, m)
	return m
}

func (m *Member) listed() leadership.Member {
	return leadership.Member{Name: cmp.Or(m.alias, m.name), Addr: m.name + ":1"}
}

func (m *Member) time() leadership.Time {
	return leadership.Time{Now: m.steady(), WallMillis: epochMillis + (m.world.now + m.WallOffset).Milliseconds()}
}

// Status is the zero value while the member is down.
func (m *Member) Status() leadership.Status {
	if m.node == nil {
		return leadership.Status{}
	}
	return m.node.Status()
}

// Start starts the process, unless it runs.
func (m *Member) Start() {
	if m.node != nil {
		return
	}
	standing := m.disk.Standing(m.mark, m.marked)
	if standing == leadership.Current {
		m.mark = m.disk.Stamp
	}
	m.world.tracef("start %s, %s", m.name, standing)
	config := leadership.Config{Name: m.listed().Name, Peers: m.peers, LeaseOnly: m.LeaseOnly, Seed: m.world.random.Uint64()}
	node, err := leadership.New(m.time(), config, m.SaveDisk(), standing)
	if err != nil {
		m.world.violatef("%s cannot start: %v", m.name, err)
		return
	}
	m.node, m.stance, m.wakeAt = node, new(leadership.Stance), 0
	m.life++
	m.openDoor(m)
	m.act()
}

// act does what the node's Ready asks for.
func (m *Member) act() {
	w, ready := m.world, m.node.Ready()
	m.stance = ready.Stance
	w.observe(m, ready.Applied)
	if ready.Write != nil {
		m.writing = ready.Write
		m.after(m.DiskTime/2+w.upTo(m.DiskTime), m.finishWrite)
	}
	for _, message := range ready.Messages {
		to := w.Members[message.ToAddr[0]-'a']
		w.send(&m.host, &to.host, func() {
			to.node.Step(to.time(), message)
			to.act()
		})
	}
	if ready.Err != nil {
		w.observeExit(m, ready.Err)
		m.Kill()
	} else if wake := m.node.Wake(); m.wakeAt == 0 || wake < m.wakeAt {
		m.wakeAt = wake
		m.after(wake-m.steady()+100*time.Microsecond, func() {
			if m.wakeAt == wake {
				m.wakeAt = 0
				m.node.Tick(m.time())
				m.act()
			}
		})
	}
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

func (m *Member) syncWrite(moveMark bool) {
	var err error
	if m.disk, err = m.disk.After(*m.writing); err != nil {
		m.world.violatef("%s broke its log: %v", m.name, err)
	}
	if moveMark && !m.disk.Lost {
		m.mark, m.marked = m.disk.Stamp, true
	}
	m.writing = nil
	m.Writes++
}

// Kill ends the process. A write in flight is lost, or reaches the disk, with or without the mark.
func (m *Member) Kill() {
	if m.node == nil {
		return
	}
	w := m.world
	w.tracef("kill %s", m.name)
	if m.writing != nil && !m.hung && w.random.IntN(2) == 0 {
		m.syncWrite(w.random.IntN(2) == 0)
	}
	m.node, m.door, m.writing, m.frozen, m.deferred = nil, nil, nil, false, nil
	m.dismissed = false
	m.life++
}

// Crash is Kill, with the peers told at once by their closed connections.
func (m *Member) Crash() {
	m.Kill()
	for _, other := range m.world.Members {
		m.world.send(&m.host, &other.host, func() {
			other.node.LinkDown(other.time(), m.listed().Name)
			other.act()
		})
	}
}

// Reboot is Kill, and the mark is gone.
func (m *Member) Reboot() {
	m.Kill()
	m.world.tracef("reboot %s", m.name)
	m.mark, m.marked = 0, false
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
	m.disk, m.damaged = saved, true
	m.disk = m.SaveDisk()
}

// HangDisk stops writes from finishing, or lets them go on.
func (m *Member) HangDisk(hung bool) {
	m.world.tracef("disk of %s hangs: %v", m.name, hung)
	m.hung = hung
}

// Freeze stops the process for a while, and with stopClocks its steady clock too.
func (m *Member) Freeze(d time.Duration, stopClocks bool) {
	if m.node == nil || m.frozen {
		return
	}
	w, life := m.world, m.life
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
		m.frozen, m.deferred = false, nil
		// Which goroutine wakes first is anyone's guess.
		for _, do := range deferred {
			w.after(w.upTo(time.Millisecond), func() { m.run(do) })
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
