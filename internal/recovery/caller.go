package recovery

// The member that is asked to recover may have been down when its caller's certificate was revoked.
// The latest roll has every revocation that was confirmed, but the caller chooses which storage
// nodes are heard. So a plan that may lack that roll is made only for the member's own certificate,
// which shows that the caller is on its machine.

import (
	"fmt"
	"slices"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/revocation"
	"github.com/ledgerline/meridian/internal/trust"
)

// Caller is an admin who asks a member for a recovery, under TLS.
type Caller struct {
	trust.Credential
	// AskedAddr is that member's address.
	AskedAddr string
}

// checkCaller fails if the caller is known to be revoked, and asks for the member's own certificate
// if that cannot be known.
func (s Survey) checkCaller(p *Plan, state leadership.State) error {
	if s.Caller == nil {
		return nil
	}
	logged := revocation.Among(state.Records)
	for _, entry := range s.Caller.Revocations() {
		if s.revoked[entry] || slices.Contains(logged, entry) {
			return fmt.Errorf("the certificate of %s has been revoked: use another", s.Caller)
		}
	}
	if !p.HasLatestRoll {
		p.missing.ask("Nothing in reach shows that your certificate has not been revoked: run "+
			"the command on the machine of the member at %s, with only that --addr, and with the "+
			"member's own --certs", s.Caller.AskedAddr)
	}
	return nil
}
