package pdapi_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestMutantsOfTheSitesAreCaught(t *testing.T) {
	for _, m := range []mutant.Mutant{
		{Old: "len(bySite) < mostSitesTried", New: "true", Says: "far from everywhere"},
		{Old: "site{addr: f.addr}", New: "site{}", Says: "after 1 tries"},
	} {
		m.File = "internal/api/pdapi/distance.go"
		m.CaughtBy(t, "./internal/api/pdapi", "TestFrontendsWithoutZones")
	}
}
