package adminserver

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/planner"
)

func TestOnlyARuleThatExistsMayHaveAVeryLongName(t *testing.T) {
	policy := planner.DefaultPolicy()
	rule := planner.Rule{Name: strings.Repeat("n", 100_000), Replicas: 3}
	if putRule(&policy, admin.Rule{Rule: rule}) == nil {
		t.Error("a new rule has taken that name")
	}
	policy.Rules = policy.Rules.With(rule)
	if putRule(&policy, admin.Rule{Rule: rule}) != nil || policy.Rules.Validate() != nil {
		t.Error("a stored rule of that name cannot be changed")
	}
}

// The server has no group, so the refusal must come before anything is asked of one.
func TestAMemberThatCouldNotBeCalledOrRemovedIsNotAdded(t *testing.T) {
	const addr = "127.0.0.1:2379"
	for _, test := range []struct{ name, addr, why string }{
		{"..", addr, "cannot name a member"},
		{".", addr, "cannot name a member"},
		{"d\r", addr, "cannot name a member"},
		{strings.Repeat("n", 70_000), addr, "cannot name a member"},
		{"d", "0.0.0.0:2379", "others cannot reach"},
		{"d", "[::]:2379", "others cannot reach"},
	} {
		body, _ := json.Marshal(leadership.Member{Name: test.name, Addr: test.addr})
		_, err := new(Server).addMember(httptest.NewRequest("POST", "/", bytes.NewReader(body)))
		if !strings.Contains(fmt.Sprint(err), test.why) {
			t.Errorf("adding %.20q at %s gives %v", test.name, test.addr, err)
		}
		if _, err := leadership.ParseMembers(test.name + "=" + test.addr); err != nil {
			t.Errorf("a stored list with %.20q at %s does not open", test.name, test.addr)
		}
	}
}
