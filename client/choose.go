package client

import (
	"math/rand/v2"
	"os"
	"slices"
	"strings"

	"github.com/ledgerline/meridian/internal/fastlane"
)

const (
	// keptLinks are the home door and two spares, which in a group of three without relays is every member.
	keptLinks = 3
	// Gateways move away from a door that has over busyDoor messages a second for each core, and is
	// unevenBy busier than another.
	busyDoor = 2000
	unevenBy = 1.2
	// The leader is spared once this many other doors are up, and the followers once this many relays are.
	enoughDoors, enoughRelays = 2, 4
)

// preference orders doors, worst first. Members come low because every door needs their links, for polls.
type preference int

const (
	unlisted preference = iota
	down
	sparedLeader
	sparedFollower
	ordinary
	// sidecar is a relay on the gateway's own machine, when the members are elsewhere.
	sidecar
)

// hostname is how this machine's doors are advertised where certificates are for names, not addresses.
var hostname, _ = os.Hostname()

// preferences returns a function that judges a door by its address.
func (d *doors) preferences() func(addr string) preference {
	local := func(door fastlane.Door) bool {
		host, line := strings.Trim(door.Addr[:max(strings.LastIndexByte(door.Addr, ':'), 0)], "[]"), d.pick(0)
		return host == hostname || line != nil && host == line.LocalHost
	}
	isDown := func(door fastlane.Door) bool {
		link := d.indexOf(door.Addr)
		return door.Flags&fastlane.IsDown != 0 || link >= 0 && d.links[link].Failed()
	}
	others, relays, membersElsewhere := 0, 0, true
	for _, door := range d.roster {
		if door.Flags&fastlane.IsLeader == 0 && !isDown(door) {
			others++
		}
		if door.Flags&fastlane.IsMember == 0 {
			relays++
		} else if local(door) {
			membersElsewhere = false
		}
	}
	return func(addr string) preference {
		i := slices.IndexFunc(d.roster, func(door fastlane.Door) bool { return door.Addr == addr })
		if i < 0 {
			return unlisted
		}
		switch door := d.roster[i]; {
		case isDown(door):
			return down
		case door.Flags&fastlane.IsLeader != 0 && others >= enoughDoors:
			return sparedLeader
		case door.Flags&fastlane.IsMember != 0 && relays >= enoughRelays:
			return sparedFollower
		case membersElsewhere && local(door):
			return sidecar
		}
		return ordinary
	}
}

// chooseDoors settles on a home and the best spares.
func (c *Client) chooseDoors(afresh bool) {
	d := &c.doors
	if d.pick(0) == nil {
		return // With no door up, every link is worth trying.
	}
	prefer := d.preferences()
	if home := d.chooseHome(prefer, afresh); home != "" {
		i := c.link(home)
		if d.links[0], d.links[i] = d.links[i], d.links[0]; afresh && d.links[0].Line() != nil {
			d.current = d.links[0]
		}
	}
	sortSpares := func() {
		slices.SortStableFunc(d.links[1:], func(a, b *fastlane.Link) int { return int(prefer(b.Addr) - prefer(a.Addr)) })
	}
	sortSpares()
	for i, first := 0, rand.IntN(len(d.roster)); i < len(d.roster); i++ {
		addr := d.roster[(first+i)%len(d.roster)].Addr
		if len(d.links) < keptLinks || prefer(addr) > prefer(d.links[keptLinks-1].Addr) {
			c.link(addr)
			sortSpares()
		}
	}
	// A link that works is kept while home does not: perhaps only the seeds can be reached from here.
	for i := len(d.links) - 1; i > 0; i-- {
		link := d.links[i]
		needed := link.Line() != nil && (link == d.current || d.links[0].Line() == nil)
		if !needed && (i >= keptLinks || prefer(link.Addr) == unlisted && link.Failed()) {
			link.Close()
			d.links = slices.Delete(d.links, i, i+1)
		}
	}
}

// chooseHome draws one of the best doors, by capacity. It moves there if home is not among them, and otherwise
// with a chance that is just enough, over all gateways, to even the two out.
func (d *doors) chooseHome(prefer func(string) preference, afresh bool) string {
	var home, drawn *fastlane.Door
	var total float64
	best := sparedLeader
	for i := range d.roster {
		door := &d.roster[i]
		if p := prefer(door.Addr); p < best {
			continue
		} else if p > best {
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
		mine, theirs := demand(home), demand(drawn)
		if mine < busyDoor || mine < theirs*unevenBy || rand.Float64() > (mine-theirs)/(mine+theirs) {
			return home.Addr
		}
	}
	return drawn.Addr
}

// demand is what a door is asked, for each core. One that is behind answers no more messages than one that just
// keeps up, since its gateways wait and batch.
func demand(door *fastlane.Door) float64 {
	return float64(door.Messages) * (1 + float64(door.Behind)/200) / capacity(door)
}

// capacity counts a member for half, since it also witnesses for every relay.
func capacity(door *fastlane.Door) float64 {
	if door.Flags&fastlane.IsMember != 0 {
		return float64(door.Loops) / 2
	}
	return float64(door.Loops)
}
