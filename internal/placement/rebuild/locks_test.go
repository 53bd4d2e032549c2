package rebuild

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ledgerline/meridian/internal/pdext"
)

// lockedScene has node 1 find one lock. Node 66 is of a release that knows no such search.
type lockedScene struct{ scene }

func (s *lockedScene) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != pdext.LocksPath {
		return s.scene.RoundTrip(request)
	}
	recorder := httptest.NewRecorder()
	if request.URL.Host != "node1" {
		http.NotFound(recorder, request)
		return recorder.Result(), nil
	}
	found := pdext.Locks{Keys: [][]byte{[]byte("x")}, IsComplete: true}
	err := json.NewEncoder(recorder).Encode(found)
	return recorder.Result(), err
}

func TestARebuildListsTheLocksThatDependOnItAndWhatItCouldNotSearch(t *testing.T) {
	for _, isDryRun := range []bool{true, false} {
		s := new(lockedScene)
		outcome, err := Attempt(t.Context(), s, s, Request{DryRun: isDryRun})
		got := fmt.Sprintf("%s %v", outcome.Dependents.Keys, outcome.Dependents.Unsearched)
		if err != nil || outcome.Rebuilt == isDryRun || got != "[x] [{66 []}]" {
			t.Errorf("dry run: %v; rebuilt: %v; listed: %s; error: %v",
				isDryRun, outcome.Rebuilt, got, err)
		}
	}
}
