package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/admin/metrics"
	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/store"
	"github.com/ledgerline/meridian/internal/store/layout"
	"github.com/ledgerline/meridian/internal/trust"
)

const defaultCapacityBytes = 1_000_000_000_000

type storeCmd struct {
	Data      string `required:"" placeholder:"DIR" help:"Where to keep the replicas."`
	Listen    string `required:"" placeholder:"HOST:PORT" help:"The one port for clients and other storage nodes."`
	Advertise string `placeholder:"HOST:PORT" help:"Where others reach this node, if not at --listen."`
	cli.AddrFlag
	Labels        map[string]string `mapsep:"," placeholder:"rack=r1,..." help:"Where the node stands: zone, rack, host."`
	CapacityBytes uint64            `placeholder:"N" help:"Declared bytes that fit here (default: 1 TB, or twice the layout's share)."`
	CopyBytesPerS uint64            `default:"100000000" name:"copy-bytes-per-s" placeholder:"N" help:"The fastest that it copies in or out, in declared bytes."`
	serverFlags

	Layout      string `group:"Laying out a cluster" placeholder:"INDEX/NODES/RACKS/RANGES" help:"Begin with this node's share of a ready-made cluster."`
	RangeBytes  uint64 `group:"Laying out a cluster" default:"96000000" placeholder:"N" help:"The mean size that a range declares."`
	FillerBytes uint32 `group:"Laying out a cluster" placeholder:"N" help:"Real bytes in each range."`
}

func (c *storeCmd) Help() string {
	return `A node that comes back with an empty or an older directory joins as a new node, and the old one's ranges are repaired.

Examples:
  meridian store --data /var/lib/meridian --listen 127.0.0.1:20160 --addr 127.0.0.1:2379 --labels rack=r1
  meridian store --data s7 --listen 127.0.0.1:20167 --layout 7/320/16/640000`
}

func (c *storeCmd) Run(ctx context.Context, m *machine.Machine) error {
	config, err := c.config(m)
	if err != nil {
		return cli.BadInput(err)
	}
	if config.Port, config.Identity, err = c.listen(c.Listen, trust.Store); err != nil {
		return err
	}
	if host, number, _ := net.SplitHostPort(config.Addr); number == "0" {
		_, number, _ = net.SplitHostPort(config.Port.Addr().String())
		config.Addr = net.JoinHostPort(host, number)
	}
	config.Watch = func(stats func(context.Context) (*pdpb.StoreStats, error)) http.Handler {
		return metrics.Alone(config.Identity, metrics.StorageNode(stats, config.Counts))
	}
	return store.Run(ctx, config)
}

func (c *storeCmd) config(m *machine.Machine) (store.Config, error) {
	config := store.Config{
		Machine: m, Dir: c.Data, Addr: c.Listen, Coordinators: c.Addr, Labels: map[string]string{},
		CapacityBytes: defaultCapacityBytes, CopyBytesPerS: c.CopyBytesPerS, Counts: new(store.Counts),
	}
	flag := "--listen"
	if c.Advertise != "" {
		flag, config.Addr = "--advertise", c.Advertise
	}
	if err := cli.CheckAddr(flag, config.Addr); err != nil {
		return config, err
	}
	if host, _, _ := net.SplitHostPort(config.Addr); host == "" || net.ParseIP(host).IsUnspecified() {
		return config, fmt.Errorf("others cannot reach this node at %s: add --advertise HOST:PORT, with a name that stays its own", config.Addr)
	}
	if c.CopyBytesPerS == 0 {
		return config, errors.New("--copy-bytes-per-s is 0, so no copy would ever end: give a rate, such as 100000000")
	}
	if c.Layout != "" {
		l, err := layout.Parse(c.Layout)
		if err != nil {
			return config, err
		}
		l.RangeBytes, l.FillerBytes = c.RangeBytes, int(c.FillerBytes)
		config.Layout, config.Labels["rack"], config.CapacityBytes = &l, l.Rack(), max(config.CapacityBytes, 2*l.ShareBytes())
	}
	if c.CapacityBytes > 0 {
		config.CapacityBytes = c.CapacityBytes
	}
	maps.Copy(config.Labels, c.Labels)
	return config, nil
}
