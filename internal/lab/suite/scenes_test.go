package main

import (
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

func TestASceneIsSimulatedUnlessItNeedsRealProcesses(t *testing.T) {
	tree := treeOf(
		"func TestUnit(t *testing.T) {}",
		"func TestScene(t *testing.T) { labtest.Start() }",
		"//suite:steady Why.\nfunc TestSteady(t *testing.T) { labtest.Start() }",
		"//suite:real Why.\nfunc TestMarked(t *testing.T) { labtest.Start() }",
		"//suite:real Why.\nfunc measure() {}",
		"func TestMeasures(t *testing.T) { labtest.Start(); measure() }",
		"//suite:quiet\nfunc TestQuiet(t *testing.T) { labtest.Start() }",
		"func TestOld(t *testing.T) { labtest.Start(labtest.Release011.Binary(t)) }",
	).(fstest.MapFS)
	simulated := func() string {
		tests, err := find(tree)
		labtest.Must(t, err)
		var runs []string
		for _, j := range simulate(plan(tests, all, nil, 2), fixedSeeds, nil) {
			if j.seed != 0 {
				runs = append(runs, fmt.Sprint(j.name, j.seed))
			}
		}
		slices.Sort(runs)
		return strings.Join(runs, " ")
	}
	if got := simulated(); got != "" {
		t.Errorf("a package without %s simulates %s", scenesFile, got)
	}
	tree["a/"+scenesFile] = &fstest.MapFile{Data: []byte("//go:build simos\n\npackage a")}
	const want = "TestScene1 TestScene2 TestScene3 TestSteady1 TestSteady2 TestSteady31"
	if got := simulated(); got != want {
		t.Errorf("it simulates %s, want %s", got, want)
	}
	if _, err := find(treeOf("//suite:real\nfunc TestA(t *testing.T) {}")); err == nil {
		t.Error("a directive without a reason is accepted")
	}
}

func TestASimulatedSceneMustNotSkipAndSaysHowToReplayIt(t *testing.T) {
	j := job{test: test{dir: "a", name: "TestA"}, seed: 6}
	if got := judge(j, "--- PASS: TestA (1s)\n    --- SKIP: TestA/part (0s)", nil); got != failed {
		t.Errorf("a scene that has skipped a part is judged %s", got)
	}
	if want := "go run ./internal/lab/suite -seed 6 -run '^a/TestA$' all"; j.command() != want {
		t.Errorf("the command is %s, want %s", j.command(), want)
	}
}

func TestEachPromiseKeepsASceneOnRealProcesses(t *testing.T) {
	tree := os.DirFS("../../..")
	tests, err := find(tree)
	labtest.Must(t, err)
	page, err := fs.ReadFile(tree, "docs/promises.md")
	labtest.Must(t, err)
	promises := regexp.MustCompile(`(?m)^\*\*(P\d+)\. `).FindAllSubmatch(page, -1)
	if len(promises) == 0 {
		t.Fatal("found no promise")
	}
	for _, promise := range promises {
		begins := regexp.MustCompile(fmt.Sprintf(`^%s\b`, promise[1]))
		if !slices.ContainsFunc(tests, func(t test) bool { return begins.MatchString(t.whyReal) }) {
			t.Errorf("no test has a line that begins with //suite:real %s", promise[1])
		}
	}
}
