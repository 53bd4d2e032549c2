package lint

// This file holds the rules that keep single lines and statements easy to read. They apply to every
// Go file in the repository, including tests, and need only its syntax. Neither go vet nor
// staticcheck has any of them.
//
// Run the test with -v to see how often each construct occurs in 1,000 lines.

import (
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"unicode/utf8"
)

var styleDirs = flag.String("dirs", "",
	"check the style only in these directories, separated by commas; DIR/... includes subtrees")

const (
	maxColumns = 100
	tabColumns = 4

	// maxLongLinesPer1000 bounds the lines that are excused for being unbreakable. It is the rate
	// of long lines in etcd-io/raft.
	maxLongLinesPer1000 = 10
)

// goFile is a parsed Go file, which may be a test.
type goFile struct {
	name      string
	lines     []string
	positions *token.FileSet
	syntax    *ast.File
}

// finding is one occurrence of the construct that a rule looks for.
type finding struct {
	line int
	// excused is set where the construct is counted but allowed, because it has no better form.
	excused bool
}

type styleRule struct {
	name string
	find func(*goFile) []finding
	// remedy says how to mend a finding.
	remedy string
}

var (
	longLines = styleRule{"lines over 100 columns", findLongLines,
		"break the line; a tab counts as 4 columns"}
	multipleAssignments = styleRule{"several assignments in one statement", findMultipleAssignments,
		"give each assignment a statement of its own"}
	headerEffects = styleRule{"a side effect in an if or switch header", findHeaderEffects,
		"move the statement to the line above; a header may only declare"}
	mixedOperators = styleRule{"&& and || mixed without brackets", findMixedOperators,
		"bracket the && part, or give it a name"}
	longComments = styleRule{"comments of five lines or more", findLongComments, ""}
	silentCases  = styleRule{"an empty case without a comment", findSilentCases,
		"say in the case why there is nothing to do"}

	styleRules = []styleRule{
		longLines, multipleAssignments, headerEffects, mixedOperators, longComments, silentCases,
	}
)

//suite:smoke
func TestTheCodeKeepsTheStyle(t *testing.T) {
	files := readGoFiles(t, os.DirFS("../.."))
	if *styleDirs != "" {
		files = slices.DeleteFunc(files, func(f *goFile) bool { return !isChosen(f.name) })
	}
	if len(files) == 0 {
		t.Fatal("found no Go file")
	}
	t.Log("\n" + styleTable(files))
	if breaches := styleBreaches(files); len(breaches) > 0 {
		t.Errorf("%d findings:\n%s", len(breaches), strings.Join(breaches, "\n"))
	}
	// A few long struct tags would exceed the rate in a small package, so it is for the whole tree.
	if rate := ratePer1000(longLines, files); *styleDirs == "" && rate >= maxLongLinesPer1000 {
		t.Errorf("%.1f in 1,000 lines are too long, counting the excused ones", rate)
	}
}

func TestEachStyleRuleCanBeBroken(t *testing.T) {
	long := strings.Repeat("x", maxColumns)
	for _, c := range []struct {
		rule styleRule
		body string
	}{
		{longLines, `print("` + long + `")`},
		{longLines, "// " + long},
		{longLines, strings.Repeat("\t", maxColumns/tabColumns) + "f()"},
		{longLines, "print(`short`, " + long + ")"},
		{longLines, "var _ struct {\nA int `json:\"a\"` // " + long + "\n}"},
		{multipleAssignments, "a, b := 1, 2"},
		{multipleAssignments, "a, b = b, a+b"},
		{multipleAssignments, "var a, b = 1, 2"},
		{multipleAssignments, "if a, b := 1, 2; a < b { f() }"},
		{headerEffects, "if a++; a > 1 { f() }"},
		{headerEffects, "if err = f(); err != nil { f() }"},
		{headerEffects, "switch f(); { default: f() }"},
		{headerEffects, "switch a = f(); a.(type) { default: f() }"},
		{mixedOperators, "_ = a || b && c"},
		{mixedOperators, "_ = a && b || c"},
		{silentCases, "switch a {\ncase 1:\ndefault:\n// This is about the default.\nf()\n}"},
	} {
		breaches := styleBreaches(functionWith(t, c.body))
		if len(breaches) != 1 || !strings.Contains(breaches[0], c.rule.name) {
			t.Errorf("%s\nshould be found as %q, but the findings are %q",
				c.body, c.rule.name, breaches)
		}
	}
}

func TestTheStyleAllowsWhatHasNoBetterForm(t *testing.T) {
	long := strings.Repeat("x", maxColumns)
	for _, body := range []string{
		"// " + strings.Repeat("µ", maxColumns-len("// ")),
		"// https://example.com/" + long,
		"print(`\n" + long + long + "\n`)",
		"var _ struct {\nA int `help:\"" + long + "\"`\n}",
		"a, b := f()",
		"s[i], s[j] = s[j], s[i]",
		"for i, j := 0, 9; i < j; i, j = i+1, j-1 { f() }",
		"if err := f(); err != nil { f() }",
		"_ = a || (b && c)",
		"switch a {\ncase 1: // Nothing has changed.\ncase 2:\n// Nor here.\n}",
		"select {\ncase <-done:\ndefault:\n}",
	} {
		if breaches := styleBreaches(functionWith(t, body)); len(breaches) > 0 {
			t.Errorf("%s\nshould be allowed, but the findings are %q", body, breaches)
		}
	}
}

func TestExcusedLinesAndLongCommentsAreCounted(t *testing.T) {
	// With the three lines around the body, these make ten lines.
	body := strings.Repeat("// A line.\n", 5) + "f()\n// https://" + strings.Repeat("x", maxColumns)
	files := functionWith(t, body)
	for _, rule := range []styleRule{longLines, longComments} {
		if rate := ratePer1000(rule, files); rate != 100 {
			t.Errorf("%s: %.1f in 1,000 lines, want 100", rule.name, rate)
		}
	}
}

func findLongLines(f *goFile) (found []finding) {
	for i, text := range f.lines {
		if columns(text) > maxColumns {
			found = append(found, finding{line: i + 1, excused: f.isUnbreakable(i + 1)})
		}
	}
	return found
}

func columns(text string) int {
	return utf8.RuneCountInString(text) + (tabColumns-1)*strings.Count(text, "\t")
}

// isUnbreakable reports whether a long line passes the limit inside something that must stay on one
// line: a raw string (which includes struct tags), an import path, a directive or a URL.
func (f *goFile) isUnbreakable(line int) bool {
	text := f.lines[line-1]
	fits := len(text)
	for columns(text[:fits]) > maxColumns {
		fits--
	}
	overflow := f.positions.File(f.syntax.Pos()).LineStart(line) + token.Pos(fits)
	holdsOverflow := func(n ast.Node) bool { return n.Pos() <= overflow && overflow < n.End() }

	for node := range ast.Preorder(f.syntax) {
		switch n := node.(type) {
		case *ast.ImportSpec:
			if holdsOverflow(n) {
				return true
			}
		case *ast.BasicLit:
			if holdsOverflow(n) && strings.HasPrefix(n.Value, "`") {
				return true
			}
		}
	}
	words := strings.Fields(text)
	if len(words) == 0 || !strings.HasPrefix(words[0], "//") {
		return false
	}
	return strings.HasPrefix(words[0], "//go:") || strings.Contains(words[len(words)-1], "://")
}

// findMultipleAssignments finds `a, b = x, y`. It excuses a swap, and the clauses of a for loop,
// each of which has room for only one statement.
func findMultipleAssignments(f *goFile) (found []finding) {
	inLoopHeader := map[ast.Stmt]bool{}
	for node := range ast.Preorder(f.syntax) {
		switch n := node.(type) {
		case *ast.ForStmt:
			inLoopHeader[n.Init] = true
			inLoopHeader[n.Post] = true
		case *ast.AssignStmt:
			if len(n.Rhs) > 1 {
				found = append(found, finding{f.lineOf(n.Pos()), inLoopHeader[n] || isSwap(n)})
			}
		case *ast.ValueSpec:
			if len(n.Values) > 1 {
				found = append(found, finding{line: f.lineOf(n.Pos())})
			}
		}
	}
	return found
}

func isSwap(n *ast.AssignStmt) bool {
	same := func(a, b ast.Expr) bool { return types.ExprString(a) == types.ExprString(b) }
	return len(n.Lhs) == 2 && same(n.Lhs[0], n.Rhs[1]) && same(n.Lhs[1], n.Rhs[0])
}

// findHeaderEffects finds an if or switch whose header has any statement but a declaration.
func findHeaderEffects(f *goFile) (found []finding) {
	for node := range ast.Preorder(f.syntax) {
		var header ast.Stmt
		switch n := node.(type) {
		case *ast.IfStmt:
			header = n.Init
		case *ast.SwitchStmt:
			header = n.Init
		case *ast.TypeSwitchStmt:
			header = n.Init
		}
		assignment, assigns := header.(*ast.AssignStmt)
		declares := assigns && assignment.Tok == token.DEFINE
		if header != nil && !declares {
			found = append(found, finding{line: f.lineOf(header.Pos())})
		}
	}
	return found
}

func findMixedOperators(f *goFile) (found []finding) {
	isAnd := func(e ast.Expr) bool {
		binary, ok := e.(*ast.BinaryExpr)
		return ok && binary.Op == token.LAND
	}
	for node := range ast.Preorder(f.syntax) {
		or, ok := node.(*ast.BinaryExpr)
		if ok && or.Op == token.LOR && (isAnd(or.X) || isAnd(or.Y)) {
			found = append(found, finding{line: f.lineOf(or.OpPos)})
		}
	}
	return found
}

// findLongComments only counts. Long comments are wanted wherever the reasoning is hard.
func findLongComments(f *goFile) (found []finding) {
	for _, comment := range f.syntax.Comments {
		if first := f.lineOf(comment.Pos()); f.lineOf(comment.End())-first+1 >= 5 {
			found = append(found, finding{line: first, excused: true})
		}
	}
	return found
}

// findSilentCases finds a case of a switch that has neither a statement nor a comment. The cases of
// a select are left alone, because there the waiting is the point.
func findSilentCases(f *goFile) (found []finding) {
	for node := range ast.Preorder(f.syntax) {
		block, ok := node.(*ast.BlockStmt)
		if !ok {
			continue
		}
		for i, statement := range block.List {
			clause, ok := statement.(*ast.CaseClause)
			if !ok || len(clause.Body) > 0 {
				continue
			}
			end := block.Rbrace
			if i+1 < len(block.List) {
				end = block.List[i+1].Pos()
			}
			inCase := func(c *ast.CommentGroup) bool {
				return clause.Pos() < c.Pos() && c.Pos() < end
			}
			if !slices.ContainsFunc(f.syntax.Comments, inCase) {
				found = append(found, finding{line: f.lineOf(clause.Pos())})
			}
		}
	}
	return found
}

// styleBreaches describes each finding that is not excused.
func styleBreaches(files []*goFile) (breaches []string) {
	for _, f := range files {
		for _, rule := range styleRules {
			for _, found := range rule.find(f) {
				if !found.excused {
					breaches = append(breaches,
						fmt.Sprintf("%s:%d: %s: %s", f.name, found.line, rule.name, rule.remedy))
				}
			}
		}
	}
	return breaches
}

// styleTable shows the rate of each construct, including the excused occurrences.
func styleTable(files []*goFile) string {
	shipped := slices.DeleteFunc(slices.Clone(files), func(f *goFile) bool {
		return strings.HasSuffix(f.name, "_test.go")
	})
	var table strings.Builder
	fmt.Fprintf(&table, "%-40s %14s %11s\n", "in 1,000 lines", "without tests", "with tests")
	for _, rule := range styleRules {
		fmt.Fprintf(&table, "%-40s %14.1f %11.1f\n",
			rule.name, ratePer1000(rule, shipped), ratePer1000(rule, files))
	}
	return table.String()
}

func ratePer1000(rule styleRule, files []*goFile) float64 {
	var found, lines int
	for _, f := range files {
		found += len(rule.find(f))
		lines += len(f.lines)
	}
	return 1000 * float64(found) / float64(max(lines, 1))
}

// isChosen reports whether the flag -dirs covers a file.
func isChosen(file string) bool {
	for pattern := range strings.SplitSeq(*styleDirs, ",") {
		pattern = path.Clean(pattern)
		prefix, isTree := strings.CutSuffix(pattern, "...")
		if pattern == path.Dir(file) || (isTree && strings.HasPrefix(file, prefix)) {
			return true
		}
	}
	return false
}

func (f *goFile) lineOf(pos token.Pos) int { return f.positions.Position(pos).Line }

// functionWith returns a tree of one file, which holds one function with the given body.
func functionWith(t *testing.T, body string) []*goFile {
	code := "package a\nfunc _() {\n" + body + "\n}\n"
	return readGoFiles(t, fstest.MapFS{"a.go": {Data: []byte(code)}})
}

// readGoFiles parses every Go file in a tree, whatever its module or build tags.
func readGoFiles(t *testing.T, tree fs.FS) (files []*goFile) {
	t.Helper()
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && (entry.Name() == "testdata" || entry.Name() == ".git") {
			return fs.SkipDir
		}
		if !strings.HasSuffix(name, ".go") {
			return nil
		}
		code, err := fs.ReadFile(tree, name)
		if err != nil {
			return err
		}
		f := &goFile{
			name:      name,
			lines:     strings.Split(strings.TrimSuffix(string(code), "\n"), "\n"),
			positions: token.NewFileSet(),
		}
		f.syntax, err = parser.ParseFile(f.positions, name, code, parser.ParseComments)
		files = append(files, f)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}
