package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/placement"
)

// An earlier try has removed the member, and only the leader knows that so far.
func TestARepeatedRemovalWaitsForTheConfirmation(t *testing.T) {
	var asked atomic.Int32
	flags := fakeLeader(t, func(w http.ResponseWriter, r *http.Request) {
		var status health.Status
		status.ChangeUnconfirmed = r.URL.Path == "/api/group" && asked.Add(1) < 3
		_ = json.NewEncoder(w).Encode(status)
	})
	group, err := removeMember(t.Context(), flags, "d")
	if err != nil || group.ChangeUnconfirmed || asked.Load() < 3 {
		t.Errorf("after %d looks, the removal ends with %v", asked.Load(), err)
	}
}

// Member c is down, so it is removed first. The leader refuses every successor.
func TestARefusedReplacementHasChangedNothing(t *testing.T) {
	var at []string
	for range 3 {
		silent := httptest.NewServer(http.NotFoundHandler())
		defer silent.Close()
		at = append(at, silent.Listener.Addr().String())
	}
	for successor, wantsRemoval := range map[string]bool{
		"b=" + at[2]: false, "x=" + at[1]: false, "former=h:9": true,
	} {
		var isRemoved atomic.Bool
		flags := fakeLeader(t, func(w http.ResponseWriter, r *http.Request) {
			members := fmt.Sprintf(`{"name":"a","addr":%q},{"name":"b","addr":%q}`, at[0], at[1])
			switch r.URL.Path {
			case "/api/members":
				http.Error(w, `{"error":"choose another name"}`, http.StatusConflict)
				return
			case "/api/members/c/remove":
				isRemoved.Store(true)
			}
			if !isRemoved.Load() {
				members += fmt.Sprintf(`,{"name":"c","addr":%q}`, at[2])
			}
			fmt.Fprintf(w, `{"members":[%s]}`, members)
		})
		command := memberReplaceCmd{Old: "c", New: successor}
		command.Yes = true
		command.api = flags.api
		err := command.Run(t.Context())
		saysUnchanged := ExitCode(err) == cmdline.ExitRefused
		if isRemoved.Load() != wantsRemoval || saysUnchanged == wantsRemoval {
			t.Errorf("for %s, c is removed: %v, and the exit code is %d (%v)",
				successor, isRemoved.Load(), ExitCode(err), err)
		}
	}
}

// An earlier run has added d and removed c, and timed out while it waited for the roll.
func TestARepeatedChangeOfMembersIsNotConfirmedUntilItIsSaved(t *testing.T) {
	flags := fakeLeader(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			httpjson.WriteError(w, placement.ErrKeepersAway)
			return
		}
		fmt.Fprint(w, `{"members":[{"name":"a","addr":"h:1"},{"name":"d","addr":"h:4"}],`+
			`"former_members":["c"]}`)
	})
	yes := yesFlag{Yes: true}
	for name, run := range map[string]func(context.Context) error{
		"add":     memberAddCmd{"d=h:4", flags}.Run,
		"remove":  memberRemoveCmd{"c", flags, yes}.Run,
		"replace": memberReplaceCmd{"c", "d=h:4", flags, yes}.Run,
	} {
		if err := run(t.Context()); ExitCode(err) != cmdline.ExitUnavailable {
			t.Errorf("`member %s` ends with: %v", name, err)
		}
	}
}

// The leader does not hear c, but b does. The successor is refused, which ends the command.
func TestAMemberThatAnotherHearsIsNotRemovedBeforeItsSuccessorIsAdded(t *testing.T) {
	follower := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"members":[{"name":"c","up":true}]}`)
	}))
	defer follower.Close()
	unreachable := httptest.NewServer(http.NotFoundHandler())
	defer unreachable.Close()
	flags := fakeLeader(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/api/members":
			http.Error(w, `{"error":"choose another name"}`, http.StatusConflict)
		case "/api/members/c/remove":
			t.Error("a member that runs is removed first")
		default:
			fmt.Fprintf(w, `{"members":[{"name":"b","addr":%q},{"name":"c","addr":%q}]}`,
				follower.Listener.Addr(), unreachable.Listener.Addr())
		}
	})
	command := memberReplaceCmd{Old: "c", New: "d=127.0.0.1:4"}
	command.Yes = true
	command.api = flags.api
	if err := command.Run(t.Context()); ExitCode(err) != cmdline.ExitRefused {
		t.Errorf("the command ends with: %v", err)
	}
}

// answering returns the flags for a leader that has one answer to every request.
func answering(t *testing.T, answer string) operatorFlags {
	return fakeLeader(t, func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, answer)
	})
}

func TestARepeatedReplacementDoesNotAdviseEmptyingAVoter(t *testing.T) {
	flags := answering(t, `{"members":[{"name":"d","addr":"h:4"}],"former_members":["c"]}`)
	stdout := divert(t, &os.Stdout)
	err := memberReplaceCmd{"c", "d=h:4", flags, yesFlag{Yes: true}}.Run(t.Context())
	if err != nil || strings.Contains(stdout(), "empty") || !strings.Contains(stdout(), "vote") {
		t.Errorf("the command prints %q, and ends with %v", stdout(), err)
	}
}

func TestAReplacementNamesTheRestartThatItWaitsFor(t *testing.T) {
	var group health.Status
	members := `{"members":[{"name":"c","up":true},{"name":"d","up":true,"learner":true}]}`
	if err := json.Unmarshal([]byte(members), &group); err != nil {
		t.Fatal(err)
	}
	group.Members[0].PeersOutgrown = true
	if wait := describeWaitForVote(group, "d"); !strings.Contains(wait, "restart member c") {
		t.Error(wait)
	}
}

// Only the next leader can judge the removal of this one, so the refusal follows the handover.
func TestARefusedRemovalSaysWhetherItHasMovedTheLead(t *testing.T) {
	flags := fakeLeader(t, func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/remove") {
			http.Error(w, `{"error":"only 1 of 2 voters would be up"}`, http.StatusConflict)
			return
		}
		fmt.Fprint(w, `{"leader":"a","members":[{"name":"a"},{"name":"b"},{"name":"c"}]}`)
	})
	for name, leads := range map[string]bool{"a": true, "b": false} {
		_, err := removeMember(t.Context(), flags, name)
		saysUnchanged := ExitCode(err) == cmdline.ExitRefused
		saysMoved := strings.Contains(fmt.Sprint(err), "has handed its leadership over")
		if saysUnchanged == leads || saysMoved != leads {
			t.Errorf("the removal of %s exits with %d: %v", name, ExitCode(err), err)
		}
	}
}
