package dev

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// Layout is the size of a cluster. A field that is nil keeps the value with which the directory was
// made, or takes the default in a new directory.
type Layout struct {
	Port   *int `json:"port"`
	Relays *int `json:"relays"`
	Stores *int `json:"stores"`
	Racks  *int `json:"racks"`
	Ranges *int `json:"ranges"`
	// Zones is for cluster.TopologyNamed, and Delays makes its round trips real.
	Zones  *string `json:"zones"`
	Delays *bool   `json:"delays"`
}

func (s Layout) or(other Layout) Layout {
	return Layout{
		Port:   cmp.Or(s.Port, other.Port),
		Relays: cmp.Or(s.Relays, other.Relays),
		Stores: cmp.Or(s.Stores, other.Stores),
		Racks:  cmp.Or(s.Racks, other.Racks),
		Ranges: cmp.Or(s.Ranges, other.Ranges),
		Zones:  cmp.Or(s.Zones, other.Zones),
		Delays: cmp.Or(s.Delays, other.Delays),
	}
}

// laidOut is a cluster that is ready to start.
type laidOut struct {
	cluster *cluster.Cluster
	ranges  int
	zones   zones
}

// layOut creates or resumes the cluster in config.Dir. The numbers of ranges and racks cannot
// change once it exists, since the storage nodes derive their IDs from them. Storage nodes that are
// added later join empty, and the planner fills them.
func layOut(config Config, buttonsURL string) (_ laidOut, err error) {
	path := filepath.Join(config.Dir, "shape.json")
	made := config.Layout.or(Layout{
		Port:   new(2379),
		Relays: new(0),
		Stores: new(6),
		Racks:  new(3),
		Ranges: new(1000),
		Zones:  new(""),
		Delays: new(false),
	})
	saved, err := os.ReadFile(path)
	if err == nil {
		resumed := Layout{Zones: new(""), Delays: new(false)} // Release 0.1.1 saved neither.
		err = json.Unmarshal(saved, &resumed)
		made = resumed.or(made)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return laidOut{}, fmt.Errorf("cannot read %s (%w): use another --dir", path, err)
	}
	wanted := config.Layout.or(made)
	if *wanted.Ranges != *made.Ranges || *wanted.Racks != *made.Racks {
		return laidOut{}, fmt.Errorf(
			"%s was made with --ranges %d --racks %d: leave those flags out, or use another --dir",
			config.Dir, *made.Ranges, *made.Racks)
	}
	if *wanted.Zones != *made.Zones || *wanted.Delays != *made.Delays {
		return laidOut{}, fmt.Errorf("%s was made with other --zones or --delays: "+
			"leave those flags out, or use another --dir", config.Dir)
	}
	z, err := layOutZones(made)
	if err != nil {
		return laidOut{}, err
	}
	c, err := cluster.New(cluster.Config{
		Members: z.Members,
		Zones:   z.Zones,
		Network: z.network,
		Dir:     config.Dir,
		Binary:  config.Binary,
		Port:    *wanted.Port,
		Relays:  *wanted.Relays,
		Stores:  *made.Stores,
		Racks:   min(*made.Racks, *made.Stores),
		Ranges:  *made.Ranges,
		Flags: map[cluster.Role][]string{
			cluster.Member: {"--buttons", buttonsURL},
			cluster.Store:  fastRepairStoreFlags(*made.Stores, *made.Ranges),
		},
	})
	if err != nil {
		return laidOut{}, err
	}
	for len(c.Stores) < *wanted.Stores && err == nil {
		_, err = c.Add(cluster.Store)
	}
	c.Stores = c.Stores[:min(len(c.Stores), *wanted.Stores)]
	if err == nil {
		saved, _ = json.Marshal(made)
		err = os.WriteFile(path, saved, 0o600)
	}
	if err != nil {
		c.Close()
		return laidOut{}, err
	}
	return laidOut{c, *made.Ranges, z}, nil
}
