package scenes

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

func TestQuietGatewayStaysAbroad(t *testing.T) {
	knownbug.Expect(t, "quiet-gateway-stays-abroad", "FAULT: ")
	play(t, "quiet-gateway-stays-abroad")
}

func TestStockStartBesideCutRelay(t *testing.T) {
	knownbug.Expect(t, "stock-start-beside-cut-relay", "FAULT: ")
	play(t, "stock-start-beside-cut-relay")
}
