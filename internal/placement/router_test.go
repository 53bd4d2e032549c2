package placement_test

import (
	"net/http"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// A Router stays with a member for as long as that answers, and takes whatever list it gives.
func TestAMemberThatKnowsNoLeaderKeepsNoRouter(t *testing.T) {
	g := newGroup(t)
	poll := func() (status int) {
		answer, err := http.Get("http://" + g.members[1].addr + "/route/v1/members?known=new:1")
		labtest.Must(t, err)
		defer answer.Body.Close()
		return answer.StatusCode
	}
	if status := poll(); status != http.StatusOK {
		t.Errorf("a follower answers with the status %d", status)
	}
	g.members[0].resign()
	g.mu.Lock()
	g.current = nil
	g.mu.Unlock()
	if poll() == http.StatusOK {
		t.Error("a member that knows no leader replaces a Router's list with its own")
	}
}
