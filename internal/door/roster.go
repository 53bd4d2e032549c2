package door

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/internal/fastlane"
)

const (
	announceEvery = 250 * time.Millisecond
	// listedFor is how long a door stays on the roster after it last announced itself.
	listedFor = 4 * announceEvery
)

// roster is the list of doors that gateways choose from. A member makes it from announcements, and a relay passes
// on a member's. It is soft state: a new leader already has it, and a restarted member learns it in a moment.
type roster struct {
	mu    sync.Mutex
	heard map[string]announcement
	// frame is the body of a Roster, shared by every session.
	frame atomic.Pointer[[]byte]
}

type announcement struct {
	fastlane.Door
	session *session
	at      time.Duration
}

func (r *roster) encoded() []byte { return *r.frame.Load() }

func (r *roster) note(s *session, door fastlane.Door, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	door.Addr = s.door
	if _, known := r.heard[door.Addr]; known || len(r.heard) < fastlane.MaxDoors/2 && len(door.Addr) <= fastlane.MaxAddr {
		r.heard[door.Addr] = announcement{door, s, now}
	}
}

func (r *roster) forget(s *session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.heard[s.door].session == s {
		delete(r.heard, s.door)
	}
}

func (r *roster) compile(self fastlane.Door, members []string, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	doors := []fastlane.Door{self}
	for addr, a := range r.heard {
		if now-a.at > listedFor {
			delete(r.heard, addr)
		} else if addr != self.Addr {
			if !slices.Contains(members, addr) {
				a.Flags = 0 // Only the log says who is a member.
			}
			doors = append(doors, a.Door)
		}
	}
	for _, addr := range members {
		if _, heard := r.heard[addr]; !heard && addr != self.Addr {
			doors = append(doors, fastlane.Door{Addr: addr, Flags: fastlane.IsMember | fastlane.IsDown})
		}
	}
	slices.SortFunc(doors, func(a, b fastlane.Door) int { return strings.Compare(a.Addr, b.Addr) })
	r.frame.Store(new(fastlane.AppendDoors(nil, doors...)))
}

// Doors lists every door that is known here, with its load.
func (d *Door) Doors() []fastlane.Door {
	doors, _ := fastlane.ParseDoors(nil, d.roster.encoded())
	return doors
}

// Busy says whether some member's door is busy, so that the members have little to spare for other work.
func (d *Door) Busy() bool {
	return slices.ContainsFunc(d.Doors(), func(door fastlane.Door) bool { return door.Flags&fastlane.IsMember != 0 && isBusy(door) })
}

// isBusy says whether a door has a quarter or more of the messages that it can answer.
func isBusy(door fastlane.Door) bool {
	const busyLoop = 50_000
	return door.Messages > busyLoop*uint32(door.Loops)
}

// Leader is the address of the member that leads, as far as the roster knows, or empty.
func (d *Door) Leader() string {
	for _, door := range d.Doors() {
		if door.Flags&fastlane.IsLeader != 0 {
			return door.Addr
		}
	}
	return ""
}

// announce tells the members about this door, and keeps a link to each.
func (d *Door) announce(ctx context.Context) {
	ticker := time.NewTicker(announceEvery)
	defer ticker.Stop()
	var meter meter
	for {
		now := d.config.Machine.Now()
		self := meter.read(d, now)
		d.steering.review(self.Messages)
		members := d.members()
		if member := d.config.Member; member != nil {
			self.Flags = fastlane.IsMember
			if member.Stance().Vouch(now, 0).Granted {
				self.Flags |= fastlane.IsLeader
			}
			d.roster.compile(self, members, now)
		}
		d.nearPeak.Store(isBusy(self) || d.config.Member != nil && slices.ContainsFunc(d.Doors(), isBusy))
		announcement := fastlane.AppendDoors(nil, self)
		for _, l := range d.loops {
			l.relink(ctx, members)
			for _, link := range *l.links.Load() {
				link.Check(announcement)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// members are, for a relay, those on the roster. It falls back on its command line if it can reach none of them.
func (d *Door) members() (addrs []string) {
	if d.config.Member != nil {
		return d.config.Member.Addrs()
	}
	for _, door := range d.Doors() {
		if door.Flags&fastlane.IsMember != 0 {
			addrs = append(addrs, door.Addr)
		}
	}
	links := *d.loops[0].links.Load()
	if !slices.ContainsFunc(links, func(l *fastlane.Link) bool { return l.Line() != nil && slices.Contains(addrs, l.Addr) }) {
		addrs = append(addrs, d.config.Seeds...)
	}
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

func (l *loop) relink(ctx context.Context, members []string) {
	var links []*fastlane.Link
	for _, link := range *l.links.Load() {
		if slices.Contains(members, link.Addr) {
			links = append(links, link)
		} else {
			link.Close()
		}
	}
	for _, addr := range members {
		if addr != l.door.config.Addr && !slices.ContainsFunc(links, func(l *fastlane.Link) bool { return l.Addr == addr }) {
			links = append(links, l.caller.Link(ctx, addr))
		}
	}
	l.links.Store(&links)
}

// receive takes what a member sends over a link's connection.
func (l *loop) receive(link *fastlane.Link, f fastlane.Frame) {
	switch d := l.door; {
	case f.Kind == fastlane.Vouch:
		if v, ok := parseVouch(f.Body); ok {
			l.inbox.post(letter{link: link, serial: f.Serial, vouch: &v})
		}
	case f.Kind == fastlane.Roster && d.config.Member == nil && l == d.loops[0] && d.config.Machine.Hears(link.Addr):
		if doors, _ := fastlane.ParseDoors(nil, f.Body); fastlane.Led(doors) {
			d.roster.frame.Store(new(slices.Clone(f.Body)))
		}
	}
}
