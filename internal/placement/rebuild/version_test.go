package rebuild

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// routeless is a scene without routes, which records the versions of the ranges that are ordered.
type routeless struct {
	scene
	versions []uint64
}

func (*routeless) Sweep(_, _ []byte, _ func(*rangemap.Range) bool) {}

func (s *routeless) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == pdext.RebuildPath {
		var orders pdext.Orders
		if err := json.NewDecoder(request.Body).Decode(&orders); err != nil {
			return nil, err
		}
		s.versions = append(s.versions, orders.Orders[0].Ranges[0].Version)
	}
	return s.scene.RoundTrip(request)
}

// Nothing is left of the first rebuild's range but the route in its clients' caches, which they
// give up only for a higher version. It may have split many times.
func TestASecondRebuildLeapsPastAForgottenOne(t *testing.T) {
	s := new(routeless)
	for range 2 {
		outcome, err := Attempt(t.Context(), s, s, Request{AcceptTotalLoss: true})
		if err != nil || !outcome.Rebuilt {
			t.Fatalf("nothing was rebuilt: %+v, %v", outcome, err)
		}
	}
	if s.versions[1] < s.versions[0]+versionLeap {
		t.Errorf("the rebuilds gave the versions %v", s.versions)
	}
}
