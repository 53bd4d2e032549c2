package safety

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// The recovered member has the routes, but cannot know that they are the latest.
func TestARecoveryDoesNotMakeEveryRangeReport(t *testing.T) {
	const ranges = 600
	s := startStorage(t, cluster.Config{Stores: 3, Ranges: ranges})
	awaitFresh := func() (takeover admin.Takeover) {
		labtest.Await(t, func() error {
			response, err := http.Get("http://" + s.Members[0].Addr + "/api/takeover")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			takeover = admin.Takeover{}
			err = json.NewDecoder(response.Body).Decode(&takeover)
			if takeover.FreshRanges < ranges {
				return fmt.Errorf("%d ranges are fresh: %v", takeover.FreshRanges, err)
			}
			return nil
		})
		return takeover
	}
	awaitFresh()
	survivor := s.Members[0]
	labtest.Await(t, func() error {
		_, err := s.run("member", "handover", survivor.Name)
		return err
	})
	awaitFresh()
	for _, lost := range s.Members[1:] {
		lost.Kill()
	}
	labtest.Await(t, func() error {
		_, err := labtest.RunNaming(t, "recover", "--yes", "--addr", survivor.Addr)
		return err
	})
	takeover := awaitFresh()
	t.Logf("all were fresh after %v and %d reports", takeover.LeadingFor, takeover.Reports)
	if takeover.Reports >= ranges {
		t.Errorf("%d ranges sent %d reports", ranges, takeover.Reports)
	}
}
