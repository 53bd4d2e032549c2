package stray_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestANodeThatOneThiefCanLeadAwayIsCaught(t *testing.T) {
	for _, edit := range []mutant.Edit{
		{Old: "by != a.by", New: `by != ""`}, {Old: "a.Cluster != cluster || "},
	} {
		edit.File = "internal/store/stray/stray.go"
		mutant.Caught(t, "./internal/store/stray", "TestAnAddressCounts", "would call", edit)
	}
}
