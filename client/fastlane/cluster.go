package fastlane

// A gateway, a relay or a new storage node is told of its cluster only by a list of addresses, the
// seeds. Addresses are reused, so another cluster may answer at one of them, and its timestamps and
// routes must never be used. Believing the first answer would leave that to a race.
//
// So the seeds vote. A cluster is chosen once it answers at most of them. Seeds may also be down,
// so a cluster is chosen too if no seed contradicts it, and the others have failed or stayed silent
// for a while. The choice is final: by the time that the seeds say otherwise, they may all have
// been given away.

import (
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

// silentSeedWait is how long after the first answer a silent seed can delay the choice.
const silentSeedWait = time.Second

// ClusterChoice decides which cluster is a caller's own. It is safe for concurrent use.
type ClusterChoice struct {
	chosen atomic.Uint64

	mu sync.Mutex
	// seeds has the latest news of each seed.
	seeds map[string]seedNews
	// overdue is set silentSeedWait after the first answer.
	overdue     bool
	firstAnswer sync.Once
	// changed is closed and replaced whenever there is news.
	changed chan struct{}
}

type seedNews struct {
	// cluster is zero until the seed has named one. It is kept if the seed fails later.
	cluster uint64
	failed  bool
	// unproven is set for a relay under TLS, which is not believed against a member.
	unproven bool
}

// NewClusterChoice returns a choice that has not been made yet.
func NewClusterChoice(seeds []string) *ClusterChoice {
	c := &ClusterChoice{seeds: map[string]seedNews{}, changed: make(chan struct{})}
	for _, addr := range seeds {
		c.seeds[addr] = seedNews{}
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
		c.stopWaiting()
	}
}

// Failed notes that an attempt to ask the process at addr has brought no cluster's ID.
func (c *ClusterChoice) Failed(addr string) {
	c.update(addr, func(news *seedNews) { news.failed = true })
}

// Vote notes the cluster of the process at addr, and waits for the choice. It returns an error if
// the seeds disagree, or if the context ends first. Unproven is MustProve of that connection.
func (c *ClusterChoice) Vote(
	ctx context.Context, addr string, cluster uint64, unproven bool,
) error {
	c.update(addr, func(news *seedNews) {
		*news = seedNews{cluster: cluster, unproven: unproven}
		c.firstAnswer.Do(func() { time.AfterFunc(silentSeedWait, c.stopWaiting) })
	})
	for c.Chosen() == 0 {
		c.mu.Lock()
		changed := c.changed
		err := c.disagreement()
		if _, isSeed := c.seeds[addr]; !isSeed {
			err = errors.New("none of the given addresses has named a cluster yet")
		}
		c.mu.Unlock()
		if c.Chosen() != 0 {
			break
		}
		if err != nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (c *ClusterChoice) update(addr string, change func(*seedNews)) {
	if c.Chosen() != 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if news, isSeed := c.seeds[addr]; isSeed {
		change(&news)
		c.seeds[addr] = news
		c.decide()
	}
}

func (c *ClusterChoice) stopWaiting() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.overdue = true
	c.decide()
}

// decide makes the choice if it can, and wakes those who wait. The lock must be held.
func (c *ClusterChoice) decide() {
	votes := c.votes()
	for cluster, count := range votes {
		uncontested := len(votes) == 1 && c.waitIsOver()
		if uncontested || 2*count > len(c.seeds) {
			c.chosen.CompareAndSwap(0, cluster)
		}
	}
	close(c.changed)
	c.changed = make(chan struct{})
}

// votes counts the seeds of each cluster. If members and relays disagree, it counts only members,
// so that a relay that lies cannot keep a gateway from starting.
func (c *ClusterChoice) votes() map[uint64]int {
	all := map[uint64]int{}
	members := map[uint64]int{}
	for _, news := range c.seeds {
		if news.cluster == 0 {
			continue
		}
		all[news.cluster]++
		if !news.unproven {
			members[news.cluster]++
		}
	}
	if len(all) > 1 && len(members) > 0 {
		return members
	}
	return all
}

func (c *ClusterChoice) waitIsOver() bool {
	for _, news := range c.seeds {
		if news.cluster == 0 && !news.failed {
			return c.overdue
		}
	}
	return true
}

// disagreement returns an error if the seeds name several clusters, and no more news is awaited.
func (c *ClusterChoice) disagreement() error {
	if len(c.votes()) < 2 || !c.waitIsOver() {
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
