package upgrade

import (
	"fmt"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/version"
)

const (
	nextRelease = "after-" + version.Release
	nextLevel   = version.MaxFormatLevel + 1
	// newStateKey is in a state only once the next release's format has been used.
	newStateKey = `"bounds":`
)

// onceFinalized is the condition under which a correct release uses its new format.
var onceFinalized = fmt.Sprintf("n.state.ActiveFormatLevel() >= %d", nextLevel)

// buildNextRelease builds a release with a new format, which a leader uses while a condition holds.
//
// The new format stores each ceiling under another key, and adds a field to the state. That is the
// most dangerous kind of change: a member that skipped the unknown key would miss the ceilings, and
// repeat timestamps when it came to lead.
func buildNextRelease(t *testing.T, usesNewFormat string) string {
	const leadership = "internal/consensus/leadership/"
	after := func(file, old, added string) mutant.Edit {
		return mutant.Edit{File: file, Old: old, New: old + added}
	}
	before := func(file, old, added string) mutant.Edit {
		return mutant.Edit{File: file, Old: old, New: added + old}
	}
	return mutant.Binary(t,
		after("internal/version/version.go", `const Release = "`, "after-"),
		after("internal/version/version.go", "const MaxFormatLevel = ", "1 + "),
		after(leadership+"state.go", "type Command struct {",
			"\nBound timestamp.Timestamp `json:\"bound,omitempty\"`"),
		after(leadership+"state.go", "type State struct {",
			"\nBounds uint64 `json:\"bounds,omitempty\"`"),
		before(leadership+"state.go", "s.IDs = max(s.IDs, c.IDs)",
			"if c.Bound != 0 { s.Bounds++ }\n"),
		after(leadership+"log.go", "command.unreadable = err.Error()\n\t}",
			"\ncommand.Ceiling = max(command.Ceiling, command.Bound)"),
		before(leadership+"leader.go", "if n.raft.Propose(encode(command)) == nil {",
			"if "+usesNewFormat+" { command.Bound, command.Ceiling = command.Ceiling, 0 }\n"),
	)
}
