package groupsim

import (
	"slices"
	"time"
)

// twin returns the other machine of the same member, or nil if it has only one.
func (m *Member) twin() *Member {
	for _, other := range m.world.machines() {
		if other != m && other.listed() == m.listed() {
			return other
		}
	}
	return nil
}

// Clone copies the disk of the machine at a member's address to a second machine, which is returned
// stopped. That machine keeps any rollback marker that it has from an earlier visit of the member.
func (m *Member) Clone() *Member {
	w := m.world
	twin := m.twin()
	if twin == nil {
		twin = &Member{
			host:     host{world: w, name: m.name + "2", rate: 1},
			DiskTime: time.Millisecond,
			alias:    m.listed().Name,
		}
		w.displaced = append(w.displaced, twin)
		if len(w.keepers) > 0 {
			w.after(0, (&pusher{member: twin}).tick)
		}
	}
	twin.Kill()
	w.tracef("copy the disk of %s to %s", m.name, twin.name)
	twin.peers = m.peers
	twin.MaxFormatLevel = m.MaxFormatLevel
	twin.disk = m.SaveDisk()
	return twin
}

// TakeAddress makes this the machine that the other members reach, in place of its twin.
func (m *Member) TakeAddress() {
	w := m.world
	i := slices.Index(w.displaced, m)
	if i < 0 {
		return
	}
	w.tracef("%s takes the address", m.name)
	at := slices.Index(w.Members, m.twin())
	w.displaced[i] = w.Members[at]
	w.Members[at] = m
}

// Move stops the member, and returns the machine that now has its disk and its address. This
// machine keeps its own disk and its rollback marker, so it cannot tell that it was left.
func (m *Member) Move() *Member {
	m.Kill()
	twin := m.Clone()
	twin.TakeAddress()
	return twin
}
