package store

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

var (
	seed   = flag.Uint64("seed", 0, "the seed of TestRandomFaults; 0 draws one")
	rounds = flag.Int("rounds", 10, "how many faults TestRandomFaults deals")
)

// counter is a key that one client counts up, while another reads it through any replica by any old
// route.
type counter struct {
	key []byte
	// Every read must lie between what was acknowledged or read before it, and what was tried by
	// its end.
	known, tried atomic.Int64
}

func decimal(n int64) string {
	if n == 0 {
		return ""
	}
	return strconv.FormatInt(n, 10)
}

func (k *counter) check(c *cluster, floor int64, text string) {
	got, _ := strconv.ParseInt(text, 10, 64)
	if tried := k.tried.Load(); got < floor || got > tried {
		c.t.Errorf("key %q reads %d, after %d was known and %d tried", k.key, got, floor, tried)
	}
	for known := k.known.Load(); got > known && !k.known.CompareAndSwap(known, got); {
		known = k.known.Load()
	}
}

func (k *counter) count(c *cluster) {
	from := k.known.Load()
	k.tried.Store(max(k.tried.Load(), from+1))
	found, err := c.swap(c.routeTo(k.key), k.key, decimal(from), decimal(from+1))
	if err == nil && found == decimal(from) {
		k.check(c, from, decimal(from+1))
	} else if err == nil {
		k.check(c, from, found)
	}
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

// meddle sends a command that is plausible, and often unwise.
func (c *cluster) meddle(random *rand.Rand, nodes []uint64) *command {
	routes := c.routes()
	i := random.IntN(len(routes))
	r := routes[i]
	neighbour := routes[(i+len(routes)+2*random.IntN(2)-1)%len(routes)]
	someone := pick(random, r.Region.Peers).StoreId
	// Membership drifts towards the neighbour's, or no merge would ever be possible.
	lacking := slices.DeleteFunc(slices.Clone(nodes), func(node uint64) bool {
		return r.PeerOn(node) != nil || (neighbour.PeerOn(node) == nil && random.IntN(8) > 0)
	})
	switch dice := random.IntN(10); {
	case !r.All(rangedesc.Votes) && dice < 4:
		// The voter that is replaced may well be alive, or lead.
		learner := r.Region.Peers[slices.IndexFunc(r.Region.Peers, func(p *metapb.Peer) bool {
			return !rangedesc.Votes(p)
		})]
		changes := []*pdpb.ChangePeer{
			promote(r, learner.StoreId).ChangePeer, remove(r, someone).ChangePeer,
		}
		return c.stamp(r, command{ChangePeerV2: &pdpb.ChangePeerV2{Changes: changes}})
	case !r.All(rangedesc.Votes) && dice < 8:
		return c.stamp(r, promote(r, someone))
	case len(r.Region.Peers) > 3 && (neighbour.PeerOn(someone) == nil || dice < 2):
		return c.stamp(r, remove(r, someone))
	case dice < 2 && len(r.Region.Peers) < 5 && len(lacking) > 0:
		return c.stamp(r, c.addLearner(pick(random, lacking)))
	case dice == 2 && len(routes) < 10:
		return c.stamp(r, split())
	case dice < 8 && len(routes) > 3:
		return c.stamp(r, mergeInto(neighbour))
	}
	return c.stamp(r, transfer(r, someone))
}

func TestRandomFaults(t *testing.T) {
	c := newCluster(t, 5, 6)
	seed := *seed
	if seed == 0 {
		seed = rand.Uint64()
	}
	t.Logf("the same faults are dealt by -seed=%d", seed)
	var nodes []uint64
	for _, h := range c.hosts {
		nodes = append(nodes, h.id())
	}

	var over atomic.Bool
	var clients sync.WaitGroup
	stopClients := func() { over.Store(true); clients.Wait() }
	t.Cleanup(stopClients)
	repeat := func(stream uint64, pause time.Duration, do func(*rand.Rand)) {
		clients.Go(func() {
			for random := rand.New(rand.NewPCG(seed, stream)); !over.Load(); time.Sleep(
				time.Duration(random.Int64N(int64(pause))),
			) {
				do(random)
			}
		})
	}
	counters := make([]counter, 12)
	for i := range counters {
		k := &counters[i]
		k.key = keycodec.Encode(fmt.Appendf(nil, "k%08d/%d", i/2, i))
		// Some ranges are always busy, and others fall quiesced between writes.
		repeat(uint64(2*i), 20*time.Millisecond<<(i/4*4), func(*rand.Rand) { k.count(c) })
		var seen []route
		repeat(uint64(2*i+1), 40*time.Millisecond, func(random *rand.Rand) {
			seen = append(seen[max(0, len(seen)-100):], c.routeTo(k.key))
			r := pick(random, seen)
			floor := k.known.Load()
			if got, err := c.readAt(r, r.leader, k.key); err == nil {
				k.check(c, floor, got)
			}
		})
	}
	var sent []*command
	repeat(100, 60*time.Millisecond, func(random *rand.Rand) {
		sent = append(sent, c.meddle(random, nodes))
		c.send(sent[len(sent)-1])
		c.send(pick(random, sent))
	})

	// With logs trimmed early, replicas that fall behind need copies, and skip splits and merges.
	repeat(102, 200*time.Millisecond, func(random *rand.Rand) {
		pick(random, c.hosts).inspect(func(n *node) {
			for r := range n.groups.awake {
				n.advance(r)
				if r.group != nil {
					r.group.floor = r.Applied
					n.trimLog(r, 1)
				}
			}
		})
	})

	random := rand.New(rand.NewPCG(seed, 101))
	links := rand.New(rand.NewPCG(seed, 103))
	for round := 0; round < *rounds && !t.Failed(); round++ {
		// During each of the other faults, one link in eight fails in one direction.
		for _, h := range c.hosts {
			h.deafTo.Store(links.Int32() & links.Int32() & links.Int32())
		}
		c.dealFault(random)
	}
	for _, h := range c.hosts {
		h.deafTo.Store(0)
	}
	stopClients()
	for i := range counters {
		k := &counters[i]
		c.await("every key can be written", func() bool {
			before := k.known.Load()
			k.count(c)
			return k.known.Load() > before
		})
	}
	c.awaitQuiescence()
	c.await("replicas are exactly where the routes say", c.replicasMatchRoutes)
	last := c.routes()[0].Region.RegionEpoch
	t.Logf("%d writes to the busiest key; the first range ended at %v",
		counters[0].known.Load(), last)
}

func (c *cluster) dealFault(random *rand.Rand) {
	victims := []*host{pick(random, c.hosts)}
	if other := pick(random, c.hosts); other != victims[0] && random.IntN(2) == 0 {
		victims = append(victims, other)
	}
	lasts := time.Duration(random.Int64N(int64(1500 * time.Millisecond)))
	switch random.IntN(6) {
	case 0:
		victims = c.hosts
		fallthrough
	case 1, 2, 3:
		for _, h := range victims {
			h.cutPower()
			if random.IntN(2) == 0 {
				h.reboot()
			}
		}
		time.Sleep(lasts)
		for _, h := range victims {
			h.start()
		}
	default:
		for _, h := range victims {
			h.side.Store(1)
		}
		time.Sleep(3 * lasts)
		for _, h := range victims {
			h.side.Store(0)
		}
	}
	time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second))))
}

// replicasMatchRoutes also requires that they hold the same data, and that no node holds any other.
func (c *cluster) replicasMatchRoutes() bool {
	routes := c.routes()
	match := true
	contents := map[uint64]string{}
	for _, h := range c.hosts {
		h.inspect(func(n *node) {
			replicas := 0
			bytes := 0
			for _, want := range routes {
				if want.PeerOn(n.id) == nil {
					continue
				}
				r := n.replicas[want.Region.Id]
				content := dump(n.disk.DB,
					want.Region.StartKey, want.Region.EndKey)
				first, seen := contents[want.Region.Id]
				match = match && r != nil && r.IsAt(want.Region.RegionEpoch) &&
					(!seen || first == content)
				contents[want.Region.Id] = content
				replicas = replicas + 1
				bytes = bytes + len(content)
			}
			match = match && replicas == len(n.replicas) && bytes == len(dump(n.disk.DB, nil, nil))
		})
	}
	return match
}

func dump(db *pebble.DB, start, end []byte) string {
	var content []byte
	lower, upper := mvcc.Span(start, end)
	_ = engine.Scan(db, lower, upper, func(key, value []byte) error {
		content = append(append(content, key...), value...)
		return nil
	})
	return string(content)
}
