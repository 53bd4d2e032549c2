package safety

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// A restored coordinator counts a node's silence from its own start, which is no time at which the
// node was heard.
func TestANodeThatARestoredGroupNeverHeardIsNotSaidToBeHeard(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
	away := s.Stores[0]
	id := fmt.Sprint(s.nodeID(away))
	backup := s.backUp()
	s.must(away.Reboot())
	s.restore(backup)
	s.must(s.Members[0].Start())

	labtest.Await(t, func() error {
		_, err := s.run("node", "remove", id)
		prompt := fmt.Sprint(err)
		if strings.Contains(prompt, "[y/N]") && strings.Contains(prompt, "s ago") {
			t.Fatal(prompt)
		}
		if !strings.Contains(prompt, "not in the last") {
			return fmt.Errorf("the prompt gives no silence: %s", prompt)
		}
		return nil
	})
}
