package recovery

// This file says when a new generation must delete nothing until an operator has agreed
// (placement/deletions.go): whenever the plan cannot show that it keeps every rule, lifetime
// and hold that was confirmed.

import (
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement"
)

// keepsProtections goes by the newest roll's digest. An earlier release's roll has none, and then
// only a complete log will do.
func (s Survey) keepsProtections(state leadership.State, c rollCall) bool {
	digest, err := placement.ProtectionsDigest(state.Records)
	agreesWithRoll := err == nil && c.missesNoRoll() && digest == c.newest.Protections
	return agreesWithRoll || s.checkLosesNothing(state, c) == nil
}
