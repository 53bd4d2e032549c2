package store

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"

	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// This file keeps the cluster's format level, which says what a node may write and send. The
// coordinator raises it when an operator finalizes an upgrade, and only if every node reads the new
// level. So once a node has learned of a level, every peer that can still run reads it, although a
// peer may learn of it a heartbeat later, or after an outage.
//
// The level is stored as the format of the directory, which an earlier release refuses to open.

// firstDiskFormat is the format of a directory at level 1. Format 1 was never released.
const firstDiskFormat = 2

func diskFormatAt(level int) int { return firstDiskFormat + level - 1 }

func (who identity) formatLevel() int { return who.Format - firstDiskFormat + 1 }

// formatLevel is the highest level that is on this node's disk. It never falls. Under PD it is 1.
func (p *process) formatLevel() int { return int(p.activeLevel.Load()) }

// currentIdentity is the identity as it is on the disk. The node's own copy never changes.
func (n *node) currentIdentity() identity {
	who := n.identity
	who.Format = diskFormatAt(n.formatLevel())
	return who
}

// learnFormatLevel takes the level from the coordinator's answer to a heartbeat. It returns once
// that is on the disk.
func (p *process) learnFormatLevel(ctx context.Context, level int) error {
	if level <= p.formatLevel() {
		return nil
	}
	return p.call(ctx, func(n *node) {
		n.saveFormatLevel(level)
		n.afterCommit(func() {
			n.activeLevel.Store(int64(level))
			slog.Info("the upgrade has been finalized", "node", n.id, "format_level", level)
		})
	})
}

// saveFormatLevel adds the level to the iteration's batch.
func (n *node) saveFormatLevel(level int) {
	who := n.identity
	who.Format = diskFormatAt(level)
	n.disk.Set(engine.Key(engine.KeyIdentity), wire.EncodeJSON(who))
	n.disk.MustSync = true
}

// checkFormat refuses a database that this release cannot read.
func (s *server) checkFormat(d *engine.Disk) error {
	var who struct{ Format int }
	hasIdentity := d.Get(engine.Key(engine.KeyIdentity), func(value []byte) error {
		return json.Unmarshal(value, &who)
	})
	if who.Format > maxDiskFormat {
		return fmt.Errorf(
			"%s was written in format %d, and this version reads %d: upgrade meridian",
			s.Dir, who.Format, maxDiskFormat)
	}
	if hasIdentity && who.Format < firstDiskFormat {
		// No peer has a signed stamp from such a disk, so an old one would pass for up to date.
		return fmt.Errorf("%s was written by a build from before 0.1.0, whose data this "+
			"version cannot read: go on running that build, or start a new cluster on empty "+
			"directories (see docs/upgrading.md)", s.Dir)
	}
	return nil
}
