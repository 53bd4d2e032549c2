package groupsim

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

func TestRareRollbacksKeepTheOrder(t *testing.T) {
	knownbug.Expect(t, "rare-rollbacks", "had been received")
	for _, seed := range []uint64{9200400, 9200456, 9200457, 9200580} {
		if violations := rollbackStorm(seed).Violations(); violations != nil {
			t.Errorf("seed %d: %s", seed, violations[0])
		}
	}
}
