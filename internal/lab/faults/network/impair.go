package network

import (
	"fmt"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"
)

// Impairment is what happens to the packets of a link, in one direction. Shares run from 0 to 1.
type Impairment struct {
	// Loss is the share of packets that vanish. At 1 the link is cut, and the sender is not told.
	Loss float64
	// BlockUDP drops every datagram, and lets TCP pass.
	BlockUDP bool
	// Drops loses every packet of those flows.
	Drops Flows
	// Rebinds gives every flow of datagrams another port, as a NAT does that has lost its table.
	// Use it in both directions.
	Rebinds bool
	// MaxPacketBytes, if it is not zero, drops every larger IP packet without telling the sender,
	// as a link with a wrong MTU does.
	MaxPacketBytes int
	// Delay is added to every packet, with a random extra of up to Jitter, which may reorder them.
	Delay, Jitter time.Duration
	// Duplicate is the share of packets that arrive twice.
	Duplicate float64
	// Reorder is the share of packets that are held for reorderDelay, so that others pass them.
	Reorder float64
	// BitsPerSecond, if it is not zero, caps the bandwidth. All the links in one value of Links
	// share one cap.
	BitsPerSecond float64
}

// Cut loses every packet.
var Cut = Impairment{Loss: 1}

const reorderDelay = 10 * time.Millisecond

// needsQueue says whether the impairment does more than drop packets.
func (i Impairment) needsQueue() bool {
	return i != Impairment{
		Loss: i.Loss, BlockUDP: i.BlockUDP, Drops: i.Drops, MaxPacketBytes: i.MaxPacketBytes,
	}
}

// Links are the links from each of some hosts to each of some others, in that direction alone.
type Links struct{ From, To []*Host }

// Between returns the links in both directions between two sides.
func Between(side, other []*Host) []Links { return []Links{{side, other}, {other, side}} }

// rule is an impairment of some links.
type rule struct {
	Impairment
	Links
	bottleneck bottleneck
}

// Impair applies an impairment to some links until mend is called. Impairments of the same link add
// up. A host that is added later is not affected.
func (n *Network) Impair(how Impairment, links ...Links) (mend func() error, err error) {
	var added []*rule
	for _, l := range links {
		added = append(added, &rule{Impairment: how, Links: l})
	}
	mend = func() error {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.rules = slices.DeleteFunc(n.rules, func(r *rule) bool {
			return slices.Contains(added, r)
		})
		return n.apply()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.rules = append(n.rules, added...)
	return mend, n.apply()
}

func (n *Network) rulesOf(from, to *Host) (rules []*rule) {
	for _, r := range n.rules {
		if from != to && slices.Contains(r.From, from) && slices.Contains(r.To, to) {
			rules = append(rules, r)
		}
	}
	return rules
}

// apply brings every host's routes and filter in line with the rules.
func (n *Network) apply() error {
	var applying errgroup.Group
	for _, h := range n.hosts {
		var sending, receiving ruleTable
		for _, other := range n.hosts {
			sending[other.number()] = n.rulesOf(h, other)
			receiving[other.number()] = n.rulesOf(other, h)
		}
		applying.Go(func() error {
			return h.Do(func() error {
				err := h.setRoutes(&sending)
				if err != nil {
					return err
				}
				return h.setFilter(&receiving)
			})
		})
	}
	return applying.Wait()
}

// ruleTable has the rules of a host's links, by the number of the host at the other end.
type ruleTable [maxHosts][]*rule

// setRoutes runs on the host, and sends to its forwarder exactly the packets that need a queue.
func (h *Host) setRoutes(sending *ruleTable) error {
	h.forwarder.rules.Store(sending)
	for number, rules := range sending {
		wanted := slices.ContainsFunc(rules, (*rule).needsQueue)
		if wanted == h.forwarded[number] {
			continue
		}
		change := netlink.RouteDel
		if wanted {
			change = netlink.RouteAdd
		}
		err := change(&netlink.Route{
			LinkIndex: h.forwarder.linkIndex, Dst: prefix(addressOf(number), 32),
			Src: h.IP.AsSlice(), Scope: netlink.SCOPE_LINK,
		})
		if err != nil {
			return fmt.Errorf("changing the route from %v to %v: %w", h.IP, addressOf(number), err)
		}
		h.forwarded[number] = wanted
	}
	return nil
}
