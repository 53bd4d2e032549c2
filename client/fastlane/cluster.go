package fastlane

// A gateway, a relay or a new storage node is told of its cluster only by a list of addresses, the
// seeds. Addresses are reused, so another cluster may answer at one of them, and its timestamps and
// routes must never be used. Believing the first answer would leave that to a race.
//
// So the seeds vote, and a cluster is chosen once it answers at most of them. The choice is final:
// by the time that the seeds say otherwise, they may all have been given away.
//
// Most seeds may also be gone for good, as after `meridian recover`. But a caller's own failures do
// not show that: its datagrams may be blocked, it may have tried the wrong address of a name, or it
// may have tried before the seed was up. So they count for nothing. If a second has passed without
// a choice, each seed that has not voted is asked anew, over TCP. Only if none of them then names
// another cluster is one with fewer votes chosen. See journal/choosing-a-cluster.md.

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

// silentSeedWait is how long the seeds have to vote unasked. Those that are then asked have twice
// as long, which allows for a lost SYN, or for a TLS handshake at a round trip of 0.5 s.
const silentSeedWait = time.Second

// AskSeed connects to addr, and returns the cluster of the process there, or zero if that names
// none before ctx ends. Unproven is MustProve of that connection.
type AskSeed = func(ctx context.Context, addr string) (cluster uint64, unproven bool)

// ClusterChoice decides which cluster is a caller's own. It is safe for concurrent use.
type ClusterChoice struct {
	chosen atomic.Uint64
	// made is closed once chosen is set.
	made chan struct{}

	mu sync.Mutex
	// seeds has the latest vote of each seed.
	seeds map[string]vote
	// canvassed is closed at the end of the canvass that is under way. It is nil if none is.
	canvassed chan struct{}
}

type vote struct {
	// cluster is zero until the seed has named one. It is kept if the seed fails later.
	cluster uint64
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
func (c *ClusterChoice) Chosen() uint64 { return c.chosen.Load() }

// Check returns an error unless cluster has been chosen.
func (c *ClusterChoice) Check(cluster uint64) error {
	if own := c.Chosen(); own != cluster {
		return fmt.Errorf("it is of cluster %d, and this process is of cluster %d: "+
			"check the addresses", cluster, own)
	}
	return nil
}

// Adopt chooses a cluster without the seeds' vote, unless the choice has been made.
func (c *ClusterChoice) Adopt(cluster uint64) {
	if c.chosen.CompareAndSwap(0, cluster) {
		close(c.made)
	}
}

// Vote notes the cluster of the process at addr, and waits for the choice. It returns an error if
// the seeds disagree, or if the context ends first. Unproven is MustProve of that connection. If
// too few seeds vote, it asks the others, and then takes up to 3 s.
func (c *ClusterChoice) Vote(
	ctx context.Context, addr string, cluster uint64, unproven bool, ask AskSeed,
) error {
	if c.Chosen() != 0 {
		return nil
	}
	if !c.note(addr, vote{cluster, unproven}) {
		return errors.New("none of the given addresses has named a cluster yet")
	}
	for {
		c.joinCanvass(ctx, ask)
		if c.Chosen() != 0 {
			return nil
		}
		if err := cmp.Or(c.disagreement(), ctx.Err()); err != nil {
			return err
		}
	}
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
	for cluster, count := range c.votes() {
		if 2*count > len(c.seeds) {
			c.Adopt(cluster)
		}
	}
	if len(c.unheard()) == 0 {
		c.adoptUncontested()
	}
	return true
}

// joinCanvass waits for the canvass that is under way, or makes one.
func (c *ClusterChoice) joinCanvass(ctx context.Context, ask AskSeed) {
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
	if ctx.Err() == nil { // Seeds that were not given their full time may still have answered.
		c.adoptUncontested()
	}
	close(c.canvassed)
	c.canvassed = nil
}

// canvass gives the seeds time to vote, and then asks those that have not.
func (c *ClusterChoice) canvass(ctx context.Context, ask AskSeed) {
	unasked, cancel := context.WithTimeout(ctx, silentSeedWait)
	defer cancel()
	c.await(unasked, nil)
	if c.Chosen() != 0 || ctx.Err() != nil {
		return
	}
	c.mu.Lock()
	unheard := c.unheard()
	c.mu.Unlock()
	// A seed that fails because ctx has ended must not pass for one that is gone.
	asked, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*silentSeedWait)
	defer cancel()
	ended := make(chan struct{}, len(unheard))
	for _, addr := range unheard {
		go func() {
			cluster, unproven := ask(asked, addr)
			c.note(addr, vote{cluster, unproven})
			ended <- struct{}{}
		}()
	}
	for range unheard {
		c.await(ctx, ended)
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

// adoptUncontested chooses the only cluster that has votes. The lock must be held.
func (c *ClusterChoice) adoptUncontested() {
	if clusters := slices.Collect(maps.Keys(c.votes())); len(clusters) == 1 {
		c.Adopt(clusters[0])
	}
}

// votes counts the seeds of each cluster. If members and relays disagree, it counts only members,
// so that a relay that lies cannot keep a gateway from starting.
func (c *ClusterChoice) votes() map[uint64]int {
	all := map[uint64]int{}
	members := map[uint64]int{}
	for _, v := range c.seeds {
		if v.cluster == 0 {
			continue
		}
		all[v.cluster]++
		if !v.unproven {
			members[v.cluster]++
		}
	}
	if len(all) > 1 && len(members) > 0 {
		return members
	}
	return all
}

// disagreement returns an error if the seeds name several clusters.
func (c *ClusterChoice) disagreement() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.votes()) < 2 {
		return nil
	}
	var found []string
	for _, addr := range slices.Sorted(maps.Keys(c.seeds)) {
		if cluster := c.seeds[addr].cluster; cluster != 0 {
			found = append(found, fmt.Sprintf("%s is of cluster %d", addr, cluster))
		}
	}
	return fmt.Errorf("%s, and no cluster answers at most of the addresses: "+
		"leave out those of the other cluster", strings.Join(found, ", "))
}
