package clienttest

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestAHastyChoiceOfAClusterIsCaught(t *testing.T) {
	caught := func(run, says, old, edited string) {
		mutant.Caught(t, clientModule+"/fastlane", run, says,
			mutant.Edit{File: "client/fastlane/cluster.go", Old: old, New: edited})
	}
	caught("TestTheChoiceDepends", "chose cluster", "if slices.Contains(named, addr) {",
		"if slices.Contains(named, addr) || true {")
	caught("TestTheChoiceDepends", "chose cluster", "2*own > len", "2*own >= len")
	caught("TestTheSeedsChooseThe", "chose 2", "(2*count == len(c.seeds) && winsTie)", "winsTie")
	caught("TestNamesCountOnly", "cluster 7 chosen", "found = named\n", "_ = named\n")
	caught("TestTheSeedsChooseAmong", "chose cluster", "identity{cluster, founding}, unproven",
		"identity{cluster, 0}, unproven")
	caught("TestTheSeedsChooseAmong", "chose cluster 0", "&& v.founding == 0 {", "&& false {")
}
