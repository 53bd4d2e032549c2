package safety

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// If the paths were tidied, these keys would all be looked up in the first range, or not at all.
func TestPDsHTTPAPITakesAKeyThatLooksLikeAPath(t *testing.T) {
	s := startStorage(t, cluster.Config{Stores: 3, Relays: 1, Ranges: 1})
	startOf := func(addr, key string) (string, error) {
		response, err := http.Get("http://" + addr + "/pd/api/v1/region/key/" + key)
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		var region struct {
			Start string `json:"start_key"`
		}
		if response.StatusCode != http.StatusOK {
			return "", fmt.Errorf("the key %q gets %s", key, response.Status)
		}
		err = json.NewDecoder(response.Body).Decode(&region)
		return region.Start, err
	}
	labtest.Await(t, func() error {
		if start, _ := startOf(s.Members[0].Addr, "z"); start != "" {
			return nil
		}
		_, err := s.run("range", "split", "--key", "raw:,")
		return fmt.Errorf("the range has not split yet: %v", err)
	})
	for _, n := range append(s.Members[:3:3], s.Relays...) {
		for _, key := range []string{".", "..", "z/../!", "/!"} {
			labtest.Await(t, func() error {
				start, err := startOf(n.Addr, key)
				if err == nil && start == "" {
					t.Fatalf("%s puts the key %q in the first range", n.Name, key)
				}
				return err
			})
		}
	}
}
