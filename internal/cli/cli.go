// Package cli is the operator's commands: each calls the admin API, watches what it began, and words the answer
// for a person or a script. It also has the flags and exit codes that all commands share. It decides nothing
// about safety: the leader refuses what is unsafe, whoever asks.
package cli

import (
	"reflect"

	"github.com/alecthomas/kong"

	"github.com/ledgerline/meridian/internal/admin"
	"github.com/ledgerline/meridian/internal/atlas"
)

// Commands is the operator's part of the command line.
type Commands struct {
	Timestamp   timestampCmd   `cmd:"" group:"Look" help:"Print a new timestamp, or explain a given one."`
	Status      statusCmd      `cmd:"" group:"Look" help:"Say whether the data is safe, what more could fail, and what to do."`
	Explain     explainCmd     `cmd:"" group:"Look" help:"Say why a range is where it is, or why nothing moves."`
	Moves       movesCmd       `cmd:"" group:"Look" help:"List the moves in flight, and recent decisions."`
	Member      memberCmd      `cmd:"" group:"Operate" help:"List, add, remove and replace members, and hand leadership over."`
	Node        nodeCmd        `cmd:"" group:"Operate" help:"List, inspect and remove storage nodes."`
	Range       rangeCmd       `cmd:"" group:"Operate" help:"List, inspect, split, merge and move ranges."`
	Drain       drainCmd       `cmd:"" group:"Operate" help:"Empty storage nodes, and then remove them."`
	Maintenance maintenanceCmd `cmd:"" group:"Operate" help:"Let a node or a rack go away for a while without a repair."`
	Pause       pauseCmd       `cmd:"" group:"Operate" help:"Begin no more repair or balancing."`
	Resume      resumeCmd      `cmd:"" group:"Operate" help:"End a pause."`
	Rule        ruleCmd        `cmd:"" group:"Operate" help:"Say how many replicas keys get, and where."`
	Settings    settingsCmd    `cmd:"" group:"Operate" help:"Show and change waits, sizes and copy budgets."`
	Backup      backupCmd      `cmd:"" group:"Survive a disaster" help:"Save the coordinator's state to a file."`
	Recover     recoverCmd     `cmd:"" group:"Survive a disaster" help:"Carry on from the members that are left, after a majority is lost for good."`
	Restore     restoreCmd     `cmd:"" group:"Survive a disaster" help:"Start again from a backup, after every member is lost."`
	Cert        certCmd        `cmd:"" group:"Set up" help:"Make and check certificates for mutual TLS."`
	Completion  completionCmd  `cmd:"" group:"Set up" help:"Print the script that completes commands in a shell."`
}

// The options that a parser of Commands needs.
var (
	NodeIDs  = kong.TypeMapper(reflect.TypeFor[atlas.NodeID](), idMapper("node"))
	RangeIDs = kong.TypeMapper(reflect.TypeFor[atlas.RangeID](), idMapper("range"))
	Vars     = kong.Vars{"key_syntax": admin.KeySyntax}
)
