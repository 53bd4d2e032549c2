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

// Shape is the size of a cluster. What is left nil is as the directory was made, or else the default.
type Shape struct {
	Port   *int `json:"port"`
	Relays *int `json:"relays"`
	Stores *int `json:"stores"`
	Racks  *int `json:"racks"`
	Ranges *int `json:"ranges"`
}

func (s Shape) or(other Shape) Shape {
	return Shape{
		Port: cmp.Or(s.Port, other.Port), Relays: cmp.Or(s.Relays, other.Relays), Stores: cmp.Or(s.Stores, other.Stores),
		Racks: cmp.Or(s.Racks, other.Racks), Ranges: cmp.Or(s.Ranges, other.Ranges),
	}
}

// layOut keeps the ranges as they were first laid out, since the storage nodes derive their IDs from that.
// Storage nodes beyond the first ones join empty, and are filled by the planner.
func layOut(config Config, buttonsURL string) (_ *cluster.Cluster, ranges int, err error) {
	path := filepath.Join(config.Dir, "shape.json")
	made := config.Shape.or(Shape{Port: new(2379), Relays: new(0), Stores: new(6), Racks: new(3), Ranges: new(1000)})
	saved, err := os.ReadFile(path)
	if err == nil {
		var resumed Shape
		err = json.Unmarshal(saved, &resumed)
		made = resumed.or(made)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, 0, fmt.Errorf("cannot read %s (%w): use another --dir", path, err)
	}
	wanted := config.Shape.or(made)
	if *wanted.Ranges != *made.Ranges || *wanted.Racks != *made.Racks {
		return nil, 0, fmt.Errorf("%s was made with --ranges %d --racks %d: leave those flags out, or use another --dir", config.Dir, *made.Ranges, *made.Racks)
	}
	c, err := cluster.New(cluster.Config{
		Dir: config.Dir, Binary: config.Binary, Port: *wanted.Port, Relays: *wanted.Relays,
		Stores: *made.Stores, Racks: min(*made.Racks, *made.Stores), Ranges: *made.Ranges,
		Flags: map[cluster.Role][]string{cluster.Member: {"--buttons", buttonsURL}, cluster.Store: briskStoreFlags(*made.Stores, *made.Ranges)},
	})
	if err != nil {
		return nil, 0, err
	}
	for len(c.Stores) < *wanted.Stores && err == nil {
		_, err = c.Add(cluster.Store)
	}
	if c.Stores = c.Stores[:min(len(c.Stores), *wanted.Stores)]; err == nil {
		saved, _ = json.Marshal(made)
		err = os.WriteFile(path, saved, 0o600)
	}
	if err != nil {
		c.Close()
		return nil, 0, err
	}
	return c, *made.Ranges, nil
}
