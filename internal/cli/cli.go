// Package cli implements the operator's commands. Each one calls the admin API, waits for any work
// that it started, and prints the answer for a person or, with --json, for a script. The package
// also has the flags and exit codes that all three programs share.
//
// It makes no decision about safety: the leader refuses what is unsafe, whoever asks. The exception
// is `meridian restore`, which runs when there is no leader, and calls package recovery itself.
package cli

import (
	"reflect"

	"github.com/alecthomas/kong"

	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Commands is the operator's part of the command line.
type Commands struct {
	Timestamp   timestampCmd   `cmd:"" group:"Look" help:"Print a new timestamp, or explain a given one."`
	Status      statusCmd      `cmd:"" group:"Look" help:"Say whether the data is safe, what more could fail, and what to do."`
	Explain     explainCmd     `cmd:"" group:"Look" help:"Say why a range is where it is, or why nothing moves."`
	Moves       movesCmd       `cmd:"" group:"Look" help:"List the moves in flight, and recent decisions."`
	Gateway     gatewayCmd     `cmd:"" group:"Look" help:"List the gateways, and find the slowest."`
	Ready       readyCmd       `cmd:"" group:"Look" help:"Say whether one process has caught up, for probes and scripts."`
	Member      memberCmd      `cmd:"" group:"Operate" help:"List, add, remove and replace members, and hand leadership over."`
	Node        nodeCmd        `cmd:"" group:"Operate" help:"List, inspect and remove storage nodes."`
	Range       rangeCmd       `cmd:"" group:"Operate" help:"List, inspect, split, merge and move ranges."`
	Drain       drainCmd       `cmd:"" group:"Operate" help:"Empty storage nodes, and then remove them."`
	Maintenance maintenanceCmd `cmd:"" group:"Operate" help:"Let a node or a rack go away for a while without a repair."`
	Pause       pauseCmd       `cmd:"" group:"Operate" help:"Stop starting repairs and balancing."`
	Resume      resumeCmd      `cmd:"" group:"Operate" help:"End a pause, or allow deletions again after a recovery."`
	Rule        ruleCmd        `cmd:"" group:"Operate" help:"Set how many replicas keys get, and where."`
	Settings    settingsCmd    `cmd:"" group:"Operate" help:"Show and change waits, sizes and copy budgets."`
	GC          gcCmd          `cmd:"" group:"Operate" help:"Show and set how long old versions are kept."`
	Upgrade     upgradeCmd     `cmd:"" group:"Operate" help:"Finalize an upgrade, once every server runs the new version."`
	Raw         rawCmd         `cmd:"" group:"Operate" help:"Convert the raw keys of release 0.1.1 to transactional keys, and drop them."`
	Backup      backupCmd      `cmd:"" group:"Survive a disaster" help:"Save the coordinator's state to a file."`
	Recover     recoverCmd     `cmd:"" group:"Survive a disaster" help:"Restart the group from its survivors, after a majority is lost for good."`
	Restore     restoreCmd     `cmd:"" group:"Survive a disaster" help:"Restart the group from a backup, after every member is lost."`
	Init        initCmd        `cmd:"" group:"Set up" help:"Found a new cluster, once, from members that have just been started."`
	Cert        certCmd        `cmd:"" group:"Set up" help:"Make and check certificates for mutual TLS."`
	Completion  completionCmd  `cmd:"" group:"Set up" help:"Print the script that completes commands in a shell."`
}

// Options are what a kong parser of Commands needs.
var Options = []kong.Option{
	kong.TypeMapper(reflect.TypeFor[rangemap.NodeID](), idMapper("node")),
	kong.TypeMapper(reflect.TypeFor[rangemap.RangeID](), idMapper("range")),
	kong.Vars{"key_syntax": keytext.Syntax},
}
