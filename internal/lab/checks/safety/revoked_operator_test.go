package safety

import (
	"encoding/json"
	"errors"
	"net/http"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/consensus/member"
	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/revocation"
	"github.com/ledgerline/meridian/internal/trust"
)

// poseAsLeader answers commands at the robbed member's address, and accuses the honest members. The
// result is set whenever an action arrives.
func (r revokedMember) poseAsLeader(t *testing.T) *atomic.Bool {
	id, err := r.robbed.Identity()
	labtest.Must(t, err)
	thief, err := port.Listen(r.robbed.Addr, id)
	labtest.Must(t, err)
	t.Cleanup(func() { thief.Close() })
	var status member.Status
	labtest.Must(t, r.Get(t.Context(), r.honest[0], "/api/status", &status))
	status.Leader = r.robbed.Name
	answers := map[string]any{
		"/api/status": status,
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
// before the other.
func actsAtRevokedMember(t *testing.T, binary string) bool {
	r := newRevokedMember(t)
	tookAction := r.poseAsLeader(t)
	hasActed := false
	for round := 0; round < 10 && !hasActed; round++ {
		late := r.honest[round%2]
		late.Freeze()
		time.AfterFunc(600*time.Millisecond, late.Thaw)
		labtest.Await(t, func() error {
			began := time.Now()
			err := exec.CommandContext(labtest.Context(t), binary,
				"pause", "--addr", r.AddrFlag(), "--certs", r.Certs(trust.Admin)).Run()
			hasActed = tookAction.Swap(false)
			if hasActed && time.Since(began) >= revocation.SurveyTime {
				return errors.New("a command that hears no honest member in time believes a thief")
			}
			return err
		})
	}
	return hasActed
}

func TestAnOperatorsCommandDoesNotGoToARevokedMember(t *testing.T) {
	if actsAtRevokedMember(t, labtest.Binary(t)) {
		t.Error("the revoked member was sent the action")
	}
}

func TestACommandThatReachesOnlyARevokedMemberDoesNotBelieveIt(t *testing.T) {
	knownbug.Expect(t, "command-reaches-only-revoked-member", "reports success")
	r := newRevokedMember(t)
	tookAction := r.poseAsLeader(t)
	_, err := labtest.Run(t, "pause", "--addr", r.robbed.Addr, "--certs", r.Certs(trust.Admin))
	if err == nil && tookAction.Load() {
		t.Error("the command reports success on the word of a revoked member")
	}
}

func TestTheSurveyOfAnOperatorsCommandIsMissedWhenRemoved(t *testing.T) {
	binary := mutant.Binary(t, mutant.Edit{
		File: "internal/revocation/survey.go", Old: "len(addrs) < 2", New: "len(addrs) < 9",
	})
	if !actsAtRevokedMember(t, binary) {
		t.Error("the thief is harmless even without the survey")
	}
}
