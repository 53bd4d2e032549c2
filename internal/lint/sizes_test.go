package lint

// A new rule is easiest to add to one of four huge types, with a timer of its own, and so a type
// that is cut grows back. So this file holds their sizes to figures that only
// fall.

import (
	"go/ast"
	"go/types"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

const namedDurations = "named durations"

// sizes has the number of methods of each central type, and the number of named durations in the
// product. Lower a figure when the code shrinks, and never raise one.
var sizes = map[string]int{
	"internal/consensus/leadership.Node": 260,
	"internal/store.node":                260,
	"internal/placement/planner.Planner": 277,
	"internal/placement.Leader":          174,

	namedDurations: 687,
}

// notProduct are the directories of tests, tools and examples.
var notProduct = []string{
	"check/", "cmd/meridian-lab/", "examples/", "internal/lab/", "internal/lint/",
}

var timeUnit = regexp.MustCompile(`\btime\.((Nano|Micro|Milli)second|Second|Minute|Hour)\b`)

func TestTheCentralTypesAndTheDurationsOnlyShrink(t *testing.T) {
	found := measureSizes(readGoFiles(t, os.DirFS("../..")))
	for name, size := range sizes {
		switch {
		case found[name] > size:
			t.Errorf("%s: %d, up from %d: give new logic a type of its own, and derive or "+
				"reuse a duration", name, found[name], size)
		case found[name] < size:
			t.Errorf("%s: %d, down from %d: lower the figure in internal/lint/sizes_test.go",
				name, found[name], size)
		}
	}
}

func TestOnlyTheProductsMethodsAndDurationsAreCounted(t *testing.T) {
	code := &fstest.MapFile{Data: []byte(`package p
const wait, count = 2 * time.Second, 3
var late = time.Now().Add(time.Hour)
func (n *Node) a() { const pause = time.Millisecond }
func (Node) b()    {}
func c()           {}
`)}
	found := measureSizes(readGoFiles(t, fstest.MapFS{
		"p/p.go": code, "p/p_test.go": code, "internal/lab/p.go": code,
	}))
	if want := map[string]int{"p.Node": 2, namedDurations: 2}; !maps.Equal(found, want) {
		t.Errorf("counted %v, want %v", found, want)
	}
}

// measureSizes counts the methods of every type, and the named durations.
func measureSizes(files []*goFile) map[string]int {
	found := map[string]int{}
	for _, f := range files {
		isBelow := func(dir string) bool { return strings.HasPrefix(f.name, dir) }
		if strings.HasSuffix(f.name, "_test.go") || slices.ContainsFunc(notProduct, isBelow) {
			continue
		}
		for node := range ast.Preorder(f.syntax) {
			switch n := node.(type) {
			case *ast.FuncDecl:
				if n.Recv != nil {
					receiver := strings.TrimPrefix(types.ExprString(n.Recv.List[0].Type), "*")
					found[path.Dir(f.name)+"."+receiver]++
				}
			case *ast.ValueSpec:
				for _, value := range n.Values {
					_, isCall := value.(*ast.CallExpr)
					if !isCall && timeUnit.MatchString(types.ExprString(value)) {
						found[namedDurations]++
					}
				}
			}
		}
	}
	return found
}
