package sickness

import (
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
)

const (
	ms = time.Millisecond
	// ZoneRoundTrip is the round-trip time between any two zones.
	ZoneRoundTrip = 10 * ms
	zones         = 3
)

// All is the catalogue.
var All = slices.Concat(
	partialCuts,
	nodeFaults("leader", leader, false, 20*ms),
	nodeFaults("follower", Scene.follower, false, 20*ms),
	nodeFaults("relay", Scene.relay, true, 8*ms),
	linkFaults("leader-follower", leader, hostOf(Scene.follower), false),
	linkFaults("relay-leader", Scene.relay, hostOf(leader), true),
	linkFaults("relay-gateways", Scene.relay,
		func(s Scene) []*network.Host { return s.Gateways }, true),
	networkWideFaults,
	flowFaults,
)

type (
	// The catalogue is built before any cluster exists, so its entries hold functions that pick
	// their targets from a Scene.
	pickNode  = func(Scene) *cluster.Node
	pickHosts = func(Scene) []*network.Host
	pickLinks = func(Scene) []network.Links
)

func leader(s Scene) *cluster.Node { return s.Leader }

func hostOf(node pickNode) pickHosts {
	return func(s Scene) []*network.Host { return cluster.Hosts(node(s)) }
}

func everyone(s Scene) []*network.Host { return s.Network.Hosts() }

func oneWay(from, to pickHosts) pickLinks {
	return func(s Scene) []network.Links { return []network.Links{{From: from(s), To: to(s)}} }
}

func bothWays(side, other pickHosts) pickLinks {
	return func(s Scene) []network.Links { return network.Between(side(s), other(s)) }
}

func impair(how network.Impairment, links pickLinks) func(Scene) (Mend, error) {
	return func(s Scene) (Mend, error) { return s.impairing(how, links(s)...)() }
}

// flap cuts links for 300 ms in every 600.
func flap(links pickLinks) func(Scene) (Mend, error) {
	return func(s Scene) (Mend, error) {
		return alternate(always(300*ms), always(300*ms), s.impairing(network.Cut, links(s)...))
	}
}

func pause(node pickNode, frozen, running time.Duration) func(Scene) (Mend, error) {
	return func(s Scene) (Mend, error) {
		return alternate(always(frozen), always(running), freezing(node(s)))
	}
}

// partialCuts are partial partitions. Each leaves a majority of members that can reach each other,
// and a path from every gateway to that majority.
var partialCuts = []Fault{
	{Name: "leader-cut-from-clients", Victim: leader, Begin: impair(network.Cut, bothWays(
		hostOf(leader),
		func(s Scene) []*network.Host { return append(cluster.Hosts(s.Relays...), s.Gateways...) },
	))},
	{Name: "leader-cut-from-gateways", Victim: leader, Begin: impair(network.Cut, bothWays(
		hostOf(leader),
		func(s Scene) []*network.Host { return s.Gateways },
	))},
	{Name: "relays-cut-from-members", NeedsRelay: true, Begin: impair(network.Cut, bothWays(
		func(s Scene) []*network.Host { return cluster.Hosts(s.Relays...) },
		func(s Scene) []*network.Host { return cluster.Hosts(s.members()...) },
	))},
}

var (
	lossy  = network.Impairment{Loss: 0.1}
	capped = network.Impairment{BitsPerSecond: 5e6}
)

// nodeFaults lists what can be wrong with one machine and all of its links. The "slow" fault adds
// delay to every packet that the machine sends. A "mute" machine cannot send, and a "deaf" one
// cannot receive.
func nodeFaults(name string, node pickNode, needsRelay bool, delay time.Duration) []Fault {
	out := oneWay(hostOf(node), everyone)
	in := oneWay(everyone, hostOf(node))
	both := bothWays(hostOf(node), everyone)
	return withPrefix(name, node, needsRelay, []Fault{
		{Name: "slow", Begin: impair(network.Impairment{Delay: delay}, out)},
		{Name: "lossy", Begin: impair(lossy, both)},
		{Name: "capped", Begin: impair(capped, both)},
		{Name: "mute", Begin: impair(network.Cut, out)},
		{Name: "deaf", Begin: impair(network.Cut, in)},
		{Name: "flapping", Begin: flap(both)},
		{Name: "udp-blocked", Begin: impair(network.Impairment{BlockUDP: true}, both)},
		{Name: "pausing", Begin: pause(node, 90*ms, 310*ms)},
		// Running for 4 ms in every 20 is how a CPU quota of 20% throttles a process. Imitating
		// that with signals needs no control group.
		{Name: "starved", Begin: pause(node, 16*ms, 4*ms)},
	})
}

// linkFaults lists what can be wrong with the path between a node and some others.
func linkFaults(name string, node pickNode, others pickHosts, needsRelay bool) []Fault {
	both := bothWays(hostOf(node), others)
	return withPrefix(name, node, needsRelay, []Fault{
		{Name: "cut", Begin: impair(network.Cut, both)},
		{Name: "slow", Begin: impair(network.Impairment{Delay: 10 * ms}, both)},
		{Name: "lossy", Begin: impair(lossy, both)},
		{Name: "capped", Begin: impair(capped, both)},
		{Name: "mute", Begin: impair(network.Cut, oneWay(hostOf(node), others))},
		{Name: "deaf", Begin: impair(network.Cut, oneWay(others, hostOf(node)))},
		{Name: "flapping", Begin: flap(both)},
	})
}

// withPrefix completes a family of faults that share a victim and a prefix of their names.
func withPrefix(name string, victim pickNode, needsRelay bool, faults []Fault) []Fault {
	for i := range faults {
		faults[i].Name = name + "-" + faults[i].Name
		faults[i].Victim = victim
		faults[i].NeedsRelay = needsRelay
	}
	return faults
}

var everywhere = oneWay(everyone, everyone)

var networkWideFaults = []Fault{
	{Name: "loss-1-percent", Begin: impair(network.Impairment{Loss: 0.01}, everywhere)},
	{Name: "loss-10-percent", Begin: impair(lossy, everywhere)},
	{Name: "udp-blocked", Begin: impair(network.Impairment{BlockUDP: true}, everywhere)},
	{Name: "duplicated-reordered", Begin: impair(
		network.Impairment{Duplicate: 0.1, Reorder: 0.1}, everywhere)},
	{Name: "scrambled-elections", Begin: scrambleElections},
	{Name: "members-noisy", Begin: makeMembersNoisy},
	{
		Name:  "three-zones",
		Begin: func(s Scene) (Mend, error) { return s.separate(s.assignZones(zones)) },
	},
	{
		// The gateways of a lost zone are lost with it, so the leader's zone is given none.
		Name:    "zone-lost",
		Victim:  leader,
		Setting: func(s Scene) (Mend, error) { return s.separate(s.assignZones(zones - 1)) },
		Begin: impair(network.Cut, bothWays(
			func(s Scene) []*network.Host { return s.assignZones(zones - 1)[leadersZone] },
			everyone)),
	},
}

// flowFaults break some flows between machines that can still open others.
var flowFaults = []Fault{
	{Name: "gateway-connections-forgotten", Begin: forget(unix.IPPROTO_TCP, atGateways)},
	{Name: "gateway-flows-forgotten", Begin: forget(0, atGateways)},
	{Name: "gateway-ports-rebound", Begin: impair(network.Impairment{Rebinds: true}, atGateways)},
	{Name: "datagram-flows-forgotten", Begin: forget(unix.IPPROTO_UDP, everywhere)},
	{Name: "flows-forgotten", Begin: forget(0, everywhere)},
	{Name: "one-bad-path", Begin: impair(
		network.Impairment{Drops: network.OnePathInFour}, everywhere)},
}

var atGateways = bothWays(func(s Scene) []*network.Host { return s.Gateways }, everyone)

func forget(protocol uint8, links pickLinks) func(Scene) (Mend, error) {
	return func(s Scene) (Mend, error) { return s.Network.Forget(protocol, links(s)...) }
}

// scrambleElections duplicates half of all packets, and delays each by a random time of up to
// 40 ms. Meanwhile it pauses one member after another for 500 ms, which forces elections, so that
// votes are duplicated and reordered too.
func scrambleElections(s Scene) (Mend, error) {
	scrambled := network.Impairment{Duplicate: 0.5, Reorder: 0.5, Jitter: 30 * ms}
	members := s.members()
	turn := -1
	freezeNext := func() (Mend, error) {
		turn++
		return freezing(members[turn%len(members)])()
	}
	return together(
		s.impairing(scrambled, everywhere(s)...),
		func() (Mend, error) { return alternate(always(500*ms), always(500*ms), freezeNext) },
	)
}

// makeMembersNoisy leaves no member better than another, so that moving the leader gains nothing.
// Each sends up to 4 ms late, and pauses for up to 30 ms about twice a second.
func makeMembersNoisy(s Scene) (Mend, error) {
	jitter := network.Impairment{Jitter: 4 * ms}
	links := network.Links{From: cluster.Hosts(s.members()...), To: everyone(s)}
	begins := []func() (Mend, error){s.impairing(jitter, links)}
	frozen := func() time.Duration { return rand.N(30 * ms) }
	running := func() time.Duration { return rand.N(time.Second) }
	for _, n := range s.members() {
		begin := func() (Mend, error) { return alternate(frozen, running, freezing(n)) }
		begins = append(begins, begin)
	}
	return together(begins...)
}

const leadersZone = zones - 1

// assignZones spreads the members and relays over all zones, and the gateways over the first
// gatewayZones of them.
func (s Scene) assignZones(gatewayZones int) (hosts [zones][]*network.Host) {
	add := func(zone int, h *network.Host) { hosts[zone] = append(hosts[zone], h) }
	add(leadersZone, s.Leader.Net)
	for i, n := range s.Followers {
		add(i%zones, n.Net)
	}
	for i, n := range s.Relays {
		add(i%zones, n.Net)
	}
	for i, h := range s.Gateways {
		add(i%gatewayZones, h)
	}
	return hosts
}

// separate puts ZoneRoundTrip between every two zones.
func (s Scene) separate(hosts [zones][]*network.Host) (Mend, error) {
	var links []network.Links
	for zone := range zones {
		links = append(links, network.Between(hosts[zone], hosts[(zone+1)%zones])...)
	}
	return s.Network.Impair(network.Impairment{Delay: ZoneRoundTrip / 2}, links...)
}
