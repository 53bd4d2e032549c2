//go:build !simos

package machine_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestRemovedMemoryLimitsAreCaught(t *testing.T) {
	for test, m := range map[string]mutant.Mutant{
		"TestGarbageStaysBelowAMemoryLimit": {
			File: "heap.go", Old: "uint64(debug.SetMemoryLimit(onlyRead)), ", New: "",
		},
		"TestGarbageStaysBelowTheMachinesMemory": {
			File: "heap.go", Old: ", MemoryBytes()/10*9", New: "",
		},
		"TestASmallHeapsPercentageHasABackstop": {
			File: "heap.go", Old: ", 2*(heap.held+garbage)", New: "",
		},
	} {
		t.Run(test, func(t *testing.T) {
			t.Parallel()
			m.File = "internal/machine/" + m.File
			m.Says = "the heap may grow to"
			m.CaughtBy(t, "./internal/machine", test)
		})
	}
}
