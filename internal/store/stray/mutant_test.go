package stray_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestANodeThatOneThiefCanLeadAwayIsCaught(t *testing.T) {
	for _, safeguard := range []string{"by != a.by && ", "a.Cluster != cluster || "} {
		edit := mutant.Edit{File: "internal/store/stray/stray.go", Old: safeguard}
		mutant.Caught(t, "./internal/store/stray", "TestAnAddressCounts", "would call", edit)
	}
}
