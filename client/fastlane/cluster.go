package fastlane

// A gateway, a relay or a new storage node is told of its cluster only by a list of addresses, the
// seeds. Addresses are reused, so another cluster may answer at one of them, and its timestamps and
// routes must never be used. Believing the first answer would leave that to a race.
//
// So a cluster is chosen only if most of the seeds are its own. A seed is its own if it has
// answered with that cluster's ID and founding, which are its vote. Seeds may also be dead, so a
// silent one counts for a cluster that names it as one of its frontends, now or formerly. Silence
// alone never counts, however long it lasts. The choice is final: by the time that the seeds say
// otherwise, they may all have been given away. See journal/choosing-a-cluster.md.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// silentSeedWait is how long the seeds have to vote before a cluster may speak for them. That
// spares a fleet's start the connections, and keeps one liar from outrunning the honest seeds.
const silentSeedWait = time.Second

// ErrTooFewSeeds is wrapped in the error of a Vote for a cluster that has not most of the seeds.
var ErrTooFewSeeds = errors.New("no cluster has most of the given addresses")

// AskAddresses returns the addresses that the process at addr names as its cluster's, or nil if it
// does not answer, or is no longer of that cluster.
type AskAddresses = func(ctx context.Context, addr string, cluster uint64) []string

// ClusterChoice decides which cluster is a caller's own. It is safe for concurrent use.
type ClusterChoice struct {
	chosen atomic.Pointer[identity]
	// made is closed once chosen is set.
	made chan struct{}

	mu sync.Mutex
	// seeds has the latest vote of each seed.
	seeds map[string]vote
	// canvassed is closed at the end of the canvass that is under way. It is nil if none is.
	canvassed chan struct{}
}

type vote struct {
	// identity is zero until the seed has named a cluster. It is kept if the seed fails later.
	identity
	// unproven is set for a relay under TLS, which is not believed against a member.
	unproven bool
}

// NewClusterChoice returns a choice that has not been made yet.
func NewClusterChoice(seeds []string) *ClusterChoice {
	c := &ClusterChoice{seeds: map[string]vote{}, made: make(chan struct{})}
	for _, addr := range seeds {
		c.seeds[addr] = vote{}
	}
	return c
}

// Chosen returns the cluster's ID, or zero until the choice is made.
func (c *ClusterChoice) Chosen() uint64 { return c.own().cluster }

// Founding returns the chosen cluster's, or zero if that is not known.
func (c *ClusterChoice) Founding() uint64 { return c.own().founding }

func (c *ClusterChoice) own() identity {
	if chosen := c.chosen.Load(); chosen != nil {
		return *chosen
	}
	return identity{}
}

// Check returns an error unless a cluster with that ID has been chosen.
func (c *ClusterChoice) Check(cluster uint64) error {
	if own := c.Chosen(); own != cluster {
		return fmt.Errorf("it is of cluster %d, and this process is of cluster %d: "+
			"check the addresses", cluster, own)
	}
	return nil
}

// CheckVoter returns an error unless a process with that vote is of the chosen cluster.
func (c *ClusterChoice) CheckVoter(cluster, founding uint64) error {
	return cmp.Or(c.Check(cluster), CheckFounding(c.Founding(), founding))
}

// Adopt chooses a cluster without the seeds' vote, unless the choice has been made.
func (c *ClusterChoice) Adopt(cluster uint64) { c.choose(identity{cluster: cluster}) }

func (c *ClusterChoice) choose(id identity) {
	if c.chosen.CompareAndSwap(nil, &id) {
		close(c.made)
	}
}

// Vote notes the cluster of the process at addr, and waits for the choice. It returns an error if
// the context ends first, or if no cluster has most of the seeds so far. The caller may then vote
// again. Unproven is MustProve of that connection.
func (c *ClusterChoice) Vote(
	ctx context.Context, addr string, cluster, founding uint64, unproven bool, ask AskAddresses,
) error {
	if c.Chosen() != 0 {
		return nil
	}
	if !c.note(addr, vote{identity{cluster, founding}, unproven}) {
		return errors.New("none of the given addresses has named a cluster yet")
	}
	c.joinCanvass(ctx, ask)
	if c.Chosen() != 0 {
		return nil
	}
	return errors.Join(c.whyUndecided(), ctx.Err())
}

// note counts a vote, and makes the choice if no other vote could change it.
func (c *ClusterChoice) note(addr string, v vote) (isSeed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, isSeed = c.seeds[addr]
	if !isSeed || v.cluster == 0 {
		return isSeed
	}
	c.seeds[addr] = v
	all, members := c.tally()
	for cluster, count := range all {
		// All have voted, and only relays contradict the members.
		winsTie := len(c.unheard()) == 0 && len(members) == 1 && members[cluster] > 0
		if 2*count > len(c.seeds) || (2*count == len(c.seeds) && winsTie) {
			c.choose(cluster)
		}
	}
	return true
}

// joinCanvass waits for the canvass that is under way, or makes one.
func (c *ClusterChoice) joinCanvass(ctx context.Context, ask AskAddresses) {
	c.mu.Lock()
	if canvassed := c.canvassed; canvassed != nil {
		c.mu.Unlock()
		c.await(ctx, canvassed)
		return
	}
	c.canvassed = make(chan struct{})
	c.mu.Unlock()

	c.canvass(ctx, ask)

	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.canvassed)
	c.canvassed = nil
}

// canvass gives the seeds time to vote, and then asks those that have for their addresses.
func (c *ClusterChoice) canvass(ctx context.Context, ask AskAddresses) {
	unasked, cancel := context.WithTimeout(ctx, silentSeedWait)
	defer cancel()
	c.await(unasked, nil)
	c.mu.Lock()
	voters := maps.Clone(c.seeds)
	unheard := c.unheard()
	isContested := len(c.votes()) != 1
	c.mu.Unlock()
	if c.Chosen() != 0 || ctx.Err() != nil || isContested {
		return
	}
	maps.DeleteFunc(voters, func(_ string, v vote) bool { return v.cluster == 0 })
	ctx, cancel = context.WithTimeout(ctx, ConnectTime)
	defer cancel()
	ended := make(chan struct{}, len(voters))
	for addr, v := range voters {
		go func() {
			named := ask(ctx, addr, v.cluster)
			findAmong(ctx, append([]string{addr}, unheard...), named, func(found []string) {
				// Another cluster's names may stand for this one's members here, but not for it.
				if !slices.Contains(found, addr) {
					found = named
				}
				c.weighNamed(v.identity, found)
			})
			ended <- struct{}{}
		}()
	}
	for range voters {
		c.await(ctx, ended)
	}
}

// weighNamed chooses a cluster that no seed contradicts, if it has most of the seeds together with
// those that it has named.
func (c *ClusterChoice) weighNamed(cluster identity, named []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	votes := c.votes()
	cluster = c.countedAs(cluster)
	own := votes[cluster]
	if own == 0 || len(votes) > 1 {
		return
	}
	for _, addr := range c.unheard() {
		if slices.Contains(named, addr) {
			own++
		}
	}
	if 2*own > len(c.seeds) {
		c.choose(cluster)
	}
}

// await waits for the choice, the end of ctx, or an event.
func (c *ClusterChoice) await(ctx context.Context, event <-chan struct{}) {
	select {
	case <-c.made:
	case <-ctx.Done():
	case <-event:
	}
}

// unheard returns the seeds that have not voted. The lock must be held.
func (c *ClusterChoice) unheard() (addrs []string) {
	for addr, v := range c.seeds {
		if v.cluster == 0 {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// countedAs leaves the founding out if a seed with that ID has told none. That seed could be of any
// founding, and a cluster must not lose its majority while it is being upgraded.
func (c *ClusterChoice) countedAs(id identity) identity {
	for _, v := range c.seeds {
		if v.cluster == id.cluster && v.founding == 0 {
			return v.identity
		}
	}
	return id
}

// votes counts the seeds of each cluster. If members and relays disagree, it counts only members,
// so that a relay that lies cannot keep a gateway from starting.
func (c *ClusterChoice) votes() map[identity]int {
	all, members := c.tally()
	if len(all) > 1 && len(members) > 0 {
		return members
	}
	return all
}

// tally counts each cluster's seeds, and those of them that are believed.
func (c *ClusterChoice) tally() (all, members map[identity]int) {
	all = map[identity]int{}
	members = map[identity]int{}
	for _, v := range c.seeds {
		if v.cluster == 0 {
			continue
		}
		id := c.countedAs(v.identity)
		all[id]++
		if !v.unproven {
			members[id]++
		}
	}
	return all, members
}

// whyUndecided names what each seed has said, and the remedy.
func (c *ClusterChoice) whyUndecided() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	var found []string
	for _, addr := range slices.Sorted(maps.Keys(c.seeds)) {
		if id := c.seeds[addr].identity; id.cluster != 0 {
			found = append(found, fmt.Sprintf("%s is of %s", addr, id))
		}
	}
	remedy := "leave out those of the other cluster"
	if all, _ := c.tally(); len(all) < 2 {
		silent := strings.Join(slices.Sorted(slices.Values(c.unheard())), ", ")
		found = append(found, "nothing has answered at "+silent)
		remedy = "start those, or list only addresses that answer"
	}
	return fmt.Errorf("%w: %s: %s", ErrTooFewSeeds, strings.Join(found, ", "), remedy)
}
