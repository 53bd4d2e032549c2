package rebuild

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// leaving is a scene without routes or replicas, in which node 1 is draining.
type leaving struct {
	routeless
	ordered []string
}

func (s *leaving) Nodes(ctx context.Context) ([]placement.Node, error) {
	nodes, err := s.routeless.Nodes(ctx)
	nodes[0].State = rangemap.Draining
	return nodes, err
}

func (s *leaving) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == pdext.RebuildPath {
		s.ordered = append(s.ordered, request.URL.Host)
	}
	recorder := httptest.NewRecorder()
	err := json.NewEncoder(recorder).Encode(pdext.Findings{})
	return recorder.Result(), err
}

// It may have retired, and stock clients would then never use the range.
func TestADrainingNodeIsGivenNoEmptyRange(t *testing.T) {
	s := new(leaving)
	outcome, err := Attempt(t.Context(), s, s, Request{AcceptTotalLoss: true})
	if err != nil || !outcome.Rebuilt || !slices.Equal(s.ordered, []string{"node66"}) {
		t.Errorf("the orders went to %v: %+v, %v", s.ordered, outcome, err)
	}
}
