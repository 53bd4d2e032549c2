// Package zoneloss measures how long payments pause when the leading member's zone is lost, and
// when it returns. The pause grows with the replicas on a node, nearly all of which rest. So the
// nodes are as full as real ones, and each transfer goes to two accounts anywhere in the ranges.
package zoneloss

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/lab/bench/rig"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
	"github.com/ledgerline/meridian/internal/machine"
)

// Fault is how the zone is lost.
type Fault string

// A zone that is cut off runs on, and its processes reach each other.
const (
	CutOff Fault = "cut-off"
	Frozen Fault = "frozen"
	Killed Fault = "killed"
)

const (
	// patience bounds the cluster's start, and then the wait for calm.
	patience = 2 * time.Minute
	// calm is measured before the fault.
	calm = 3 * time.Second
)

// Config describes a run, on a cluster of its own under TLS.
type Config struct {
	Fault Fault
	// Topology has as many members as each range has replicas.
	Topology cluster.Topology
	// Binary is the program of the members and the storage nodes.
	Binary string
	// Stores must be a multiple of three, or five for five replicas.
	Stores, ReplicasPerStore int
	// CPUs are the cluster's cores.
	CPUs []int
	// Rate is in transfers a second.
	Rate float64
	// Away is how long the zone is lost, and Back how long the run goes on after its return.
	Away, Back time.Duration
}

func (c Config) ranges() int { return c.Stores * c.ReplicasPerStore / c.Topology.Members }

// Report is one run.
type Report struct {
	Fault  Fault `json:"fault"`
	Before Phase `json:"before"`
	Loss   Phase `json:"loss"`
	Return Phase `json:"return"`
	// Accounts is how many balances were checked, which is all that any transfer touched.
	Accounts int `json:"accounts"`
	// StoreSeconds is the processor time of the surviving storage nodes, from the loss on.
	StoreSeconds float64 `json:"store_cpu_seconds"`
}

func (r Report) String() string {
	return fmt.Sprintf("%-7s before %v; loss %v; return %v; %d balances right; %.1f cpu-s",
		r.Fault, r.Before, r.Loss, r.Return, r.Accounts, r.StoreSeconds)
}

// Run measures once. It fails if any transfer does, or if any balance is wrong afterwards. The
// process must have called network.Isolate.
func Run(ctx context.Context, config Config) (Report, error) {
	hosts, err := network.New()
	if err != nil {
		return Report{}, err
	}
	defer hosts.Close()
	dir, err := os.MkdirTemp("", "meridian-zone-loss-")
	if err != nil {
		return Report{}, err
	}
	c, err := cluster.New(cluster.Config{
		Dir: dir, Binary: config.Binary, CPUs: config.CPUs, TLS: true, Network: hosts,
		Zones: config.Topology.Zones, Members: config.Topology.Members,
		Stores: config.Stores, Racks: config.Topology.Members, Ranges: config.ranges(),
		Flags: map[cluster.Role][]string{cluster.Store: {"--range-bytes", "16000000"}},
	})
	if err != nil {
		return Report{}, err
	}
	report, err := (&scene{Config: config, cluster: c, hosts: hosts}).play(ctx)
	c.Close()
	if err != nil && ctx.Err() == nil {
		return report, fmt.Errorf("%w; the logs are in %s", err, dir)
	}
	return report, errors.Join(err, os.RemoveAll(dir))
}

type scene struct {
	Config
	cluster *cluster.Cluster
	hosts   *network.Network
}

func (s *scene) play(ctx context.Context) (Report, error) {
	lost, err := s.prepare(ctx)
	if err != nil {
		return Report{}, err
	}
	b, err := openBank(ctx, s.cluster, s.ranges())
	if err != nil {
		return Report{}, err
	}
	defer b.close()
	b.start(ctx, s.Rate)
	calmAt, err := b.awaitCalm(ctx)
	if err != nil {
		return Report{}, err
	}

	survivors := cluster.Except(s.cluster.Stores, lost...)
	usedBefore := rig.CPUSeconds(survivors...)
	// A transfer that is under way as the zone goes belongs to the loss.
	lostAt := time.Now().Add(-calm / 6)
	mend, err := s.strike(lost)
	if err != nil {
		return Report{}, err
	}
	machine.Sleep(ctx, s.Away)
	returnedAt := time.Now()
	if err := mend(); err != nil {
		return Report{}, err
	}
	machine.Sleep(ctx, s.Back)
	used := rig.CPUSeconds(survivors...) - usedBefore

	if err := b.audit(ctx); err != nil {
		return Report{}, err
	}
	return Report{
		Fault:        s.Fault,
		Before:       b.phase(calmAt, lostAt),
		Loss:         b.phase(lostAt, returnedAt),
		Return:       b.phase(returnedAt, time.Now()),
		Accounts:     len(b.balances),
		StoreSeconds: used,
	}, nil
}

// prepare starts the cluster, and returns the nodes of the leading member's zone. The gateway is in
// another near zone.
func (s *scene) prepare(ctx context.Context) (lost []*cluster.Node, _ error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c := s.cluster
	if err := s.found(ctx); err != nil {
		return nil, err
	}
	if err := c.Start(ctx); err != nil {
		return nil, err
	}
	if near := s.Topology.LeaderZones; near != "" {
		rule := []string{
			"rule", "set", "default", "--zones", "east=2,west=2,far=1",
			"--leader-zones", near, "--yes",
		}
		if err := s.insist(ctx, rule, []string{"resume"}); err != nil {
			return nil, err
		}
	}
	var leader *cluster.Node
	err := cluster.Await(ctx, func() error {
		status, err := s.operate(ctx, "status")
		if err != nil || !strings.HasPrefix(status, "HEALTHY") {
			return errors.Join(err, fmt.Errorf("the cluster is not healthy: %s", status))
		}
		leader, err = c.Leader(ctx)
		if err == nil && leader.Zone == "far" {
			err = errors.New("the leader is in the far zone")
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	// Gateways are dealt to the zones in turn, so after an idle host this one is in the second.
	gateways := []*network.Host{s.hosts.Home}
	if leader.Zone == s.Topology.Zones[0] {
		idle, err := s.hosts.AddHost()
		if err != nil {
			return nil, err
		}
		gateways = slices.Insert(gateways, 0, idle)
	}
	return cluster.InZone(c.Nodes(), leader.Zone), c.SeparateZones(s.Topology.RoundTrips, gateways)
}

// found sets the members up before any storage node runs, so that the planner finds nothing to do.
func (s *scene) found(ctx context.Context) error {
	c := s.cluster
	for _, member := range c.Members {
		if err := member.Start(); err != nil {
			return err
		}
	}
	if err := c.Init(ctx); err != nil {
		return err
	}
	// With this lifetime the safe point moves every 15 s, and so in each part of a run.
	commands := [][]string{
		{"settings", "set", "merge_bytes=1MB"},
		{"gc", "set", "--lifetime", "1m", "--yes"},
	}
	if near := s.Topology.LeaderZones; near != "" {
		// The rule for five replicas needs its nodes, and until then the planner would remove two.
		commands = append(commands, []string{"member", "prefer", "--zones", near},
			[]string{"pause"})
		for _, store := range c.Stores {
			store.SetFlag("--layout", store.Flag("--layout")+"/5")
		}
	}
	return s.insist(ctx, commands...)
}

func (s *scene) insist(ctx context.Context, commands ...[]string) error {
	for _, command := range commands {
		err := cluster.Await(ctx, func() error {
			_, err := s.operate(ctx, command...)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *scene) operate(ctx context.Context, args ...string) (string, error) {
	c := s.cluster
	command := c.Command(ctx, c.Members[0], append(args, "--addr", c.AddrFlag())...)
	said, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("meridian %s: %w: %s", args[0], err, said)
	}
	return string(said), nil
}

func (s *scene) strike(lost []*cluster.Node) (mend func() error, _ error) {
	if s.Fault == CutOff {
		others := append(cluster.Hosts(cluster.Except(s.cluster.Nodes(), lost...)...), s.hosts.Home)
		links := network.Between(cluster.Hosts(lost...), others)
		return s.hosts.Impair(network.Impairment{Loss: 1}, links...)
	}
	for _, n := range lost {
		n.Freeze() // So all stop at once, although it takes time to kill one.
	}
	if s.Fault == Killed {
		for _, n := range lost {
			n.Kill()
		}
	}
	return func() (err error) {
		for _, n := range lost {
			err = errors.Join(err, n.Revive())
		}
		return err
	}, nil
}
