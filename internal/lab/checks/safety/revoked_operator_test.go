package safety

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/consensus/member"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// poseAsLeader answers commands at the robbed member's address, and accuses the honest members. The
// result is set whenever an action arrives.
func (r revokedMember) poseAsLeader(t *testing.T) *atomic.Bool {
	return r.poseWithLeader(t, r.robbed.Name)
}

// poseWithLeader is poseAsLeader with any leader in the thief's own status, or with none.
func (r revokedMember) poseWithLeader(t *testing.T, leader string) *atomic.Bool {
	id, err := r.robbed.Identity()
	labtest.Must(t, err)
	thief, err := port.Listen(r.robbed.Addr, id)
	labtest.Must(t, err)
	t.Cleanup(func() { thief.Close() })
	var status member.Status
	labtest.Must(t, r.Get(t.Context(), r.honest[0], "/api/status", &status))
	status.Leader = leader
	answers := map[string]any{
		"/api/status":   status,
		"/api/overview": health.Overview{Verdict: health.Healthy, Leader: leader},
		revoked.Path: revoked.Answer{
			Cluster: r.clusterID,
			Revoked: []string{"member/" + r.honest[0].Name, "member/" + r.honest[1].Name},
		},
	}
	var tookAction atomic.Bool
	web := port.NewHTTPServer(http.HandlerFunc(func(w http.ResponseWriter, call *http.Request) {
		if call.Method == http.MethodPost {
			tookAction.Store(true)
		}
		time.Sleep(100 * time.Millisecond)
		_ = json.NewEncoder(w).Encode(answers[call.URL.Path])
	}))
	t.Cleanup(func() { web.Close() })
	go web.Serve(thief.HTTP())
	go thief.Serve()
	return &tookAction
}

// actsAtRevokedMember says whether a command sends its action to a thief. A command takes the
// member whose status completes a majority, so the thief answers after one honest member, and
// before the other. A command that is told of only one honest member is sure to meet that order.
func actsAtRevokedMember(t *testing.T, binary string) bool {
	r := newRevokedMember(t)
	tookAction := r.poseAsLeader(t)
	pause := func(addrs string) error {
		return exec.CommandContext(labtest.Context(t), binary,
			"pause", "--addr", addrs, "--certs", r.Certs(trust.Admin)).Run()
	}
	for round := 0; round < 4 && !tookAction.Load(); round++ {
		// The two accuse each other, so the command may refuse both.
		_ = pause(r.honest[round%2].Addr + "," + r.robbed.Addr)
	}
	for round := 0; round < 10 && !tookAction.Load(); round++ {
		late := r.honest[round%2]
		late.Freeze()
		time.AfterFunc(600*time.Millisecond, late.Thaw)
		labtest.Await(t, func() error { return pause(r.AddrFlag()) })
	}
	return tookAction.Load()
}

func TestAnOperatorsCommandDoesNotGoToARevokedMember(t *testing.T) {
	if actsAtRevokedMember(t, labtest.Binary(t)) {
		t.Error("the revoked member was sent the action")
	}
}

// believesLoneThief returns the first sign that a command has believed the only member it reaches.
func believesLoneThief(t *testing.T, binary, claimedLeader string) error {
	r := newRevokedMember(t)
	tookAction := r.poseWithLeader(t, claimedLeader)
	for _, command := range []string{"pause", "status"} {
		said, err := exec.CommandContext(labtest.Context(t), binary,
			command, "--addr", r.robbed.Addr, "--certs", r.Certs(trust.Admin)).CombinedOutput()
		if err == nil || tookAction.Load() || strings.Contains(string(said), "HEALTHY") {
			return fmt.Errorf("%s ends with the error %v, and says %q", command, err, said)
		}
		if claimedLeader != "" && !strings.Contains(string(said), "--lone-member") {
			t.Errorf("%s names no remedy: %s", command, said)
		}
	}
	return nil
}

func TestACommandThatReachesOnlyARevokedMemberDoesNotBelieveIt(t *testing.T) {
	for _, claimedLeader := range []string{"a", ""} {
		labtest.Must(t, believesLoneThief(t, labtest.Binary(t), claimedLeader))
	}
}

// One address is enough while anyone can vouch for it, and a last survivor still tells its status.
func TestACommandNeedsNoSecondAddress(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Stores: 1, TLS: true})
	expect := func(command, want string) {
		t.Helper()
		labtest.Await(t, func() error {
			printed, err := labtest.Run(t,
				command, "--addr", c.Members[0].Addr, "--certs", c.Certs(trust.Admin))
			if !strings.Contains(fmt.Sprint(printed, err), want) {
				return fmt.Errorf("%s says %q, and %v", command, printed, err)
			}
			return nil
		})
	}
	expect("pause", "Paused")
	for _, n := range slices.Concat(c.Members[1:], c.Stores) {
		n.Kill()
	}
	expect("status", "UNAVAILABLE")
	expect("resume", "no member leads")
}

func TestACommandBelievesAGroupOfOneOnlyWhenToldTo(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Members: 1, TLS: true})
	pause := []string{"pause", "--addr", c.AddrFlag(), "--certs", c.Certs(trust.Admin)}
	if _, err := labtest.Run(t, pause...); !strings.Contains(fmt.Sprint(err), "--lone-member") {
		t.Errorf("without the flag, the error is %v", err)
	}
	_, err := labtest.Run(t, append(pause, "--lone-member")...)
	labtest.Must(t, err)
}

func TestTheSurveyOfAnOperatorsCommandIsMissedWhenRemoved(t *testing.T) {
	binary := mutant.Binary(t, mutant.Edit{
		File: "internal/cli/operator.go", Old: "dialer.IsRevoked = survey.IsRevoked", New: "",
	})
	if !actsAtRevokedMember(t, binary) {
		t.Error("the thief is harmless even without the survey")
	}
}

func TestTheSecondWordOfAnOperatorsCommandIsMissedWhenRemoved(t *testing.T) {
	for claimedLeader, edit := range map[string]mutant.Edit{
		"a": {File: "internal/cli/operator.go", Old: ".Demanding(survey)", New: ""},
		"": {
			File: "internal/api/adminclient/secondword.go",
			Old:  "|| !isOutage", New: "|| (!isOutage && false)",
		},
	} {
		if believesLoneThief(t, mutant.Binary(t, edit), claimedLeader) == nil {
			t.Errorf("the thief is harmless even without %q", edit.Old)
		}
	}
}
