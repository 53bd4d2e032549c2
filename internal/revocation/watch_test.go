package revocation

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/trust"
)

type fakeMember struct {
	Member
	state leadership.State
}

func (m fakeMember) State() leadership.State { return m.state }
func (fakeMember) Addrs() []string           { return nil }
func (fakeMember) Secrets() []*trust.Secret  { return nil }

func pollMember(state leadership.State, query string) *httptest.ResponseRecorder {
	mux := http.NewServeMux()
	list := Open(nil, nil, "", revoked.Seeds{}, func() uint64 { return 1 })
	list.Handle(mux, fakeMember{state: state}, nil, nil)
	answer := httptest.NewRecorder()
	mux.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, revoked.Path+query, nil))
	return answer
}

// Such a key would replace the good one that a gateway has from before the member lost its disk.
func TestAMemberWithoutAStateGivesNoKey(t *testing.T) {
	gateway, _ := proof.NewRecipient()
	query := "?recipient=" + hex.EncodeToString(gateway.Public())
	for cluster, want := range []int{http.StatusServiceUnavailable, http.StatusOK} {
		if got := pollMember(leadership.State{Cluster: uint64(cluster)}, query).Code; got != want {
			t.Errorf("in cluster %d a gateway gets the status %d, and not %d", cluster, got, want)
		}
	}
}

// The size and the offsets are those that release 0.1.1 reads.
func TestAnOldGatewayIsMadeToDropItsPass(t *testing.T) {
	var answer struct{ Pass []byte }
	body := pollMember(leadership.State{Cluster: 7, Generation: 2}, "").Body.Bytes()
	if err := json.Unmarshal(body, &answer); err != nil || len(answer.Pass) != 66 {
		t.Fatalf("the gateway keeps its pass after %s: %v", body, err)
	}
	for at, want := range map[int]uint64{0: 7, 8: 2, 40: math.MaxUint64} {
		if got := binary.LittleEndian.Uint64(answer.Pass[at:]); got != want {
			t.Errorf("the gateway keeps its pass, since byte %d begins %d", at, got)
		}
	}
}
