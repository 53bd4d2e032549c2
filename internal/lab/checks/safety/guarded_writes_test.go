package safety

import (
	"testing"

	"github.com/ledgerline/meridian/stockclient"
)

func TestAGuardedClientDoesNotRepeatABatchWhoseAnswerWasLost(t *testing.T) {
	loseAnswerOfABatch(t, stockclient.GuardRawRoutes())
}
