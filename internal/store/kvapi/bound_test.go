package kvapi

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
)

func TestAStoredTimestampIsDeniedOnlyByALaterReading(t *testing.T) {
	const startMillis = 1_800_000_000_000
	const dayMillis = 24 * 3600 * 1000
	ahead := uint64(timestamp.At(startMillis + dayMillis))
	for _, hasLeapt := range []bool{false, true} {
		oracle := uint64(timestamp.At(startMillis))
		issued := NewIssued(func() time.Duration { return 0 },
			func(context.Context) (uint64, error) { return oracle, nil })
		_ = issued.Refresh(t.Context())
		issued.Stored(oracle)
		if issued.Bound() <= oracle {
			t.Errorf("the bound %d is not above a plausible timestamp", issued.Bound())
		}
		if hasLeapt {
			oracle = ahead + 1
		}
		issued.Stored(ahead)
		if issued.Bound() != 0 || len(issued.Marked()) == 0 {
			t.Errorf("the oracle is not asked, and the bound is %d", issued.Bound())
		}
		_ = issued.Refresh(t.Context())
		if bound := issued.Bound(); bound <= oracle || (bound > ahead) != hasLeapt {
			t.Errorf("with the oracle at %d, the bound is %d", oracle, bound)
		}
	}
}
