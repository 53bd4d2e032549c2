package scenes

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

func TestBatchReadsKeepNodeHot(t *testing.T) {
	knownbug.Expect(t, "batch-reads-keep-node-hot", "FAULT: ")
	play(t, "batch-reads-keep-node-hot")
}

func TestQuietGatewayStaysAbroad(t *testing.T) {
	knownbug.Expect(t, "quiet-gateway-stays-abroad", "FAULT: ")
	play(t, "quiet-gateway-stays-abroad")
}

func TestStockStartBesideCutRelay(t *testing.T) {
	knownbug.Expect(t, "stock-start-beside-cut-relay", "FAULT: ")
	play(t, "stock-start-beside-cut-relay")
}
