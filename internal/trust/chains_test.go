package trust

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestARememberedChainEndsAsAnyOtherDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ca := must(NewAuthority(t.TempDir()))
		dir := issue(t, ca, t.TempDir(), Caller{Member, "m"}, 24*time.Hour)
		id := must(Load(dir))
		remembered := func(name string, lifetime time.Duration) func() error {
			gateway := must(Load(issue(t, ca, t.TempDir(), Caller{Gateway, name}, lifetime)))
			verify := func() error {
				_, err := id.Verifier(new(time.Time))(gateway.KeyPair().Certificate)
				return err
			}
			must(0, verify())
			return verify
		}
		brief := remembered("brief", time.Hour)
		stolen := remembered("stolen", 24*time.Hour)
		lasting := remembered("lasting", 24*time.Hour)

		id.Revoke("gateway/stolen")
		if !errors.Is(stolen(), ErrRevoked) {
			t.Error("a revoked chain is remembered as good")
		}
		time.Sleep(2 * time.Hour)
		if brief() == nil {
			t.Error("an expired chain is remembered as good")
		}
		must(0, lasting())
		otherCA := must(NewAuthority(t.TempDir()))
		other := issue(t, otherCA, t.TempDir(), Caller{Member, "m"}, time.Hour)
		for _, name := range []string{CAFile, CertFile, KeyFile} {
			must(0, os.Rename(filepath.Join(other, name), filepath.Join(dir, name)))
		}
		must(0, id.Refusal())
		if lasting() == nil {
			t.Error("a chain is remembered after its authority has been dropped")
		}
	})
}
