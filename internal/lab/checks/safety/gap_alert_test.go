package safety

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// The range has lost its majority, so it cannot report to the restored member.
func TestKeysWithoutARouteCountAsUnknownInTheMetrics(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
	s.write("x", "", "acknowledged")
	backup := s.backUp()
	s.Stores[1].Kill()
	s.Stores[2].Kill()
	s.Members[0].Kill()
	s.restore(backup, "--disk-lost", "2,3")
	s.must(s.Members[0].Start())
	labtest.Await(t, func() error {
		response, err := http.Get("http://" + s.Members[0].Addr + "/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		const want = `meridian_ranges_by_availability{state="unknown"} 1`
		if !strings.Contains(string(metrics), want) {
			return fmt.Errorf("no key is served, and the metrics lack %s: %v", want, err)
		}
		return nil
	})
}
