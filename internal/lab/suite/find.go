package main

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/build"
	"go/doc"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
)

// test is a top-level test, fuzz test or example.
type test struct {
	// dir is its package's directory, from the top of the checkout.
	dir, name string
	kind      kind
	// declaresMutants says that it quotes source, which can be checked without a build.
	declaresMutants bool
	// sharesMutants says that its mutants can be in one build with those of other such tests.
	sharesMutants bool
	// isSeeded says that it needs the seeded runtime, and so a second build of every dependency.
	isSeeded bool
	mark     mark
	// isScene says that the processes which it starts can be simulated: see scenes.go.
	isScene bool
	// whyReal is the reason that its comment, or a helper's, gives for real processes.
	whyReal string
	// whySteady is the reason that its comment gives for members that do not pause.
	whySteady string
}

func (t test) String() string { return t.dir + "/" + t.name }

// kind is what a test needs. If several apply, it has the last of them.
type kind int

const (
	unit kind = iota
	// mutants builds the code with safeguards edited out, and runs other tests on it.
	mutants
	// simulator needs only processor time, and cannot tell how long it waits for that.
	simulator
	// processes starts the real programs.
	processes
	heavy
	knownBug
)

func (k kind) String() string {
	return [...]string{"unit", "mutants", "simulator", "processes", "heavy", "known-bug"}[k]
}

// kindOfCall gives a test its kind. A call counts also if it is made by a helper, in any test file
// of the same directory. A test that this misjudges still runs, in the other target.
var kindOfCall = map[string]kind{
	"mutant.Caught":     mutants,
	"mutant.EachCaught": mutants,
	"mutant.TestBinary": mutants,
	"mutant.Overlay":    mutants,
	"CaughtBy":          mutants,
	"seeded.Build":      simulator,
	"mutant.Binary":     processes,
	"labtest.Start":     processes,
	"labtest.New":       processes,
	"labtest.Run":       processes,
	"labtest.Binary":    processes,
	"labtest.Program":   processes,
	"labtest.Build":     processes,
	"labtest.Heavy":     heavy,
	"knownbug.Expect":   knownBug,
}

// listingCalls are those that print their mutant when a peer asks which mutants to build.
var listingCalls = []string{"mutant.Caught", "mutant.EachCaught", "CaughtBy", "mutant.Binary"}

var seededCalls = []string{"seeded.Build", "seeded.BuildScenes", "seeded.Replayed"}

// simulatorsDir holds only tests of the kind simulator.
const simulatorsDir = "internal/lab/sim/"

// mark is a directive in a test's comment, such as //suite:smoke.
type mark string

const (
	markPrefix = "//suite:"
	// smoke keeps a test in the quick target, though it starts real processes or takes seconds.
	smoke mark = "smoke"
	// long puts a test that needs minutes of processor time, or of waiting, in the faults target.
	long mark = "long"
	// quiet is for a test that judges latency, or forbids any error. It runs in the faults target,
	// on a machine that is otherwise idle.
	quiet mark = "quiet"
	// alone is like quiet, for a test that needs most of the machine itself.
	alone mark = "alone"
)

// find returns every test that go test runs with these build tags, in all modules of a checkout.
func find(tree fs.FS, tags ...string) ([]test, error) {
	context := build.Default
	context.BuildTags = tags
	context.OpenFile = func(name string) (io.ReadCloser, error) { return tree.Open(name) }
	filesIn := map[string][]*ast.File{}
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		if entry.IsDir() && ignoredDir.MatchString(entry.Name()) {
			return fs.SkipDir
		}
		if !strings.HasSuffix(name, "_test.go") {
			return nil
		}
		if isBuilt, err := context.MatchFile(path.Split(name)); !isBuilt {
			return err
		}
		source, err := fs.ReadFile(tree, name)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.ParseComments)
		filesIn[path.Dir(name)] = append(filesIn[path.Dir(name)], file)
		return err
	})
	if err != nil {
		return nil, err
	}
	var tests []test
	for _, dir := range slices.Sorted(maps.Keys(filesIn)) {
		found, err := testsIn(dir, filesIn[dir])
		if err != nil {
			return nil, err
		}
		if _, err := fs.Stat(tree, path.Join(dir, scenesFile)); err != nil {
			for i := range found {
				found[i].isScene = false
			}
		}
		tests = append(tests, found...)
	}
	return tests, nil
}

// These are the go command's rules.
var (
	ignoredDir = regexp.MustCompile(`^([._].*|testdata|vendor)$`)
	testName   = regexp.MustCompile(`^(Test|Fuzz)(\P{Ll}|$)`)
)

func testsIn(dir string, files []*ast.File) (tests []test, err error) {
	examples := map[string]bool{}
	for _, example := range doc.Examples(files...) {
		examples["Example"+example.Name] = example.Output != "" || example.EmptyOutput
	}
	calls := callGraph{}
	whyReal := map[string]string{}
	for _, file := range files {
		for _, declaration := range file.Decls {
			function, ok := declaration.(*ast.FuncDecl)
			if !ok {
				continue
			}
			calls.add(function)
			name := function.Name.Name
			t := test{dir: dir, name: name}
			if err := t.readMarks(function.Doc); err != nil {
				return nil, fmt.Errorf("%s: %w", t, err)
			}
			whyReal[name] = cmp.Or(t.whyReal, whyReal[name])
			isTest := (testName.MatchString(name) && name != "TestMain") || examples[name]
			if isTest && function.Recv == nil {
				tests = append(tests, t)
			}
		}
	}
	for i := range tests {
		t := &tests[i]
		if strings.HasPrefix(dir, simulatorsDir) {
			t.kind = simulator
		}
		t.isSeeded = dir == simulatorsDir+"seeded"
		reached := calls.reachedFrom(t.name)
		for call := range reached {
			t.whyReal = cmp.Or(t.whyReal, whyReal[call])
			t.kind = max(t.kind, kindOfCall[call])
			if kindOfCall[call] == mutants || call == "mutant.Binary" {
				t.declaresMutants = true
			}
			t.sharesMutants = t.sharesMutants || slices.Contains(listingCalls, call)
			t.isSeeded = t.isSeeded || slices.Contains(seededCalls, call)
		}
		t.isScene = t.canBeSimulated(reached)
	}
	return tests, nil
}

func (t *test) readMarks(comment *ast.CommentGroup) error {
	if comment == nil {
		return nil
	}
	for _, line := range comment.List {
		name, isMark := strings.CutPrefix(line.Text, markPrefix)
		if !isMark {
			continue
		}
		word, reason, _ := strings.Cut(name, " ")
		why := map[string]*string{realDirective: &t.whyReal, steadyDirective: &t.whySteady}[word]
		if why != nil {
			if reason == "" {
				return fmt.Errorf("%s: give the reason on that line", line.Text)
			}
			*why = reason
			continue
		}
		if t.mark != "" || !slices.Contains([]mark{smoke, long, quiet, alone}, mark(name)) {
			return fmt.Errorf("%s: use one mark, of smoke, long, quiet and alone", line.Text)
		}
		t.mark = mark(name)
	}
	return nil
}

// callGraph holds the names that each function calls. Methods of the same name count as one.
type callGraph map[string][]string

func (g callGraph) add(function *ast.FuncDecl) {
	caller := function.Name.Name
	for node := range ast.Preorder(function) {
		call, ok := node.(*ast.CallExpr)
		if !ok {
			continue
		}
		callee := types.ExprString(call.Fun)
		g[caller] = append(g[caller], callee)
		// Edits follow the package's name, and seeded.Build hands them on.
		if callee == "seeded.Build" && len(call.Args) > 2 {
			g[caller] = append(g[caller], "mutant.Overlay")
		}
		if method, ok := call.Fun.(*ast.SelectorExpr); ok {
			g[caller] = append(g[caller], method.Sel.Name)
		}
	}
}

func (g callGraph) reachedFrom(caller string) map[string]bool {
	reached := map[string]bool{}
	var visit func(string)
	visit = func(name string) {
		if !reached[name] {
			reached[name] = true
			for _, callee := range g[name] {
				visit(callee)
			}
		}
	}
	visit(caller)
	return reached
}
