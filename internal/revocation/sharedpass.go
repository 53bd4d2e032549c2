package revocation

// This file is for groups and gateways that still use the shared secret of release 0.1.1. The next
// release can delete it.

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"

	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/port"
)

type sharingMember interface {
	Status() leadership.Status
	UsesSharedSecret() bool
	Renewals() uint64
	RenewedPass(holder [proof.HolderSize]byte) []byte
}

// passSalt keeps callers from working out the IDs of passes.
var passSalt = rand.Text()

func sharedVersion(self Member) string {
	if !self.UsesSharedSecret() {
		return "own"
	}
	return fmt.Sprint(self.Renewals())
}

// mayMisleadGateway says whether the member may have come back with a disk from before the upgrade
// was finalized. A gateway that heard only that member would go by a secret that nobody renews.
func mayMisleadGateway(self Member) bool {
	return self.UsesSharedSecret() && self.Status().DiskState != leadership.Verified
}

// vouch fills in what a gateway needs to count the members that still use the shared secret.
func vouch(self Member, answer *revoked.Answer) {
	status := self.Status()
	own, _ := status.Member(status.Name)
	answer.Voters = len(status.Peers().Voters())
	answer.CannotVouch = own.Learner || status.LoggedFormatLevel > 1
}

// sharedSecretParameter is in a request for an endorsement while its member uses the shared secret.
const sharedSecretParameter = "shared"

// hasMissedFinalizing says whether the member that asks for an endorsement has been cut off from
// the others since before the upgrade was finalized. It is honest, but a relay's thief could lead
// all tunnels to it, and so keep a gateway of release 0.1.1 on a secret that nobody renews.
func hasMissedFinalizing(request url.Values, activeLevel int) bool {
	return request.Has(sharedSecretParameter) && activeLevel > 1
}

// passFor returns the pass for the answer to a poll, if any.
func passFor(self Member, r *http.Request) []byte {
	if self.UsesSharedSecret() {
		// A pass's ID goes with the connection, so trying for another gateway's takes handshakes.
		holder := sha256.Sum256(fmt.Appendln(nil, passSalt, port.ConnNumber(r)))
		return self.RenewedPass([proof.HolderSize]byte(holder[:]))
	}
	if r.URL.Query().Has("recipient") {
		return nil
	}
	state := self.State()
	return proof.UselessPass(state.Cluster, state.Generation)
}
