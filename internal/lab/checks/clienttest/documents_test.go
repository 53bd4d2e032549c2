package clienttest

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

var (
	goBlock      = regexp.MustCompile("(?s)```go\n(.*?)```")
	writtenAddrs = regexp.MustCompile(`\[\]string\{"[\d.]+:\d+"[^}]*\}`)
	writtenCerts = regexp.MustCompile(`"certs/[^"]*"`)
)

// goExamples returns the blocks of Go in all documents but the journal, by their place.
func goExamples(t *testing.T, tree fs.FS) map[string]string {
	examples := map[string]string{}
	labtest.Must(t, fs.WalkDir(tree, ".", func(name string, _ fs.DirEntry, err error) error {
		if name == "journal" {
			return fs.SkipDir
		}
		if err != nil || filepath.Ext(name) != ".md" {
			return err
		}
		text, err := fs.ReadFile(tree, name)
		for i, block := range goBlock.FindAllSubmatch(text, -1) {
			examples[fmt.Sprintf("%s#%d", name, i+1)] = string(block[1])
		}
		return err
	}))
	return examples
}

// asFunction gives an example the test's addresses and certificates, and checks all its results.
func asFunction(t *testing.T, example string) string {
	example = writtenAddrs.ReplaceAllString(example, "addrs")
	example = writtenCerts.ReplaceAllString(example, "certsDir")
	source := "func() {\n" + example + "}"
	parsed, err := parser.ParseExpr(source)
	labtest.Must(t, err)
	text := func(from, to token.Pos) string { return source[from-1 : to-1] }
	body := ""
	for _, statement := range parsed.(*ast.FuncLit).Body.List {
		body += text(statement.Pos(), statement.End()) + "\n"
		if assignment, ok := statement.(*ast.AssignStmt); ok {
			body += "check(" + text(assignment.Pos(), assignment.TokPos) + ")\n"
		}
	}
	return "func() error {\n" + body + "return nil\n}"
}

//suite:real It builds programs.
func buildExamples(t *testing.T, root string, examples map[string]string) (binary string) {
	source, err := os.ReadFile("testdata/examples.go.txt")
	labtest.Must(t, err)
	source = append(source, "var examples = map[string]func() error{\n"...)
	for name, example := range examples {
		source = fmt.Appendf(source, "%q: %s,\n", name, asFunction(t, example))
	}
	binary = filepath.Join(t.TempDir(), "examples")
	labtest.Must(t, os.WriteFile(binary+".go", append(source, '}'), 0o600))
	build := exec.CommandContext(t.Context(), "go", "build", "-o", binary, binary+".go")
	build.Dir = root
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("the examples do not compile: %v\n%s", err, output)
	}
	return binary
}

func TestEveryGoExampleInTheDocumentsRuns(t *testing.T) {
	root, err := labtest.Root()
	labtest.Must(t, err)
	examples := goExamples(t, os.DirFS(root))
	binary := buildExamples(t, root, examples)
	plain := labtest.Start(t, cluster.Config{Members: 1, Stores: 1})
	secured := labtest.Start(t, cluster.Config{Stores: 1, TLS: true})
	db := labtest.DB(t, plain)
	run := func(name, payee string) (balances string) {
		ctx := labtest.Context(t)
		accounts := [][]byte{[]byte("ann"), []byte("bob")}
		for _, account := range accounts {
			labtest.Must(t, db.Put(ctx, account, []byte("100")))
		}
		c := plain
		if strings.Contains(examples[name], "certs") {
			c = secured
		}
		example := exec.CommandContext(ctx, binary,
			name, c.AddrFlag(), c.Certs(trust.Gateway), payee)
		if output, err := example.CombinedOutput(); err != nil {
			t.Errorf("the example %s has failed: %v\n%s", name, err, output)
		}
		for _, account := range accounts {
			balance, err := db.Get(ctx, account)
			labtest.Must(t, err)
			balances += " " + string(balance)
		}
		return balances[1:]
	}
	for name := range examples {
		run(name, "bob")
	}
	for payee, want := range map[string]string{"bob": "70 130", "ann": "100 100"} {
		if got := run("client/README.md#1", payee); got != want {
			t.Errorf("after ann has paid %s, the balances are %s, and not %s", payee, got, want)
		}
	}
}
