// Package house holds the rules of the repository's layout, as tests. It has no other code.
package house

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/fstest"
)

const module = "github.com/ledgerline/meridian/"

var (
	cores = []string{"internal/oracle", "internal/batch", "internal/leadership", "internal/atlas", "internal/planner"}

	// layers go from the inside out. A package may import its own layer and those before it.
	layers = [][]string{
		cores,
		{"internal/machine", "internal/trust", "internal/port", "internal/fastlane", "internal/bypass", "client"},
		{"internal/door", "internal/coordinator", "internal/placement", "internal/pdext", "internal/store"},
		{"internal/pdapi", "internal/recovery"},
		{"internal/admin"},
		{"internal/cli"},
		{"internal/lab"},
		{"cmd"},
	}

	// outside is what would give a core a socket, a file, true randomness or a protocol's types.
	outside = []string{"net", "os", "io/fs", "syscall", "crypto/rand", "golang.org/x/sys", "google.golang.org/grpc",
		"github.com/pingcap", "github.com/tikv", "github.com/cockroachdb/pebble"}
	clockReads = []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"}

	// heavy is what the client must not bring into every gateway's build.
	heavy = []string{"github.com/cockroachdb", "go.etcd.io", "github.com/tikv", "github.com/prometheus", "github.com/alecthomas"}
)

// source is a Go file that ships, as opposed to a test.
type source struct {
	name, dir string
	syntax    *ast.File
	imports   []string
}

var rules = map[string]func([]source) []string{
	"imports point inwards":    importsPointInwards,
	"cores are pure":           coresArePure,
	"the client is light":      clientIsLight,
	"packages say what for":    packagesSayWhatFor,
	"nothing ships with a lab": nothingShipsWithALab,
}

func TestTheRepositoryKeepsTheRules(t *testing.T) {
	sources := read(t, os.DirFS("../.."))
	if len(sources) == 0 {
		t.Fatal("found no source")
	}
	for name, rule := range rules {
		for _, breach := range rule(sources) {
			t.Errorf("%s: %s", name, breach)
		}
	}
}

func TestEachRuleCanBeBroken(t *testing.T) {
	for _, c := range []struct{ rule, file, code string }{
		{"imports point inwards", "internal/atlas/a.go", `import "` + module + `internal/coordinator"`},
		{"imports point inwards", "internal/newcomer/a.go", ``},
		{"cores are pure", "internal/oracle/a.go", `import "net/http"`},
		{"cores are pure", "internal/oracle/a.go", `import "time"; var at = time.Now()`},
		{"cores are pure", "internal/planner/a.go", `import "math/rand/v2"; var n = rand.IntN(3)`},
		{"cores are pure", "internal/planner/a.go", `func f() { go f() }`},
		{"the client is light", "client/a.go", `import "go.etcd.io/raft/v3"`},
		{"packages say what for", "internal/door/a.go", ``},
		{"nothing ships with a lab", "internal/newcomer/a.go", `import "` + module + `internal/lab/fault"`},
	} {
		sources := read(t, fstest.MapFS{c.file: {Data: []byte("package a\n" + c.code)}})
		if len(rules[c.rule](sources)) == 0 {
			t.Errorf("%q lets %s hold: %s", c.rule, c.file, c.code)
		}
	}
}

func importsPointInwards(sources []source) (breaches []string) {
	layerOf := func(dir string) int {
		return slices.IndexFunc(layers, func(layer []string) bool { return under(dir, layer...) })
	}
	for _, s := range sources {
		from := layerOf(s.dir)
		if from < 0 {
			breaches = append(breaches, s.dir+" is in no layer: give it one, here and in docs/architecture.md")
			continue
		}
		for _, imported := range s.imports {
			if layerOf(imported) > from {
				breaches = append(breaches, fmt.Sprintf("%s imports %s", s.name, imported))
			}
		}
	}
	return breaches
}

func nothingShipsWithALab(sources []source) (breaches []string) {
	for _, s := range sources {
		if !under(s.dir, "internal/lab", "cmd") && slices.ContainsFunc(s.imports, func(i string) bool { return under(i, "internal/lab") }) {
			breaches = append(breaches, s.name+" imports the lab")
		}
	}
	return breaches
}

func coresArePure(sources []source) (breaches []string) {
	for _, s := range sources {
		if !under(s.dir, cores...) {
			continue
		}
		for _, imported := range s.imports {
			if under(imported, outside...) || under(imported, "internal", "client") && !under(imported, cores...) {
				breaches = append(breaches, fmt.Sprintf("%s imports %s", s.name, imported))
			}
		}
		for node := range ast.Preorder(s.syntax) {
			if what := impurity(node); what != "" {
				breaches = append(breaches, s.name+" "+what)
			}
		}
	}
	return breaches
}

func impurity(node ast.Node) string {
	switch n := node.(type) {
	case *ast.GoStmt:
		return "starts a goroutine"
	case *ast.CallExpr:
		called, ok := n.Fun.(*ast.SelectorExpr)
		if !ok {
			return ""
		}
		switch from, name := fmt.Sprint(called.X), called.Sel.Name; {
		case from == "time" && slices.Contains(clockReads, name):
			return "calls time." + name
		case from == "rand" && !strings.HasPrefix(name, "New"):
			return "draws from the unseeded rand." + name
		}
	}
	return ""
}

func clientIsLight(sources []source) (breaches []string) {
	reached := []string{"client"}
	for i := 0; i < len(reached); i++ {
		for _, s := range sources {
			if s.dir != reached[i] {
				continue
			}
			for _, imported := range s.imports {
				if under(imported, heavy...) {
					breaches = append(breaches, fmt.Sprintf("%s imports %s", s.name, imported))
				} else if !slices.Contains(reached, imported) {
					reached = append(reached, imported)
				}
			}
		}
	}
	return breaches
}

func packagesSayWhatFor(sources []source) (breaches []string) {
	commented := map[string]bool{}
	for _, s := range sources {
		commented[s.dir] = commented[s.dir] || s.syntax.Doc != nil
	}
	for dir, ok := range commented {
		if !ok {
			breaches = append(breaches, dir+" has no package comment")
		}
	}
	return breaches
}

func under(dir string, roots ...string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return dir == root || strings.HasPrefix(dir, root+"/") })
}

// read parses every source in a tree. Imports of this module are given relative to its root.
func read(t *testing.T, tree fs.FS) (sources []source) {
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && (entry.Name() == "testdata" || entry.Name() == ".git") {
			return fs.SkipDir
		}
		if !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return nil
		}
		code, err := fs.ReadFile(tree, name)
		if err != nil {
			return err
		}
		s := source{name: name, dir: path.Dir(name)}
		if s.syntax, err = parser.ParseFile(token.NewFileSet(), name, code, parser.ParseComments); err != nil {
			return err
		}
		for _, spec := range s.syntax.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value)
			s.imports = append(s.imports, strings.TrimPrefix(imported, module))
		}
		sources = append(sources, s)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return sources
}
