package scenes

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

func TestStockStartBesideCutRelay(t *testing.T) {
	knownbug.Expect(t, "stock-start-beside-cut-relay", "FAULT: ")
	play(t, "stock-start-beside-cut-relay")
}
