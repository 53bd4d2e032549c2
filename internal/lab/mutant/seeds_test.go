package mutant

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// recordElsewhere gives the test an empty file of seeds.
func recordElsewhere(t *testing.T) {
	original := seedsFile
	t.Cleanup(func() { seedsFile = original })
	seedsFile = filepath.Join(t.TempDir(), "seeds.tsv")
	labtest.Must(t, os.WriteFile(seedsFile, nil, 0o600))
	t.Setenv(RecordVariable, "1")
}

func TestAKeptSeedChangesOnlyHowLongASearchTakes(t *testing.T) {
	recordElsewhere(t)
	for _, step := range []struct {
		what            string
		count, catching uint64
		tries           []uint64
	}{
		{"no seed is kept", 5, 3, []uint64{1, 2, 3}},
		{"the seed is kept", 5, 3, []uint64{3}},
		{"the seed is stale", 5, 4, []uint64{3, 1, 2, 3, 4}},
		{"the search would not reach it", 3, 4, []uint64{1, 2, 3}},
		{"the mutant lives", 5, 0, []uint64{4, 1, 2, 3, 4, 5}},
	} {
		var tries []uint64
		isCaught := Search(t, Seeds{1, step.count}, func(seeds Seeds) (uint64, bool) {
			for seed := seeds.First; seed < seeds.First+seeds.Count; seed++ {
				tries = append(tries, seed)
				if seed == step.catching {
					return seed, true
				}
			}
			return 0, false
		})
		want := slices.Contains(step.tries, step.catching)
		if isCaught != want || !slices.Equal(tries, step.tries) {
			t.Errorf("if %s, the search tries %d and returns %t", step.what, tries, isCaught)
		}
	}
}

func TestAChildsComplaintAboutTooFewSeedsCatchesNoMutant(t *testing.T) {
	recordElsewhere(t)
	var catching uint64
	tries := 0
	child := func(env ...string) ([]byte, error) {
		_, only, _ := strings.Cut(strings.Join(env, ""), "=")
		t.Setenv(seedVariable, only)
		seeds := Narrowed(Seeds{1, 9})
		for seed := seeds.First; seed < seeds.First+seeds.Count; seed++ {
			tries++
			if seed == catching {
				return fmt.Appendf(nil, "P1 is broken; rerun with -seed=%d\n", seed), errFailed
			}
		}
		if seeds.Count == 1 {
			return []byte("P1 was put to no test\n"), errFailed
		}
		return nil, nil
	}
	for i, step := range []struct {
		catching uint64
		tries    int
	}{{7, 7}, {7, 1}, {0, 1 + 9}} {
		catching = step.catching
		tries = 0
		output, err := SearchInChild(t, regexp.MustCompile("P1"), child)
		if (err != nil) != (catching != 0) || tries != step.tries {
			t.Errorf("search %d takes %d seeds, and ends with %v: %s", i, tries, err, output)
		}
	}
}

var errFailed = errors.New("exit status 1")
