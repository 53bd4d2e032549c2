package cli

import (
	"os"
	"testing"

	"github.com/ledgerline/meridian/internal/cmdline"
)

func TestAStatusThatShowsALeaderDoesNotDenyIt(t *testing.T) {
	flags := answering(t, `{"verdict":"unavailable","leader":"a","summary":"the roll has ended"}`)
	flags.JSON = true
	divert(t, &os.Stdout)
	err := statusCmd{operatorFlags: flags}.Run(t.Context())
	if ExitCode(err) != cmdline.ExitUnavailable || err.Error() != "the roll has ended" {
		t.Errorf("the command ends with: %v", err)
	}
}
