package lint

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// The storage node's state is split by goroutine: the loop has a *node, and all others have a
// *process. The compiler keeps a method of process from the node's fields. These rules close the
// two ways round that: a field that leads back, and a closure that takes the node along.

var (
	loopTypes   = []string{"node", "replica", "group", "follower"}
	sharedTypes = []string{"process", "server", "ranges", "session"}
	// spawners are the functions that call their argument on another goroutine.
	spawners = []string{"Go", "inBackground", "AfterFunc", "Compact"}
)

// loopOwner makes the node, starts its loop, and has it again once that has ended.
const loopOwner = "runNode"

func TestOnlyTheLoopReachesItsState(t *testing.T) {
	files := token.NewFileSet()
	names, _ := filepath.Glob("../store/*.go")
	var syntax []*ast.File
	for _, name := range names {
		if !strings.HasSuffix(name, "_test.go") {
			syntax = append(syntax, mustParse(t, files, name, nil))
		}
	}
	for _, breach := range reachesIntoLoop(files, syntax) {
		t.Error(breach)
	}
}

func TestEachWayIntoTheLoopIsNoticed(t *testing.T) {
	const declarations = `package store
		type (node struct{ *process; now int }; replica struct{ id int }; group int; follower int)
		type (server int; ranges int; session int; collector int)
	`
	const plain = "type process struct{}; "
	for code, isBreach := range map[string]bool{
		"type process struct{ inbox chan func(*node) }":                                  false,
		"type process struct{ due map[int][]*replica }":                                  true,
		"type process struct{ l lane }; type lane struct{ n *node }":                     true,
		"type process struct{ disk *engine.Disk }":                                       true,
		plain + "func (n *node) f() { go func() { n.now++ }() }":                         true,
		plain + "func (n *node) f() { time.AfterFunc(1, n.f) }":                          true,
		plain + "func f(r *replica) { tasks.Go(func() { r.id++ }) }":                     true,
		plain + "func (p *process) f(r *replica) { r.id++ }":                             true,
		plain + "func (p *process) f(r *replica) { _ = func(n *node) { r.id = n.now } }": false,
	} {
		files := token.NewFileSet()
		found := reachesIntoLoop(files, []*ast.File{mustParse(t, files, "a.go", declarations+code)})
		if (len(found) > 0) != isBreach {
			t.Errorf("%s: found %q", code, found)
		}
	}
}

func mustParse(t *testing.T, files *token.FileSet, name string, code any) *ast.File {
	syntax, err := parser.ParseFile(files, name, code, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	return syntax
}

type loopCheck struct {
	files    *token.FileSet
	info     types.Info
	declared map[string]ast.Expr
	breaches []string
}

func reachesIntoLoop(files *token.FileSet, syntax []*ast.File) []string {
	c := &loopCheck{files: files, declared: map[string]ast.Expr{}}
	c.info.Uses = map[*ast.Ident]types.Object{}
	// Imports are left unresolved, since only the package's own types matter.
	lenient := types.Config{Error: func(error) {}}
	_, _ = lenient.Check("store", files, syntax, &c.info)
	for _, file := range syntax {
		for part := range ast.Preorder(file) {
			switch d := part.(type) {
			case *ast.TypeSpec:
				c.declared[d.Name.Name] = d.Type
			case *ast.FuncDecl:
				if d.Name.Name != loopOwner {
					c.checkCode(d.Body, !takes(d.Type.Params, "node") &&
						(takes(d.Recv, sharedTypes...) || takes(d.Type.Params, "process")))
				}
			}
		}
	}
	for _, name := range slices.Concat(loopTypes, sharedTypes) {
		if c.declared[name] == nil {
			return []string{"package store has no type " + name + ": correct this rule's lists"}
		}
	}
	for _, name := range sharedTypes {
		c.checkFields(name, map[string]bool{})
	}
	return c.breaches
}

func (c *loopCheck) report(at ast.Expr, why string) {
	c.breaches = append(c.breaches,
		fmt.Sprintf("%s: %s %s", c.files.Position(at.Pos()), types.ExprString(at), why))
}

// takes says whether a list of parameters has a pointer to one of the named types.
func takes(parameters *ast.FieldList, names ...string) bool {
	return parameters != nil && slices.ContainsFunc(parameters.List, func(f *ast.Field) bool {
		return slices.Contains(names, strings.TrimPrefix(types.ExprString(f.Type), "*"))
	})
}

// checkFields follows all that a value of a type holds.
func (c *loopCheck) checkFields(name string, seen map[string]bool) {
	if seen[name] || c.declared[name] == nil {
		return
	}
	seen[name] = true
	const why = "belongs to the loop, and is held by a type that other goroutines use"
	ast.Inspect(c.declared[name], func(part ast.Node) bool {
		switch e := part.(type) {
		case *ast.FuncType:
			return false // An event is given the node only when the loop runs it.
		case *ast.IndexExpr:
			return !strings.HasPrefix(types.ExprString(e.X), "lanes.") // Those hold only events.
		case *ast.SelectorExpr:
			if types.ExprString(e) == "engine.Disk" {
				c.report(e, why)
			}
		case *ast.Ident:
			if _, isType := c.info.Uses[e].(*types.TypeName); !isType {
				break
			}
			if slices.Contains(loopTypes, e.Name) {
				c.report(e, why)
			} else {
				c.checkFields(e.Name, seen)
			}
		}
		return true
	})
}

// checkCode lets code outside the loop carry a replica to an event, but not look into it.
func (c *loopCheck) checkCode(code ast.Node, isOutside bool) {
	const why = "is used outside the loop: post an event"
	ast.Inspect(code, func(part ast.Node) bool {
		switch e := part.(type) {
		case *ast.FuncLit:
			if takes(e.Type.Params, "node") {
				c.checkCode(e.Body, false)
				return false
			}
		case *ast.GoStmt:
			c.checkCode(e.Call, true)
			return false
		case *ast.CallExpr:
			called, ok := e.Fun.(*ast.SelectorExpr)
			if ok && !isOutside && slices.Contains(spawners, called.Sel.Name) {
				c.checkCode(e.Args[len(e.Args)-1], true)
			}
		case *ast.SelectorExpr:
			if isOutside && c.pointsTo(e.X, loopTypes...) {
				c.report(e, why)
				return false
			}
		case *ast.Ident:
			if isOutside && c.pointsTo(e, "node") {
				c.report(e, why)
			}
		}
		return true
	})
}

// pointsTo says whether e is a variable or a field that points to one of the named types.
func (c *loopCheck) pointsTo(e ast.Expr, names ...string) bool {
	if field, ok := e.(*ast.SelectorExpr); ok {
		e = field.Sel
	}
	name, _ := e.(*ast.Ident)
	variable, ok := c.info.Uses[name].(*types.Var)
	return ok && slices.Contains(names, strings.TrimPrefix(variable.Type().String(), "*store."))
}
