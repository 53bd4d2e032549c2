package safety

import (
	"encoding/binary"
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/hostile"
	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// A member's certificate is stolen, used to read the log, and revoked. Later the same thief steals
// a relay's, which alone could not give our client a wrong timestamp.
func TestARevokedMembersSecretProvesNothing(t *testing.T) {
	knownbug.Expect(t, "stolen-secret", "a proof that was forged")
	c := labtest.Start(t, cluster.Config{TLS: true})
	awaitPasses(t, c)
	robber := guest(t, c, trust.Member, "robbed")
	caller := http.Client{Transport: robber.HTTP()}
	answer, err := caller.Get("http://" + c.Members[0].Addr + pdext.RecoveryInfoPath)
	labtest.Must(t, err)
	defer answer.Body.Close()
	var info leadership.RecoveryInfo
	labtest.Must(t, json.NewDecoder(answer.Body).Decode(&info))
	state := info.Log.Last()
	issuer := proof.NewIssuer(state.Records["proof/secret"], state.Cluster, state.Generation)
	revokeEverywhere(t, c, trust.Member, "robbed")
	awaitRefusal(t, c.Dialer(), robber, c.Members...)

	received, err := dialOnly(t, c, c.Addrs()).Timestamp(labtest.Context(t))
	labtest.Must(t, err)
	thief := startThief(t, c, func(_ *hostile.Relay, claim proof.Claim) *fastlane.Reply {
		var grant []byte // That of the leader, and only voter, of a group.
		for _, n := range []uint64{1, state.Cluster, state.Generation, 1, uint64(received), 1} {
			grant = binary.LittleEndian.AppendUint64(grant, n)
		}
		grant, tag := proof.SplitTags(issuer.AppendTags(grant, proof.Polled, claim[:]))
		forged := proof.AppendStatement(nil, proof.Polled, grant, tag)
		return &fastlane.Reply{Last: uint64(received), Proof: forged}
	})
	// A gateway that has had a later timestamp would notice, so each asks only once.
	var wasRefused atomic.Bool
	observer := client.WithObserver(func(o client.Observation) {
		if o.Frontend == thief.Addr && o.Err != nil {
			wasRefused.Store(true)
		}
	})
	for ctx := labtest.Context(t); !wasRefused.Load(); {
		gateway := dialOnly(t, c, []string{thief.Addr, c.Members[0].Addr}, observer)
		time.Sleep(time.Second) // Its session with the thief opens meanwhile.
		ts, err := gateway.Timestamp(ctx)
		labtest.Must(t, err)
		if ts <= received {
			t.Fatalf("a gateway took the timestamp %d, which another had received before, with "+
				"a proof that was forged with a revoked member's secret", ts)
		}
		gateway.Close()
	}
}
