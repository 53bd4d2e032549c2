package recovery

// A recovery goes on unasked only if it hears most members and enough keepers. Otherwise it lacks
// facts that no machine in reach has, and asks the operator for all of them in one refusal:
//
//   - That the silent machines are off, and that their disks cannot bring the old group back
//     (switchedoff.go).
//   - A time by which the old group had stopped (offby.go).
//   - That the operator's own certificate has not been revoked (caller.go).
//   - That a ban is true, if only one certificate reports it (banned.go).
//
// journal/asking-the-operator.md has the options that were rejected.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// OffByLayout shows an operator how to write the time that a recovery asks for.
const OffByLayout = "YYYY-MM-DD HH:MM:SS UTC"

// MissingFactsError ends a recovery that needs the operator's word.
type MissingFactsError struct {
	// SwitchedOff, unless it is empty, is all that Orders.SwitchedOff must have.
	SwitchedOff []string
	// DiskLost are the keepers that must be started, or added to Orders.DiskLost.
	DiskLost []uint64
	// MembersLost must be added to Orders.MembersLost.
	MembersLost []string
	// NeedsTime says that Orders.OffByMillis is missing, or does not fit the evidence.
	NeedsTime bool
	// questions each say what is in doubt, and how to settle it.
	questions []string
	// aboutKeepers is empty unless too few keepers count. It names the others, and says why.
	aboutKeepers string
}

func (e *MissingFactsError) ask(format string, args ...any) {
	e.questions = append(e.questions, fmt.Sprintf(format, args...))
}

func (e *MissingFactsError) isEmpty() bool { return len(e.questions) == 0 }

// Obstacle says briefly why a recovery has failed, for someone who has run no command.
func Obstacle(err error) string {
	missing, isAsked := errors.AsType[*MissingFactsError](err)
	if !isAsked {
		return err.Error()
	}
	return cmp.Or(missing.aboutKeepers, missing.questions[0])
}

// Error ends with the flags to add. The time is left blank, since one that is copied from the
// clocks in doubt would settle nothing.
func (e *MissingFactsError) Error() string {
	text := "the recovery needs your word."
	for i, question := range e.questions {
		text += fmt.Sprintf(" (%d) %s.", i+1, question)
	}
	var flags string
	if len(e.SwitchedOff) > 0 {
		flags += " --switched-off " + strings.Join(e.SwitchedOff, ",")
	}
	if lost := slices.Concat(e.MembersLost, texts(e.DiskLost)); len(lost) > 0 {
		flags += " --disk-lost " + strings.Join(lost, ",")
	}
	if e.NeedsTime {
		flags += " --off-by '" + OffByLayout + "'"
	}
	if flags == "" {
		return text
	}
	return text + " If you start any machine, run the command again as it is. Otherwise add" + flags
}
