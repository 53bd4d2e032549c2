package mutant

import (
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// A simulator may need hundreds of seeds to catch a mutant. So the seed that caught it last is kept
// in seedsFile, and is tried first. A change to the simulated code changes what a seed does, and
// then the search runs as if no seed were kept. `make seeds` writes the file anew.

const (
	// RecordVariable names an environment variable. When it is set, catching seeds are saved.
	RecordVariable = "MERIDIAN_RECORD_SEEDS"
	// seedVariable holds the only seed that a mutant's process should run.
	seedVariable = "MERIDIAN_MUTANT_SEED"

	seedsHeader = "# Written by `make seeds`. The columns are a seed, and its mutant's test.\n"
)

// seedsFile is from the top of the checkout, unless it is absolute.
var seedsFile = "internal/lab/mutant/seeds.tsv"

// Seeds is Count seeds in a row.
type Seeds struct{ First, Count uint64 }

// only narrows s to one seed. It leaves none if s lacks that seed, so that a kept seed can catch no
// mutant that the search would miss.
func (s Seeds) only(seed uint64) Seeds {
	if seed < s.First || seed-s.First >= s.Count {
		return Seeds{}
	}
	return Seeds{seed, 1}
}

// Search reports whether any of the seeds catches the mutant of t. run returns one of the seeds
// that it is given which does, if there is any.
func Search(t testing.TB, all Seeds, run func(Seeds) (seed uint64, isCaught bool)) bool {
	t.Helper()
	if kept, isKept := keptSeed(t); isKept {
		if _, isCaught := run(all.only(kept)); isCaught {
			return true
		}
	}
	seed, isCaught := run(all)
	if isCaught {
		keepSeed(t, seed)
	}
	return isCaught
}

// SearchInChild is Search for a simulator that loops over its seeds in the mutant's own process,
// where it calls Narrowed, and names a seed that fails with "-seed=N". run starts that process with
// more variables in its environment. The result is that of the last run.
func SearchInChild(
	t testing.TB, says *regexp.Regexp, run func(env ...string) ([]byte, error),
) ([]byte, error) {
	t.Helper()
	if kept, isKept := keptSeed(t); isKept {
		output, err := run(fmt.Sprint(seedVariable, "=", kept))
		// A run of one seed may also fail for having seen too little, but then it names no seed.
		if _, isCaught := seedThatSays(output, says); isCaught && err != nil {
			return output, err
		}
	}
	output, err := run()
	if seed, isCaught := seedThatSays(output, says); isCaught {
		keepSeed(t, seed)
	}
	return output, err
}

// Narrowed returns the seeds that a simulator's loop should run: all, unless SearchInChild asks for
// one of them.
func Narrowed(all Seeds) Seeds {
	seed, err := strconv.ParseUint(os.Getenv(seedVariable), 10, 64)
	if err != nil {
		return all
	}
	return all.only(seed)
}

var namesSeed = regexp.MustCompile(`(?m)^.* -seed=(\d+)$`)

func seedThatSays(output []byte, says *regexp.Regexp) (seed uint64, isFound bool) {
	for _, line := range namesSeed.FindAllSubmatch(output, -1) {
		if says.Match(line[0]) {
			seed, err := strconv.ParseUint(string(line[1]), 10, 64)
			return seed, err == nil
		}
	}
	return 0, false
}

func keptSeed(t testing.TB) (seed uint64, isKept bool) {
	t.Helper()
	file, seeds := openSeeds(t, os.O_RDONLY)
	defer file.Close()
	seed, isKept = seeds[t.Name()]
	return seed, isKept
}

func keepSeed(t testing.TB, seed uint64) {
	t.Helper()
	t.Logf("a search has caught the mutant with seed %d", seed)
	if os.Getenv(RecordVariable) == "" {
		return
	}
	file, seeds := openSeeds(t, os.O_RDWR)
	defer file.Close()
	seeds[t.Name()] = seed
	text := seedsHeader
	for _, test := range slices.Sorted(maps.Keys(seeds)) {
		text += fmt.Sprintf("%d\t%s\n", seeds[test], test)
	}
	_, err := file.WriteAt([]byte(text), 0)
	labtest.Must(t, err)
	labtest.Must(t, file.Truncate(int64(len(text))))
}

// openSeeds reads seedsFile, and keeps it locked against other tests until it is closed.
func openSeeds(t testing.TB, mode int) (file *os.File, byTest map[string]uint64) {
	t.Helper()
	path, err := inCheckout(seedsFile)
	labtest.Must(t, err)
	file, err = os.OpenFile(path, mode, 0)
	labtest.Must(t, err)
	labtest.Must(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
	text, err := io.ReadAll(file)
	labtest.Must(t, err)
	byTest = map[string]uint64{}
	for line := range strings.Lines(strings.TrimPrefix(string(text), seedsHeader)) {
		var seed uint64
		var test string
		if _, err := fmt.Sscan(line, &seed, &test); err != nil {
			file.Close()
			t.Fatalf("%s has a line that is no seed, so delete it: %q", seedsFile, line)
		}
		byTest[test] = seed
	}
	return file, byTest
}

// inCheckout makes a path absolute, if it is from the top of the checkout.
func inCheckout(path string) (string, error) {
	if filepath.IsAbs(path) {
		return path, nil
	}
	root, err := labtest.Root()
	return filepath.Join(root, path), err
}
