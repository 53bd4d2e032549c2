package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// This reads the sources in its own way, so that a mistake in find cannot hide a test from both.
func TestEveryTestIsRunByExactlyOneTarget(t *testing.T) {
	tree := os.DirFS("../../..")
	tests, err := find(tree)
	labtest.Must(t, err)
	runs := map[string]int{}
	for _, j := range slices.Concat(plan(tests, quick, nil, 2), plan(tests, faults, nil, 2)) {
		if !j.quotesOnly {
			runs[j.String()]++
		}
	}
	makefile, err := fs.ReadFile(tree, "Makefile")
	labtest.Must(t, err)
	declaration := regexp.MustCompile(`(?m)^func ((?:Test|Fuzz)\w*)\(\w+ \*testing\.[TF]\)`)
	buildTag := regexp.MustCompile(`(?m)^//go:build (\w+)$`)
	seen := 0
	labtest.Must(t, fs.WalkDir(tree, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(tree, name)
		if tag := buildTag.FindSubmatch(source); tag != nil {
			setsTag := regexp.MustCompile(`(test|SUITE\)) .*-(tags )?` + string(tag[1]))
			if !setsTag.Match(makefile) && path.Base(name) != scenesFile {
				t.Errorf("%s needs the build tag %s, which no target of make sets", name, tag[1])
			}
			return nil
		}
		for _, match := range declaration.FindAllSubmatch(source, -1) {
			seen++
			if test := path.Join(path.Dir(name), string(match[1])); runs[test] != 1 {
				t.Errorf("%s is run by %d targets", test, runs[test])
			}
		}
		return err
	}))
	if seen == 0 {
		t.Error("found no test")
	}
}

func treeOf(lines ...string) fs.FS {
	source := "package a\n" + strings.Join(lines, "\n")
	return fstest.MapFS{"a/a_test.go": {Data: []byte(source)}}
}

func TestATestsSourceDecidesItsTarget(t *testing.T) {
	tests, err := find(treeOf(
		"func TestMain(m *testing.M) {}",
		"func TestPlain(t *testing.T) {}",
		"func FuzzPlain(f *testing.F) {}",
		"func ExampleSilent() {}",
		"func ExamplePrints() {\n// Output: 1\n}",
		"func TestThroughHelpers(t *testing.T) { newWorld().start() }",
		"func (w *world) start() { labtest.Start() }",
		"//suite:smoke\nfunc TestSmoke(t *testing.T) { labtest.Start() }",
		"//suite:long\nfunc TestLong(t *testing.T) {}",
		"//suite:quiet\nfunc TestQuiet(t *testing.T) {}",
		"func TestHeavy(t *testing.T) { labtest.Heavy(t) }",
		"func TestBug(t *testing.T) { knownbug.Expect(t) }",
		"func TestMutants(t *testing.T) { m.CaughtBy(t) }",
	))
	labtest.Must(t, err)
	for chosen, want := range map[target]string{
		quick:  "ExamplePrints FuzzPlain TestMutants(quotes) TestPlain TestSmoke",
		faults: "TestBug TestHeavy TestLong TestMutants TestQuiet TestThroughHelpers",
	} {
		var names []string
		for _, j := range plan(tests, chosen, nil, 2) {
			if j.quotesOnly {
				j.name += "(quotes)"
			}
			names = append(names, j.name)
		}
		slices.Sort(names)
		if got := strings.Join(names, " "); got != want {
			t.Errorf("%s runs %s, want %s", chosen, got, want)
		}
	}
	if _, err := find(treeOf("//suite:smok\nfunc TestA(t *testing.T) {}")); err == nil {
		t.Error("a misspelt mark is accepted")
	}
}

func TestTheLongestStartFirstAndTheQuietRunAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tests := []test{
			{name: "short", kind: processes},
			{name: "quiet", kind: processes, mark: quiet},
			{name: "medium", kind: processes},
			{name: "simulator", kind: simulator},
			{name: "long", kind: processes},
		}
		took := timings{}
		for name, seconds := range map[string]time.Duration{
			"short": 3, "medium": 6, "long": 12, "quiet": 30, "simulator": 18,
		} {
			// With its bursts, each needs one core.
			took["/"+name] = timing{seconds * time.Second, seconds * time.Second * 2 / 3}
		}
		began := time.Now()
		var mu sync.Mutex
		starts := map[string]time.Duration{}
		runAll(t.Context(), plan(tests, all, took, 2), 2, func(j job) {
			mu.Lock()
			starts[j.name] = time.Since(began)
			mu.Unlock()
			time.Sleep(j.wall)
		})
		const want = "map[long:0s medium:0s quiet:18s short:6s simulator:0s]"
		if got := fmt.Sprint(starts); got != want {
			t.Errorf("they started at %s, want %s", got, want)
		}
	})
}

func TestOnlyATestThatSaysSoHasPassed(t *testing.T) {
	j := job{test: test{dir: "a", name: "TestA"}}
	for _, c := range []struct {
		output string
		err    error
		want   verdict
	}{
		{"--- PASS: TestA (1s)", nil, passed},
		{"--- SKIP: TestA (1s)", nil, skipped},
		{"--- PASS: TestA (1s)", errors.New("exit status 1"), failed},
		{"--- PASS: TestA/part (1s)", nil, failed},
		{"testing: warning: no tests to run\nPASS", nil, failed},
	} {
		got := judge(j, c.output, c.err)
		if got != c.want {
			t.Errorf("%q with the error %v is judged %s, want %s", c.output, c.err, got, c.want)
		}
		var summary strings.Builder
		ok := summarize(&summary, []outcome{{job: j, verdict: got}})
		showsFailure := strings.HasSuffix(summary.String(), "0 passed, 1 failed\n") &&
			strings.Contains(summary.String(), j.command())
		if ok == (got == failed) || showsFailure != (got == failed) {
			t.Errorf("the summary of %s returns %t, and reads:\n%s", got, ok, &summary)
		}
	}
}

func TestASkipIsGivenWithItsReason(t *testing.T) {
	for want, output := range map[string]string{
		"TestA skipped: a_test.go:7: no Git": "=== RUN   TestA\n    a_test.go:5: begun\n" +
			"    a_test.go:7: no Git\n--- SKIP: TestA (1s)\nPASS\n",
		"TestA/x skipped: a_test.go:7: no root": "=== RUN   TestA\n=== CONT  TestA/x\n" +
			"    a_test.go:7: no root\n=== NAME  TestA/y\n    a_test.go:9: done\n" +
			"--- PASS: TestA (1s)\n    --- SKIP: TestA/x (1s)\n    --- PASS: TestA/y (1s)\nPASS\n",
		"TestA skipped: a_test.go:7: in a child": "=== RUN   TestA\n" +
			"    a_test.go:5: === RUN   TestA\n            a_test.go:7: in a child\n" +
			"        --- SKIP: TestA (1s)\n        PASS\n--- SKIP: TestA (1s)\nPASS\n",
	} {
		if got := skipsIn(output); len(got) != 1 || got[0] != want {
			t.Errorf("the skips are %q, want %q", got, want)
		}
	}
}

func TestTimingsAreReadAsTheyWereWritten(t *testing.T) {
	file := filepath.Join(t.TempDir(), "timings")
	want := timing{70 * time.Second, 9 * time.Second}
	labtest.Must(t, timings{"a/TestA": want}.write(file))
	took, err := readTimings(file)
	if err != nil || took["a/TestA"] != want {
		t.Errorf("read %v, with the error %v", took, err)
	}
}

func TestATestThatWasRecordedAsLongIsNotQuick(t *testing.T) {
	tests := []test{{name: "short"}, {name: "busy"}, {name: "waits"}, {name: "smoke", mark: smoke}}
	took := timings{
		"/short": {maxQuickWall, maxQuickCPU},
		"/busy":  {maxQuickWall, 2 * maxQuickCPU},
		"/waits": {2 * maxQuickWall, time.Second},
		"/smoke": {maxQuickWall, 2 * maxQuickCPU},
	}
	for chosen, want := range map[target]string{
		quick: "[/short /smoke]", faults: "[/waits /busy]",
	} {
		if got := fmt.Sprint(plan(tests, chosen, took, 2)); got != want {
			t.Errorf("%s runs %s, want %s", chosen, got, want)
		}
	}
}

func TestOnlyTestsThatListTheirMutantsArePeers(t *testing.T) {
	tests, err := find(treeOf(
		"func TestA(t *testing.T) { m.CaughtBy(t) }",
		"func TestB(t *testing.T) { mutant.Binary(t) }",
		"func TestC(t *testing.T) { mutant.TestBinary(t) }",
	))
	labtest.Must(t, err)
	jobs := plan(append(tests, test{dir: "b", name: "TestD", sharesMutants: true}), all, nil, 2)
	introducePeers(jobs)
	for _, j := range jobs {
		want := map[string]string{"TestA": "^(TestA|TestB)$", "TestB": "^(TestA|TestB)$"}[j.name]
		if j.peers != want {
			t.Errorf("%s has the peers %q, want %q", j, j.peers, want)
		}
	}
}
