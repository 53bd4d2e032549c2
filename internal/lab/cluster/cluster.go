// Package cluster runs a Meridian cluster on this machine. Each member, relay and storage node is a
// real process, with its own port and directory. A Node stands for the machine under one such
// process: it can be killed, frozen, rebooted, wiped, cut off, or given an old copy of its disk. No
// process outlives the one that started it.
//
// A node's directory holds its disk (data/), its log, and its boot memory (boot/). The boot memory
// stands for the directory in RAM where a real process keeps its rollback marker, which a reboot
// erases.
package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/ledgerline/meridian/internal/lab/faults/fault"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
	"github.com/ledgerline/meridian/internal/trust"
)

// Config describes a cluster. Only Dir is needed.
type Config struct {
	Dir    string // holds a directory for each node; a cluster that ran there before resumes
	Binary string // by default, the running one

	Members int // 3 by default
	Relays  int
	Stores  int
	Keepers int // each in a rack of its own
	Racks   int // over which the storage nodes are spread, 3 by default
	// Zones, if set, are those over which the nodes of each role are dealt.
	Zones Zones
	// Ranges is the number of ranges that the first Stores nodes start with. By default there is
	// one range in all.
	Ranges int

	// Port is that of the first member, and the other nodes take the ports after it. By default
	// they take any free ones.
	Port   int
	TLS    bool              // see Certs
	Faulty bool              // lets faults be injected into clocks, disks and links: see Node.Host
	CPUs   []int             // the cores that the nodes share; by default, all
	Flags  map[Role][]string // added to the command lines

	// AdmitsClientGo has Start turn the setting admit_client_go on in a new cluster.
	AdmitsClientGo bool
	// DistrustsRelays leaves out --trust-relays, which the lab otherwise gives without TLS.
	DistrustsRelays bool

	// PipesLogs passes each log through a pipe, for Node.BlockLog.
	PipesLogs bool

	// Network, if set, gives every node a host of its own, so that its links can be impaired.
	Network *network.Network
	// UsesNames has the nodes called by the names of those hosts. Package nameserver must run.
	UsesNames bool
}

// Cluster is the nodes of one Config. Only Add and AddSpares change the lists of nodes, and they
// must not run concurrently with any other method.
type Cluster struct {
	Members, Relays, Stores, Keepers []*Node

	spares []*Node
	config Config
	// addrs holds the address of each node, by name. It is kept on disk, because a member's address
	// is in the Raft log and so must be the same when the cluster resumes.
	addrs        map[string]string
	reservations []io.Closer
	http         *http.Client
	authority    *trust.Authority // nil without TLS
	admin        *trust.Identity
}

// Start starts a cluster and waits until it has a leader. Storage nodes may not have registered
// yet.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c, err := New(config)
	if err != nil {
		return nil, err
	}
	if err := c.Start(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// New creates the nodes' directories, addresses and certificates, but starts no process.
func New(config Config) (_ *Cluster, err error) {
	config.Members = cmp.Or(config.Members, 3)
	config.Racks = cmp.Or(config.Racks, 3)
	if config.Binary == "" {
		config.Binary, err = os.Executable()
		if err != nil {
			return nil, err
		}
	}
	c := &Cluster{config: config, addrs: map[string]string{}}
	if err := c.layOut(); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) layOut() error {
	if err := errors.Join(c.loadAddrs(), c.openAuthority()); err != nil {
		return err
	}
	roles := slices.Concat(
		slices.Repeat([]Role{Member}, c.config.Members),
		slices.Repeat([]Role{Relay}, c.config.Relays),
		slices.Repeat([]Role{Store}, c.config.Stores),
		slices.Repeat([]Role{Keeper}, c.config.Keepers),
	)
	for _, role := range roles {
		if _, err := c.Add(role); err != nil {
			return err
		}
	}
	for _, n := range c.Members {
		n.Args = c.commandLine(n) // Only now are all its peers known.
	}
	transport := c.Dialer().HTTP()
	// A kept connection would outlive the process at its other end.
	transport.DisableKeepAlives = true
	c.http = &http.Client{Transport: transport}
	return nil
}

// Add lays out one more node, and does not start it.
func (c *Cluster) Add(role Role) (*Node, error) {
	n := &Node{Role: role, binary: c.config.Binary, cpus: c.config.CPUs}
	n.pipesLog = c.config.PipesLogs
	list := &c.Members
	switch role {
	case Member:
		n.Name = string(rune('a' + len(c.Members)))
	case Relay:
		n.Name = fmt.Sprintf("relay%d", len(c.Relays)+1)
		list = &c.Relays
	case Store:
		n.Name = fmt.Sprintf("store%d", len(c.Stores)+1)
		list = &c.Stores
		n.Rack = fmt.Sprintf("r%d", len(c.Stores)%c.config.Racks+1)
	case Keeper:
		n.Name = fmt.Sprintf("keeper%d", len(c.Keepers)+1)
		list = &c.Keepers
		n.Rack = fmt.Sprintf("r%d", len(c.Keepers)+1)
	}
	n.Zone = c.config.Zones.Of(len(*list))
	n.dir = filepath.Join(c.config.Dir, n.Name)
	err := os.MkdirAll(n.dir, 0o700)
	if err == nil {
		n.Addr, err = c.claimAddr(n.Name)
	}
	if err == nil {
		err = c.connect(n)
	}
	if err == nil && c.config.Faulty {
		n.Host, err = fault.Open(n.pagePath())
	}
	if err == nil {
		err = c.Certify(n)
	}
	if err != nil {
		return nil, err
	}
	*list = append(*list, n)
	n.Args = c.commandLine(n)
	return n, nil
}

func (c *Cluster) commandLine(n *Node) []string {
	args := []string{string(n.Role), "--listen", network.WithIP(n.Addr)}
	if c.config.UsesNames && n.Role != Member {
		args = append(args, "--advertise", n.Addr)
	}
	switch n.Role {
	case Member:
		var peers []string
		for _, peer := range c.Members {
			peers = append(peers, peer.Name+"="+peer.Addr)
		}
		args = append(args, "--name", n.Name, "--data", n.DataDir(),
			"--peers", strings.Join(peers, ","))
	case Relay:
		args = append(args, "--addr", c.AddrFlag())
	case Keeper:
		args = append(args, "--addr", c.AddrFlag(), "--data", n.DataDir(),
			"--labels", n.labels())
	case Store:
		args = append(args, "--addr", c.AddrFlag(), "--data", n.DataDir(),
			"--labels", n.labels())
		if index := slices.Index(c.Stores, n); c.config.Ranges > 0 && index < c.config.Stores {
			racks := min(c.config.Racks, c.config.Stores)
			layout := fmt.Sprintf("%d/%d/%d/%d", index, c.config.Stores, racks, c.config.Ranges)
			args = append(args, "--layout", layout)
		}
	}
	isFrontend := n.Role == Member || n.Role == Relay
	if isFrontend && !c.config.TLS && !c.config.DistrustsRelays {
		args = append(args, "--trust-relays")
	}
	if isFrontend && n.Zone != "" {
		args = append(args, "--zone", string(n.Zone))
	}
	if c.config.TLS {
		args = append(args, "--certs", n.certsDir())
	}
	if c.IsLone() && n.Role != Member {
		args = append(args, "--lone-member")
	}
	return append(args, c.config.Flags[n.Role]...)
}

func (c *Cluster) addrsPath() string { return filepath.Join(c.config.Dir, "addresses.json") }

func (c *Cluster) loadAddrs() error {
	saved, err := os.ReadFile(c.addrsPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = json.Unmarshal(saved, &c.addrs)
	}
	if err != nil {
		return fmt.Errorf("cannot read %s (%w): use another directory", c.addrsPath(), err)
	}
	if first := c.addrs["a"]; c.config.Port != 0 && first != loopback(c.config.Port) {
		return fmt.Errorf("the cluster in %s starts at %s: give that port, or another directory",
			c.config.Dir, first)
	}
	return nil
}

// claimAddr reserves an address for a node, and saves it. A node that has run in this directory
// before gets the address that it had.
func (c *Cluster) claimAddr(name string) (addr string, err error) {
	if name == "a" && c.config.Port != 0 {
		c.addrs[name] = loopback(c.config.Port)
	}
	var reservation io.Closer
	addr = c.addrs[name]
	switch {
	case addr != "":
		reservation, err = reserve(addr)
	case c.config.Port != 0:
		addr, reservation, err = reserveFrom(c.config.Port + len(c.addrs))
	default:
		addr, reservation, err = ReserveAddr()
	}
	if err != nil {
		return "", fmt.Errorf(
			"no port for %s (%w): stop what holds it, or start a new cluster on another", name, err)
	}
	c.addrs[name] = addr
	c.reservations = append(c.reservations, reservation)
	saved, _ := json.Marshal(c.addrs)
	return addr, os.WriteFile(c.addrsPath(), saved, 0o600)
}

// Start revives every node, founds the cluster if its directory is new, and waits for the cluster
// to Settle.
func (c *Cluster) Start(ctx context.Context) error {
	if _, err := os.Stat(c.foundedPath()); err != nil && c.config.AdmitsClientGo {
		if err := c.foundAdmittingClientGo(ctx); err != nil {
			return err
		}
	}
	for _, n := range c.Nodes() {
		if err := n.Revive(); err != nil {
			return err
		}
	}
	_, err := os.Stat(c.foundedPath())
	if errors.Is(err, fs.ErrNotExist) {
		err = c.Init(ctx)
	}
	if err != nil {
		return err
	}
	return c.Settle(ctx)
}

// Stop stops every node with SIGTERM, the members last.
func (c *Cluster) Stop() error {
	var errs []error
	for _, nodes := range [][]*Node{slices.Concat(c.Stores, c.Keepers, c.Relays), c.Members} {
		failed := make([]error, len(nodes))
		var stopping sync.WaitGroup
		for i, n := range nodes {
			stopping.Go(func() { failed[i] = n.Stop() })
		}
		stopping.Wait()
		errs = append(errs, failed...)
	}
	return errors.Join(errs...)
}

// Close kills every node and gives up the ports. The directory stays.
func (c *Cluster) Close() {
	for _, n := range c.Machines() {
		n.Kill()
	}
	for _, reservation := range c.reservations {
		reservation.Close()
	}
}

// Erase removes every node's disk and log, after Close.
func (c *Cluster) Erase() error {
	errs := []error{os.Remove(c.addrsPath()), os.RemoveAll(c.foundedPath())}
	for _, n := range c.Machines() {
		errs = append(errs, os.RemoveAll(n.dir))
	}
	return errors.Join(errs...)
}

// Nodes lists the members, the relays, the storage nodes and the keepers.
func (c *Cluster) Nodes() []*Node { return slices.Concat(c.Members, c.Relays, c.Stores, c.Keepers) }

// Node finds a node by name, or returns nil.
func (c *Cluster) Node(name string) *Node {
	for _, n := range c.Nodes() {
		if n.Name == name {
			return n
		}
	}
	return nil
}

// Rack lists the storage nodes in a rack.
func (c *Cluster) Rack(name string) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Stores), func(n *Node) bool { return n.Rack != name })
}

// Addrs lists the members' addresses.
func (c *Cluster) Addrs() []string {
	var addrs []string
	for _, n := range c.Members {
		addrs = append(addrs, n.Addr)
	}
	return addrs
}

// AddrFlag is Addrs as --addr takes them.
func (c *Cluster) AddrFlag() string { return strings.Join(c.Addrs(), ",") }

// Except returns nodes without the given ones.
func Except(nodes []*Node, without ...*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool {
		return slices.Contains(without, n)
	})
}
