package mutant

import (
	"crypto/sha256"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"slices"
	"strings"
)

// This file puts many mutants into one build, a technique known as mutant schemata. Each function
// that a mutant changes is added to its file a second time, as changed and under another name. The
// original then begins with a statement that calls the copy if the environment names that mutant.

// switchVariable names the environment variable that holds the name of the active mutant.
const switchVariable = "MERIDIAN_MUTANT"

// nameOf is an identifier that is the same for the same edits.
func nameOf(edits []Edit) string {
	return fmt.Sprintf("mutant%.8x", sha256.Sum256(fmt.Appendf(nil, "%q", edits)))
}

// variant is one function as one mutant has it.
type variant struct {
	// file and offset say where the original's body begins.
	file   string
	offset int
	mutant string
	// call hands a call of the original to the copy, which declaration defines.
	call, declaration string
}

// variantsOf returns the functions that the edits change. It returns none if the edits change
// anything else, such as a constant, a type or a signature. Such a mutant needs its own build.
func variantsOf(edits []Edit) ([]variant, error) {
	edited, err := apply(edits)
	if err != nil {
		return nil, err
	}
	var variants []variant
	for _, path := range slices.Sorted(maps.Keys(edited)) {
		original, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		before, err := outline(path, string(original))
		if err != nil {
			return nil, err
		}
		after, err := outline(path, edited[path])
		if err != nil {
			return nil, fmt.Errorf("the mutant does not parse: %w", err)
		}
		if before.outsideBodies != after.outsideBodies {
			return nil, nil
		}
		for i, function := range before.functions {
			body := after.text(after.functions[i].Body)
			if body == before.text(function.Body) {
				continue
			}
			v, ok := before.variant(function, nameOf(edits), body)
			if !ok {
				return nil, nil
			}
			v.file = path
			variants = append(variants, v)
		}
	}
	return variants, nil
}

// file is a parsed source file.
type file struct {
	source string
	syntax *ast.File
	// functions are those with a body, and outsideBodies is the source without those bodies.
	functions     []*ast.FuncDecl
	outsideBodies string
}

func outline(path, source string) (*file, error) {
	syntax, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	f := &file{source: source, syntax: syntax}
	from := 0
	for _, declaration := range syntax.Decls {
		if function, ok := declaration.(*ast.FuncDecl); ok && function.Body != nil {
			f.functions = append(f.functions, function)
			f.outsideBodies += source[from:f.offset(function.Body.Pos())]
			from = f.offset(function.Body.End())
		}
	}
	f.outsideBodies += source[from:]
	return f, nil
}

func (f *file) offset(at token.Pos) int { return int(at - f.syntax.FileStart) }

func (f *file) between(from, to token.Pos) string { return f.source[f.offset(from):f.offset(to)] }

func (f *file) text(node ast.Node) string { return f.between(node.Pos(), node.End()) }

// variant gives the function another body. It fails if a call cannot be handed on unchanged.
func (f *file) variant(function *ast.FuncDecl, mutant, body string) (v variant, ok bool) {
	name := mutant + function.Name.Name
	receiver, hasReceiver := namesIn(function.Recv)
	types, hasTypes := namesIn(function.Type.TypeParams)
	arguments, hasArguments := namesIn(function.Type.Params)
	// recover works only when it is called by the deferred function itself.
	if !hasReceiver || !hasTypes || !hasArguments || strings.Contains(body, "recover()") {
		return variant{}, false
	}
	call := name
	if receiver != "" {
		call = receiver + "." + call
	}
	if types != "" {
		call += "[" + types + "]"
	}
	call += "(" + arguments + ")"
	if function.Type.Results == nil {
		call += "; return"
	} else {
		call = "return " + call
	}
	return variant{
		offset: f.offset(function.Body.Lbrace) + 1,
		mutant: mutant,
		call:   call,
		declaration: f.between(function.Pos(), function.Name.Pos()) + name +
			f.between(function.Name.End(), function.Body.Pos()) + body,
	}, true
}

// namesIn lists parameters as a call passes them. It fails if one of them has no name.
func namesIn(parameters *ast.FieldList) (list string, ok bool) {
	if parameters == nil {
		return "", true
	}
	var names []string
	for _, field := range parameters.List {
		if len(field.Names) == 0 {
			return "", false
		}
		for _, name := range field.Names {
			names = append(names, name.Name)
		}
		if _, isVariadic := field.Type.(*ast.Ellipsis); isVariadic {
			names[len(names)-1] += "..."
		}
	}
	return strings.Join(names, ", "), !slices.Contains(names, "_")
}

// switched returns the files that hold the variants. Their original lines keep their numbers.
func switched(variants []variant) (sources, error) {
	byFile := map[string][]variant{}
	for _, v := range variants {
		byFile[v.file] = append(byFile[v.file], v)
	}
	result := sources{}
	for path, variants := range byFile {
		original, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		f, err := outline(path, string(original))
		if err != nil {
			return nil, err
		}
		active := fmt.Sprintf("activeMutant%.4x", sha256.Sum256([]byte(path)))
		text := f.source + fmt.Sprintf("\nvar %s = mutantos.Getenv(%q)\n", active, switchVariable)
		// An insertion moves all that follows it, so the last is made first.
		slices.SortStableFunc(variants, func(a, b variant) int { return b.offset - a.offset })
		for _, v := range variants {
			check := fmt.Sprintf(" if %s == %q { %s };", active, v.mutant, v.call)
			text = text[:v.offset] + check + text[v.offset:] + "\n" + v.declaration + "\n"
		}
		afterPackage := f.offset(f.syntax.Name.End())
		result[path] = text[:afterPackage] + `; import mutantos "os"` + text[afterPackage:]
	}
	return result, nil
}
