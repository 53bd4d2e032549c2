package calls

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
	"github.com/ledgerline/meridian/internal/store/layout"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	zoneRanges = 4
	accounts   = 64
	// settleTime outlasts the storage nodes' detection of a silent peer.
	settleTime = 5 * time.Second
)

// InZones times whole transactions from a gateway in east, where the leaders are too: first with
// every zone up, and then with west frozen. The process must have called network.Isolate.
func InZones(
	ctx context.Context, binary string, topology cluster.Topology, each time.Duration,
) (timings []Timing, err error) {
	hosts, err := network.New()
	if err != nil {
		return nil, err
	}
	defer hosts.Close()
	config := cluster.Config{
		Binary: binary, Network: hosts, Zones: topology.Zones, Ranges: zoneRanges,
		Members: topology.Members, Stores: topology.Members, Racks: topology.Members,
	}
	err = onCluster(ctx, config, func(c *cluster.Cluster, _ *client.Client) error {
		if err := (operator{cluster: c, binary: binary}).leadInEast(ctx); err != nil {
			return err
		}
		if err := c.SeparateZones(topology.RoundTrips, []*network.Host{hosts.Home}); err != nil {
			return err
		}
		b, err := openBank(ctx, c)
		if err != nil {
			return err
		}
		defer b.db.Close()
		timings, err = b.measure(ctx, "", each)
		if err != nil {
			return err
		}
		for _, n := range cluster.InZone(c.Nodes(), "west") {
			n.Freeze()
		}
		withoutWest, err := b.measure(ctx, ", west frozen", each)
		timings = append(timings, withoutWest...)
		return err
	})
	return timings, err
}

// leadInEast gives the commands of docs/sites.md, and waits until they have had their effect.
func (o operator) leadInEast(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	rule := []string{"rule", "set", "default", "--leader-zones", "east,west", "--yes"}
	if len(o.cluster.Members) > 3 {
		rule = append(rule, "--zones", "east=2,west=2,far=1")
	} else {
		rule = append(rule, "--replicas", "3")
	}
	prefer := []string{"member", "prefer", "--zones", "east,west"}
	for _, command := range [][]string{prefer, rule} {
		err := cluster.Await(ctx, func() error {
			_, err := o.run(ctx, append(command, "--addr", o.cluster.AddrFlag())...)
			return err
		})
		if err != nil {
			return err
		}
	}
	// A range that has only four of its five voters yet may need west for a majority.
	return cluster.Await(ctx, func() error {
		said, err := o.run(ctx, "status", "--addr", o.cluster.AddrFlag())
		for _, wanted := range []string{"HEALTHY", "any 1 zone", "It is in east"} {
			if err == nil && !strings.Contains(said, wanted) {
				err = fmt.Errorf("the status lacks %q: %s", wanted, said)
			}
		}
		return err
	})
}

// bank is the only writer of its accounts, so it knows what each read must return.
type bank struct {
	db       *txn.DB
	balances [accounts]int
	// popular draws a few accounts far more often than the rest.
	popular *rand.Zipf
}

func openBank(ctx context.Context, c *cluster.Cluster) (*bank, error) {
	certs, err := client.LoadCertificates(c.Certs(trust.Gateway))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	db, err := txn.Open(ctx, c.Addrs(), txn.WithCertificates(certs), txn.InZone("east"))
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	return &bank{db: db, popular: rand.NewZipf(random, 1.1, 1, accounts-1)}, err
}

func (b *bank) measure(
	ctx context.Context, condition string, each time.Duration,
) (timings []Timing, _ error) {
	if _, err := (call{"warming up", b.transfer}).measure(ctx, settleTime); err != nil {
		return nil, err
	}
	for _, c := range []call{
		{"timestamp" + condition, b.takeTimestamp},
		{"read" + condition, b.read},
		{"transfer" + condition, b.transfer},
	} {
		timing, err := c.measure(ctx, each)
		if err != nil {
			return timings, err
		}
		timings = append(timings, timing)
	}
	return timings, nil
}

func (b *bank) takeTimestamp(ctx context.Context) error {
	_, err := b.db.Timestamp(ctx)
	return err
}

func keyOf(account int) []byte {
	return fmt.Appendf(layout.Key(account%zoneRanges), "/account/%d", account)
}

// check takes an account that has never been written for empty.
func (b *bank) check(account int, value []byte) error {
	if balance, _ := strconv.Atoi(string(value)); balance != b.balances[account] {
		return fmt.Errorf("account %d has %q, and not %d", account, value, b.balances[account])
	}
	return nil
}

func (b *bank) read(ctx context.Context) error {
	account := int(b.popular.Uint64())
	value, err := b.db.Get(ctx, keyOf(account))
	if err != nil {
		return err
	}
	return b.check(account, value)
}

// transfer reads two accounts together, and writes both.
func (b *bank) transfer(ctx context.Context) error {
	from := int(b.popular.Uint64())
	to := (from + 1 + rand.IntN(accounts-1)) % accounts
	changes := map[int]int{from: -1, to: 1}
	err := b.db.Update(ctx, func(t *txn.Txn) error {
		found, err := t.BatchGet(ctx, [][]byte{keyOf(from), keyOf(to)})
		if err != nil {
			return err
		}
		for account, change := range changes {
			if err := b.check(account, found[string(keyOf(account))]); err != nil {
				return err
			}
			t.Put(keyOf(account), []byte(strconv.Itoa(b.balances[account]+change)))
		}
		return nil
	})
	for account, change := range changes {
		b.balances[account] += change
	}
	return err
}
