package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

func TestASpanIsSplitDealtOutAndKeptThroughAFailover(t *testing.T) {
	c, s := startSix(t, 3)
	const span = "range spread --start order/000 --end order/999"
	s.shows(span+" --parts 36 --keep 48h", `\[order/000, order/999\) +36 .*as even as`)
	s.shows("range list --key order/500 --limit 1", `\[order/500, order/528\)`)

	labtest.Leader(t, c).Kill()
	s.until(0, "range spreads",
		`order/999\) +36 +1[7-9]( to 1[89])? +[5-7]( to [67])? .*as even as`)
	leaders := map[rangemap.NodeID]int{}
	for _, r := range asJSON[[]admin.Range](s, "range list --key order/000 --limit 36") {
		leaders[r.Leader]++
	}
	if len(leaders) != 6 {
		t.Errorf("the parts are led by %v", leaders)
	}
	s.shows("range show --key order/500", "it is kept spread")

	s.fails(cmdline.ExitRefused, "range spread --start order/5 --end p --parts 9", "overlaps")
	s.shows("range list --key order/999 --limit 1", `\[order/999, \+inf\)`)
	s.shows("range unspread --key order/5", "may be merged again")
	s.shows("range spreads", "No span is kept spread")
}

func TestASpreadBesideADeadNodeIsNotCalledEven(t *testing.T) {
	c, s := startSix(t, 1)
	const span = "range spread --start order/000 --end order/999 --parts 12"
	s.shows(span, "as even as")
	c.Stores[0].Kill()
	s.until(0, "range spreads", "ranges cannot be dealt yet")
}

func TestTheKeysOfASpreadComeFromFlagsAndFiles(t *testing.T) {
	_, s := startSix(t, 1)
	file := filepath.Join(t.TempDir(), "keys")
	labtest.Must(t, os.WriteFile(file, []byte("\ufeffs/b\r\n\r\n s/a,1 \r\ns/b\r\ns/d"), 0o600))
	s.shows("range spread --at s/c,2 --keys "+file, `\[s/a,1, s/d\) +3 `)

	for line, says := range map[string]string{
		"--parts 5":                            "give --start and --end",
		"--start t9 --end t10 --parts 5":       "9 comes after 10",
		"--start t --end u --parts 0":          "give from 1 to 10000",
		"--start t --end u --parts 10001":      "give from 1 to 10000",
		"--start t --end= --parts 2":           "give an --end",
		"--start t --end u --at v":             "is outside",
		"--start t --end u --parts 2 --at tt":  "can't be used together",
		"--start t --end u --keep 0s":          "a minute or more",
		"--start t --end u --keys /dev/null":   "has no key",
		"--start t --end u --at raw:t12345678": "not an encoded key",
	} {
		s.fails(cmdline.ExitBadInput, "range spread "+line, says)
	}
	s.shows("range list --key t --limit 1", `\[s/d, \+inf\)`)
}
