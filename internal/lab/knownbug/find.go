package knownbug

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path"
	"strconv"
	"strings"
)

// Test is a test that calls Expect.
type Test struct {
	// Dir is its package's directory, from the top of the checkout.
	Dir  string
	Name string
	// Bug is the name that it gives to Expect.
	Bug string
}

// Find returns all such tests in a checkout.
func Find(tree fs.FS) (tests []Test, err error) {
	err = fs.WalkDir(tree, "internal", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		code, err := fs.ReadFile(tree, name)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, code, 0)
		if err != nil {
			return err
		}
		for _, declaration := range file.Decls {
			function, ok := declaration.(*ast.FuncDecl)
			if !ok {
				continue
			}
			if bug, found := markOf(function); found {
				tests = append(tests, Test{Dir: path.Dir(name), Name: function.Name.Name, Bug: bug})
			}
		}
		return nil
	})
	return tests, err
}

func markOf(function *ast.FuncDecl) (bug string, found bool) {
	for node := range ast.Preorder(function) {
		call, ok := node.(*ast.CallExpr)
		if !ok {
			continue
		}
		if types.ExprString(call.Fun) == "knownbug.Expect" {
			bug, _ = strconv.Unquote(types.ExprString(call.Args[1]))
			return bug, true
		}
	}
	return "", false
}
