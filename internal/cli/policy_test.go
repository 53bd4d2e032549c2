package cli

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/consensus/member"
)

// The leader hands over during the first try, which removes the rule if there is one.
func TestARuleIsRemovedThroughAHandover(t *testing.T) {
	for name, isListed := range map[string]bool{"listed": true, "mistyped": false} {
		var tries atomic.Int32
		flags := fakeLeader(t, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path == "/api/status":
				httpjson.WriteJSON(w, http.StatusOK, member.Status{})
			case r.Method == http.MethodGet && tries.Load() == 0:
				httpjson.WriteJSON(w, http.StatusOK, []map[string]any{{"name": "listed"}})
			case r.Method == http.MethodGet:
				httpjson.WriteJSON(w, http.StatusOK, []any{})
			case tries.Add(1) == 1:
				httpjson.WriteError(w, member.ErrNotLeader)
			default:
				httpjson.WriteError(w, httpjson.Errorf(http.StatusNotFound, "there is no rule"))
			}
		})
		err := ruleRemoveCmd{Name: name, operatorFlags: flags}.Run(t.Context())
		if isListed && err != nil {
			t.Errorf("the rule is gone, but the command fails: %v", err)
		}
		if !isListed && (err == nil || !strings.Contains(err.Error(), "there is no rule")) {
			t.Errorf("the removal of a rule that never existed ends with %v", err)
		}
	}
}
