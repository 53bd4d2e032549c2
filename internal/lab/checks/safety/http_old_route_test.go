package safety

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// Member a misses a split, and is then recovered while no storage node runs.
func TestPDsHTTPAPIGivesNoRouteFromBeforeARecovery(t *testing.T) {
	s := startStorage(t, cluster.Config{Stores: 3, Ranges: 1})
	a := s.Members[0]
	get := func(addr, path string) (status int, answer map[string]any, err error) {
		response, err := http.Get("http://" + addr + "/pd/api/v1/" + path)
		if err != nil {
			return 0, nil, err
		}
		defer response.Body.Close()
		err = json.NewDecoder(response.Body).Decode(&answer)
		return response.StatusCode, answer, err
	}
	awaitRanges := func(addr string, want float64) {
		labtest.Await(t, func() error {
			if _, list, err := get(addr, "regions"); list["count"] != want {
				return fmt.Errorf("the list is %v: %v", list, err)
			}
			return nil
		})
	}
	s.write("x", "", "old")
	awaitRanges(a.Addr, 1)
	s.must(a.Stop())
	s.findLeader()
	labtest.Await(t, func() error {
		if _, list, _ := get(s.Members[1].Addr, "regions"); list["count"] == 2.0 {
			return nil
		}
		_, err := s.run("range", "split", "--key", "m")
		return fmt.Errorf("the range has not split yet: %v", err)
	})
	for _, n := range append(s.Stores[:3:3], s.Members[1:]...) {
		n.Kill()
	}
	s.must(a.Start())
	labtest.Await(t, func() error {
		_, err := labtest.RunNaming(t, "recover", "--yes", "--addr", a.Addr, ignoring(s.Stores))
		return err
	})
	for _, path := range []string{"region/key/x", "regions", "regions/version"} {
		labtest.Await(t, func() error {
			status, answer, err := get(a.Addr, path)
			text := fmt.Sprint(answer)
			if strings.Contains(text, "epoch") {
				t.Fatalf("%s gives a route from before the split: %s", path, text)
			}
			if status != http.StatusOK && !strings.Contains(text, "may be older") {
				return fmt.Errorf("%s gives %d, %s: %v", path, status, text, err)
			}
			return nil
		})
	}
}
