package cli

import (
	"testing"

	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/consensus/member"
)

// On slow disks an election takes longer than the leader waits for its successor.
func TestASlowHandoverDoesNotClaimThatNothingWasChanged(t *testing.T) {
	err := httpjson.AsRefusal(member.ErrNoTakeover)
	if code := ExitCode(err); code != cmdline.ExitUnavailable || httpjson.StatusOf(err) < 500 {
		t.Errorf("it has the exit code %d, and the status %d", code, httpjson.StatusOf(err))
	}
}
