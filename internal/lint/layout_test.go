// Package lint holds the repository's rules of layout (layout_test.go), of style (style_test.go)
// and of the storage node's goroutines (loop_test.go), as tests. It has no other code.
package lint

import (
	"fmt"
	"go/ast"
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
	// cores are the packages that must be pure: they have no I/O, goroutine, clock or unseeded
	// randomness, so that simulators can run them.
	cores = []string{
		"internal/tso/oracle", "client/batch", "internal/consensus/leadership",
		"internal/placement/rangemap", "internal/placement/planner",
		"internal/placement/label", "internal/placement/guidance", "internal/placement/leadhint",
		"client/routefeed", "internal/placement/routepager",
		"internal/placement/routesync", "internal/incarnation", "client/gateway",
		"internal/consensus/quorum", "internal/consensus/linkmap",
		"client/timestamp", "client/keycodec", "client/zone", "internal/notary",
		"internal/roll", "internal/gc", "internal/outage",
		"internal/seats", "internal/placement/pins", "internal/store/suspicion",
		"internal/consensus/lease", "nodekit/model", "internal/store/listvote",
	}

	// layers go from the inside out. A package may import its own layer and those before it.
	layers = [][]string{
		cores,
		{"internal/logqueue", "internal/workgate", "internal/audit", "internal/syncedfile",
			"internal/version", "internal/machine", "internal/trust", "internal/port",
			"internal/protolimit", "internal/nonce", "stockclient", "client/revoked",
			"client/fastlane", "internal/api/bypass", "client/proof", "client", "internal/tso/udp",
			"internal/tso/xdp", "internal/tso/ticketed", "internal/tso/cores", "nodekit"},
		{"internal/tso/frontend", "internal/consensus/member", "internal/placement",
			"internal/api/nodelist",
			"internal/pdext", "internal/store", "internal/revocation", "internal/rollkeeper",
			"internal/keeper"},
		{"internal/api/pdapi", "internal/recovery", "internal/consensus/trialcall",
			"internal/contactdesk"},
		{"internal/api/admin", "internal/api/adminclient", "internal/api/adminserver",
			"internal/api/availability", "internal/api/dashboard", "internal/api/health",
			"internal/api/httpjson", "internal/api/keytext", "internal/api/metrics",
			"internal/api/pdhttp", "internal/api/query", "internal/api/router",
			"internal/api/words", "internal/api/gateways"},
		{"internal/rawkeys", "internal/cmdline", "internal/agent"},
		{"internal/cli"},
		{"internal/program"},
		{"internal/lab"},
		{"cmd", "check", "examples"},
	}

	// outside lists the imports that would give a core a socket, a file, true randomness or a
	// protocol's types.
	outside = []string{
		"net", "os", "io/fs", "syscall", "crypto/rand", "golang.org/x/sys",
		"google.golang.org/grpc", "github.com/pingcap", "github.com/tikv",
		"github.com/cockroachdb/pebble",
	}
	clockReads = []string{
		"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker",
	}

	// heavy lists the dependencies that the client must not bring into every gateway's build.
	heavy = []string{
		"github.com/cockroachdb", "go.etcd.io", "github.com/tikv", "github.com/prometheus",
		"github.com/alecthomas",
	}

	// coordinatorOnly lists the packages that meridian-store must not link.
	coordinatorOnly = []string{
		"internal/placement/planner", "internal/api/dashboard", "internal/consensus/member",
		"internal/tso/frontend", "internal/cli",
	}

	// above lists, for a tree of packages, the trees that are built on it. The layers alone would
	// let a package of the one import the other, since each tree spans several layers.
	above = map[string][]string{
		"internal/consensus": {
			"internal/placement", "internal/recovery", "internal/store", "internal/api",
			"internal/pdext",
		},
		"internal/placement": {"internal/recovery", "internal/store", "internal/api"},
	}
)

// source is a Go file that ships, as opposed to a test.
type source struct {
	name, dir string
	syntax    *ast.File
	imports   []string
}

var rules = map[string]func([]source) []string{
	"imports point inwards":     importsPointInwards,
	"cores are pure":            coresArePure,
	"the client is light":       clientIsLight,
	"the storage node is light": storageNodeIsLight,
	"nothing points up":         nothingPointsUp,
	"packages say what for":     packagesSayWhatFor,
	"nothing ships with a lab":  nothingShipsWithALab,
	"one package dials":         onePackageDials,
}

//suite:smoke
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
		{"imports point inwards",
			"internal/placement/rangemap/a.go", `import "` + module + `internal/consensus/member"`},
		{"imports point inwards", "internal/newcomer/a.go", ``},
		{"cores are pure", "internal/tso/oracle/a.go", `import "net/http"`},
		{"cores are pure", "internal/tso/oracle/a.go", `import "time"; var at = time.Now()`},
		{"cores are pure", "internal/placement/planner/a.go",
			`import "math/rand/v2"; var n = rand.IntN(3)`},
		{"cores are pure", "internal/placement/planner/a.go", `func f() { go f() }`},
		{"the client is light", "client/a.go", `import "go.etcd.io/raft/v3"`},
		{"the storage node is light",
			"cmd/meridian-store/a.go", `import "` + module + `internal/api/dashboard"`},
		{"nothing points up",
			"internal/consensus/member/a.go", `import "` + module + `internal/placement"`},
		{"one package dials", "internal/store/a.go", `import "net"; var d net.Dialer`},
		{"packages say what for", "internal/tso/frontend/a.go", ``},
		{"nothing ships with a lab",
			"internal/newcomer/a.go", `import "` + module + `internal/lab/faults/fault"`},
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
			breaches = append(breaches,
				s.dir+" is in no layer: give it one, in this file")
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
		if !under(s.dir, "internal/lab", "cmd") &&
			slices.ContainsFunc(s.imports, func(i string) bool {
				return under(i, "internal/lab")
			}) {
			breaches = append(breaches, s.name+" imports the lab")
		}
	}
	return breaches
}

// onePackageDials keeps every connection independent of a name server that is down or slow.
func onePackageDials(sources []source) (breaches []string) {
	for _, s := range sources {
		if !under(s.dir, "client", "internal") || under(s.dir, "client/dial", "internal/lab") {
			continue
		}
		for node := range ast.Preorder(s.syntax) {
			used, ok := node.(*ast.SelectorExpr)
			if ok && slices.Contains([]string{"net", "tls"}, fmt.Sprint(used.X)) &&
				slices.Contains([]string{"Dial", "Dialer", "DialTimeout"}, used.Sel.Name) {
				breaches = append(breaches, s.name+" dials by itself: use client/dial")
			}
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
			// Package netip only parses and compares addresses.
			if (under(imported, outside...) && imported != "net/netip") ||
				(under(imported, "internal", "client", "nodekit") && !under(imported, cores...)) {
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

// impurity says what a node of syntax does that a core must not do, or returns "".
func impurity(node ast.Node) string {
	switch n := node.(type) {
	case *ast.GoStmt:
		return "starts a goroutine"
	case *ast.CallExpr:
		called, ok := n.Fun.(*ast.SelectorExpr)
		if !ok {
			return ""
		}
		from := fmt.Sprint(called.X)
		name := called.Sel.Name
		switch {
		case from == "time" && slices.Contains(clockReads, name):
			return "calls time." + name
		case from == "rand" && !strings.HasPrefix(name, "New"):
			return "draws from the unseeded rand." + name
		}
	}
	return ""
}

func nothingPointsUp(sources []source) (breaches []string) {
	for _, s := range sources {
		for tree, higher := range above {
			for _, imported := range s.imports {
				if under(s.dir, tree) && under(imported, higher...) {
					breaches = append(breaches, fmt.Sprintf("%s imports %s", s.name, imported))
				}
			}
		}
	}
	return breaches
}

func clientIsLight(sources []source) []string { return links(sources, "client", heavy) }

func storageNodeIsLight(sources []source) []string {
	return links(sources, "cmd/meridian-store", coordinatorOnly)
}

// links returns the imports by which a package comes to depend on any of the unwanted ones.
func links(sources []source, dir string, unwanted []string) (breaches []string) {
	reached := []string{dir}
	for i := 0; i < len(reached); i++ {
		for _, s := range sources {
			if s.dir != reached[i] {
				continue
			}
			for _, imported := range s.imports {
				if under(imported, unwanted...) {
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

// under reports whether a directory or import path is one of the roots, or lies below one.
func under(dir string, roots ...string) bool {
	return slices.ContainsFunc(roots, func(root string) bool {
		return dir == root || strings.HasPrefix(dir, root+"/")
	})
}

// read parses every Go file in a tree that is not a test. Imports of this module are given relative
// to its root.
func read(t *testing.T, tree fs.FS) (sources []source) {
	for _, f := range readGoFiles(t, tree) {
		if strings.HasSuffix(f.name, "_test.go") {
			continue
		}
		s := source{name: f.name, dir: path.Dir(f.name), syntax: f.syntax}
		for _, spec := range f.syntax.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value)
			s.imports = append(s.imports, strings.TrimPrefix(imported, module))
		}
		sources = append(sources, s)
	}
	return sources
}
