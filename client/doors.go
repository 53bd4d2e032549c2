package client

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/fastlane"
)

const (
	checkEvery = time.Second
	// keptLinks are the home door and two spares, which in a group of three without relays is every member.
	keptLinks = 3
	// Gateways move away from a door that has over busyDoor messages a second for each core, and is
	// unevenBy busier than another.
	busyDoor = 2000
	unevenBy = 1.2
)

// doors is which doors the client uses. The Client's lock guards it.
type doors struct {
	// links are in order of preference. The first is home, chosen to spread the load.
	links []*fastlane.Link
	// current is home, unless another door has lately answered when it did not. strikes counts those times since the last check.
	current *fastlane.Link
	strikes int
	// roster is the last one from a door that had a leader, or else the first, and parsed is the buffer for the next.
	roster, parsed []fastlane.Door
	lastFailure    error
}

// pick is the session for a question: the current door's, or for each retry the next one's. It is nil if none is up.
func (d *doors) pick(retries int) *fastlane.Line {
	var up [2 * keptLinks]*fastlane.Line
	n, current := 0, 0
	for _, link := range d.links {
		if line := link.Line(); line != nil && n < len(up) {
			if link == d.current {
				current = n
			}
			up[n] = line
			n++
		}
	}
	return up[(current+retries)%max(n, 1)]
}

func (d *doors) open(p *fastlane.Packet, f *fastlane.Frame) *fastlane.Link {
	for _, link := range d.links {
		if line := link.Line(); line != nil && line.Open(p, f) {
			return link
		}
	}
	return nil
}

// answered follows the door that was first. A late answer brings the client home, but only once between two checks:
// a door that had a hiccup gets its gateways back at once, and one that stays slow does not.
func (d *doors) answered(link *fastlane.Link, first bool) {
	if link == d.current {
		return
	}
	if first {
		d.strikes++
	}
	if first || link == d.links[0] && d.strikes <= 1 {
		d.current = link
	}
}

func (c *Client) linkChanged(link *fastlane.Link, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	d := &c.doors
	if !slices.Contains(d.links, link) {
		return
	}
	if err != nil {
		d.lastFailure = err
	} else if !c.isConnected() {
		close(c.connected)
	}
	// Whatever was sent on a session that has ended, or while there was none, will not be answered.
	if lost := err != nil && link == d.current; lost || err == nil && (d.current == nil || d.current.Line() == nil) {
		d.current = nil
		if i := slices.IndexFunc(d.links, func(l *fastlane.Link) bool { return l.Line() != nil }); i >= 0 {
			d.current = d.links[i]
			c.queue.Restart()
			c.ask(c.now())
		}
	}
	if err == nil && link == d.links[0] {
		d.current = link
	}
}

func (c *Client) isConnected() bool {
	select {
	case <-c.connected:
		return true
	default:
		return false
	}
}

func (c *Client) hearRoster(body []byte) {
	d := &c.doors
	if d.parsed, _ = fastlane.ParseDoors(d.parsed, body); len(d.parsed) == 0 || c.pinned || d.roster != nil && !fastlane.Led(d.parsed) {
		return
	}
	first := !fastlane.Led(d.roster)
	if d.roster, d.parsed = d.parsed, d.roster; first {
		c.chooseDoors(true)
	}
}

func (c *Client) tendDoors() {
	c.mu.Lock()
	c.linkSeeds()
	c.mu.Unlock()
	// Gateways that started together must not all check, or move, together.
	timer := time.NewTimer(rand.N(checkEvery))
	defer timer.Stop()
	for {
		select {
		case <-c.life.Done():
			return
		case <-timer.C:
			timer.Reset(checkEvery)
		}
		c.mu.Lock()
		d := &c.doors
		if d.pick(0) == nil {
			c.linkSeeds()
		}
		if d.roster != nil {
			c.chooseDoors(false)
		}
		if home := d.links[0]; home.Answers() {
			d.current = home
		}
		d.strikes = 0
		for _, link := range d.links {
			link.Check(nil)
		}
		c.mu.Unlock()
	}
}

// linkSeeds takes every known member for a seed too: those that were down may be all that is left.
func (c *Client) linkSeeds() {
	for _, addr := range c.seeds {
		c.link(addr)
	}
	for _, door := range c.doors.roster {
		if door.Flags&fastlane.IsMember != 0 {
			c.link(door.Addr)
		}
	}
}

// link returns the index of the link to addr, which it adds if there is none.
func (c *Client) link(addr string) int {
	d := &c.doors
	i := d.indexOf(addr)
	if i < 0 {
		i, d.links = len(d.links), append(d.links, c.caller.Link(c.life, addr))
	}
	return i
}

func (d *doors) indexOf(addr string) int {
	return slices.IndexFunc(d.links, func(l *fastlane.Link) bool { return l.Addr == addr })
}

// chooseDoors settles on a home, and on spares that are up, with the leader last.
func (c *Client) chooseDoors(afresh bool) {
	d := &c.doors
	if home := d.chooseHome(afresh); home != "" {
		i := c.link(home)
		d.links[0], d.links[i] = d.links[i], d.links[0]
		if afresh && d.links[0].Line() != nil {
			d.current = d.links[0]
		}
	}
	if d.pick(0) == nil || d.links[0].Line() == nil && len(d.links) < 2*keptLinks {
		return // Perhaps only the seeds can be reached from here.
	}
	rank := func(l *fastlane.Link) int {
		i := slices.IndexFunc(d.roster, func(door fastlane.Door) bool { return door.Addr == l.Addr })
		switch {
		case i < 0:
			return 3
		case d.roster[i].Flags&fastlane.IsDown != 0:
			return 2
		case d.roster[i].Flags&fastlane.IsLeader != 0:
			return 1
		}
		return 0
	}
	spare := d.roster[rand.IntN(len(d.roster))]
	if len(d.links) < keptLinks || rank(d.links[len(d.links)-1]) > 0 && spare.Flags&(fastlane.IsDown|fastlane.IsLeader) == 0 {
		c.link(spare.Addr)
	}
	for i := 0; len(d.links) < min(keptLinks, len(d.roster)) && i < len(d.roster); i++ {
		c.link(d.roster[i].Addr)
	}
	slices.SortStableFunc(d.links[1:], func(a, b *fastlane.Link) int { return rank(a) - rank(b) })
	for last := len(d.links) - 1; last > 0 && (last >= keptLinks || rank(d.links[last]) == 3); last-- {
		if d.links[last] == d.current || !d.links[0].Answers() && d.links[last].Line() != nil {
			break
		}
		d.links[last].Close()
		d.links = slices.Delete(d.links, last, last+1)
	}
}

// chooseHome draws a door by capacity. It moves there if home will not do, and otherwise with a chance that is
// just enough, over all gateways, to even the two out by half.
func (d *doors) chooseHome(afresh bool) string {
	here := ""
	if line := d.pick(0); line != nil {
		here = line.LocalHost
	}
	var home, drawn *fastlane.Door
	var best preference
	var total float64
	followers := 0
	for _, door := range d.roster {
		if door.Flags&(fastlane.IsDown|fastlane.IsLeader) == 0 {
			followers++
		}
	}
	for i := range d.roster {
		door := &d.roster[i]
		p := d.prefer(door, here, followers)
		if p == unusable || p < best {
			continue
		}
		if p > best {
			best, home, total = p, nil, 0
		}
		if door.Addr == d.links[0].Addr {
			home = door
		}
		if total += capacity(door); rand.Float64()*total < capacity(door) {
			drawn = door
		}
	}
	if drawn == nil {
		return ""
	}
	if home != nil && !afresh {
		mine, theirs := float64(home.Messages)/capacity(home), float64(drawn.Messages)/capacity(drawn)
		if mine < busyDoor || mine < theirs*unevenBy || rand.Float64() > (mine-theirs)/(mine+theirs) {
			return home.Addr
		}
	}
	return drawn.Addr
}

type preference int

const (
	unusable preference = iota
	// lastResort is the leader, whose link must stay free for polls and heartbeats, once two other doors can share the load.
	lastResort
	ordinary
	// sidecar is a relay on the gateway's own machine, in a cluster that is elsewhere.
	sidecar
)

func (d *doors) prefer(door *fastlane.Door, here string, others int) preference {
	local := func(door fastlane.Door) bool {
		return strings.Trim(door.Addr[:max(strings.LastIndexByte(door.Addr, ':'), 0)], "[]") == here
	}
	i := d.indexOf(door.Addr)
	switch {
	case door.Flags&fastlane.IsDown != 0 || i >= 0 && d.links[i].Failed():
		return unusable
	case door.Flags&fastlane.IsLeader != 0 && others >= 2:
		return lastResort
	case door.Flags&fastlane.IsMember == 0 && local(*door) &&
		!slices.ContainsFunc(d.roster, func(m fastlane.Door) bool { return m.Flags&fastlane.IsMember != 0 && local(m) }):
		return sidecar
	}
	return ordinary
}

// capacity counts a member for half, since it also witnesses for every relay.
func capacity(door *fastlane.Door) float64 {
	if door.Flags&fastlane.IsMember != 0 {
		return float64(door.Loops) / 2
	}
	return float64(door.Loops)
}
