package client

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/fastlane"
)

// The doors in use are checked every checkEvery, and the spares a quarter as often: a check costs a door as much
// as twenty requests.
const checkEvery, sparesEvery = time.Second, 4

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
	up, current := make([]*fastlane.Line, 0, 8), 0
	for _, link := range d.links {
		if line := link.Line(); line != nil {
			if link == d.current {
				current = len(up)
			}
			up = append(up, line)
		}
	}
	if len(up) == 0 {
		return nil
	}
	return up[(current+retries)%len(up)]
}

func (d *doors) open(p *fastlane.Packet, f *fastlane.Frame) *fastlane.Link {
	for _, link := range d.links {
		if line := link.Line(); line != nil && line.Open(p, f) {
			return link
		}
	}
	return nil
}

// answered follows a door that overtook the current one, by answering a retry first. No other answer of a spare
// counts: a busy gateway always has a question out as it turns home, and would never get there.
//
// A late answer brings the client home, but only once between two checks: a door that had a hiccup gets its gateways
// back at once, and one that stays slow does not.
func (d *doors) answered(link *fastlane.Link, overtook bool) {
	if link == d.current {
		return
	}
	if overtook {
		d.strikes++
	}
	if overtook || link == d.links[0] && d.strikes <= 1 {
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
}

func (c *Client) isConnected() bool {
	select {
	case <-c.connected:
		return true
	default:
		return false
	}
}

func (c *Client) hearRoster(link *fastlane.Link, body []byte) {
	d := &c.doors
	if link == d.links[0] {
		d.current = link // Home has answered a check, and gets another chance.
	}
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
	for turn := rand.N(sparesEvery); ; turn++ {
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
		d.strikes = 0
		for i, link := range d.links {
			if i == 0 || link == d.current || turn%sparesEvery == 0 {
				link.Check(nil)
			}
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
