package cli

import (
	"os"
	"regexp"
	"testing"

	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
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

// The row once read "no roll   a recovery needs no right clock", which says the opposite.
func TestAPromiseThatDoesNotHoldIsAnsweredWithNo(t *testing.T) {
	printed := divert(t, &os.Stdout)
	printPromises([]health.Promise{
		{Text: "of the roll"},
		{Text: "of fences", Lacking: []rangemap.NodeID{4}},
		{Text: "of collection", Holds: true},
	})
	for _, row := range []string{"of the roll +no: ", "of fences +no: ", "of collection +yes"} {
		if !regexp.MustCompile("(?m)^" + row).MatchString(printed()) {
			t.Errorf("no row matches %q in:%s", row, printed())
		}
	}
}
