package cli

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client/revoked"
)

// A server that has missed the revocation endorses the thief, and that word then lasts.
func TestRevokeWaitsOutTheLastEndorsement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		heardAt := time.Now().Add(time.Hour)
		ask := func([]string) []string {
			if time.Now().Before(heardAt) {
				return []string{"node:1"}
			}
			return nil
		}
		servers := []string{"member:1", "node:1"}
		left, at := new(certRevokeCmd).followSpread(t.Context(), servers, ask)
		if len(left) != 1 || !at.IsZero() {
			t.Errorf("it names the time %v, and the servers %v", at, left)
		}
		left, at = (&certRevokeCmd{Wait: true}).followSpread(t.Context(), servers, ask)
		if len(left) > 0 || at.Sub(heardAt) < revoked.WordLifetime || time.Now().Before(at) {
			t.Errorf("it returns too early: %v after the last server heard", time.Since(heardAt))
		}
	})
}
