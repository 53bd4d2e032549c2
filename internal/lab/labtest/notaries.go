package labtest

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
)

var seatedLine = regexp.MustCompile(`notaries" node=\d+ notaries="?\[([\d ]+)\]`)

// AwaitNotaries returns once every storage node has as many notaries as it will get, which at
// format level 1 is none. Until then a node needs the coordinator for every request.
func AwaitNotaries(t testing.TB, c *cluster.Cluster) {
	t.Helper()
	if Status(t, c, Leader(t, c)).FormatLevel < 2 {
		return
	}
	wanted := []int{1, 1, 1, 3, 3, 5}[min(len(c.Stores), 5)]
	for _, n := range c.Stores {
		Await(t, func() error {
			log, err := os.ReadFile(n.LogPath())
			lines := seatedLine.FindAllStringSubmatch(string(log), -1)
			if len(lines) == 0 || len(strings.Fields(lines[len(lines)-1][1])) < wanted {
				return fmt.Errorf("%s has fewer than %d notaries (%v)", n.Name, wanted, err)
			}
			return nil
		})
	}
}
