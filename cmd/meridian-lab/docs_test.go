package main

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/alecthomas/kong"

	"github.com/ledgerline/meridian/internal/program/coordinatorcmd"
	"github.com/ledgerline/meridian/internal/program/storecmd"
)

// scenarios describes a language of its own, with its own flags.
const scenarios = "docs/simulator.md"

var (
	goName      = regexp.MustCompile("`\\w+\\.([A-Z]\\w+)`")
	commandLine = regexp.MustCompile(
		"(?m)(?:^ *|`|\\./|do )(meridian(?:-lab|-store)? [a-z-][^`|&#;\n]*)")
	loneFlag = regexp.MustCompile("`--([a-z-]+)")
	testName = regexp.MustCompile(`\b(?:Test|Fuzz)[A-Z]\w+`)
	fileName = regexp.MustCompile("`([\\w/]+\\.go)`")
	link     = regexp.MustCompile(`\]\(([^):#]+)[)#]`)
)

// The journal is left out: it tells of what has been, and names things that are gone.
//
//suite:smoke
func TestTheDocumentsNameOnlyWhatExists(t *testing.T) {
	for _, missing := range missingNames(t, os.DirFS("../..")) {
		t.Error(missing)
	}
}

func TestEachKindOfNameIsChecked(t *testing.T) {
	text := "`meridian statsu`, `meridian status --peers`, `meridian node lust`, `--nonsense`, " +
		"TestNothing, `no.Such`, `no/such.go`, [a](nowhere.md)"
	missing := missingNames(t, fstest.MapFS{"README.md": {Data: []byte(text)}})
	if len(missing) != 8 {
		t.Errorf("found only %q", missing)
	}
}

func missingNames(t *testing.T, tree fs.FS) (missing []string) {
	var code strings.Builder
	documents := map[string]string{}
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || (path.Ext(name) != ".go" && path.Ext(name) != ".md") {
			return err
		}
		text, err := fs.ReadFile(tree, name)
		if path.Ext(name) == ".go" {
			code.WriteString("/" + name + "\n" + string(text))
		} else if slices.Contains([]string{".", "docs", "deploy"}, path.Dir(name)) {
			documents[name] = string(text)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	// The three programs are the children of one node, so a command line is checked from its first
	// word.
	commands := &kong.Node{Children: []*kong.Node{
		coordinatorcmd.Program().Commands(), storecmd.Program().Commands(), labProgram().Commands(),
	}}
	for document, text := range documents {
		check := func(pattern *regexp.Regexp, exists func(name string) bool) {
			for _, found := range pattern.FindAllStringSubmatch(text, -1) {
				if name := found[len(found)-1]; !exists(name) {
					missing = append(missing, document+" names "+name)
				}
			}
		}
		check(commandLine, func(line string) bool {
			return isCommand(commands, strings.Fields(line))
		})
		check(loneFlag, func(name string) bool {
			return hasFlag(commands, name) || document == scenarios
		})
		check(testName, func(name string) bool {
			return strings.Contains(code.String(), "func "+name+"(")
		})
		check(goName, func(name string) bool {
			return regexp.MustCompile(`(?:func |\) |type )` + name + `\b`).
				MatchString(code.String())
		})
		check(fileName, func(name string) bool {
			return strings.Contains(code.String(), "/"+name+"\n")
		})
		check(link, func(to string) bool {
			_, err := fs.Stat(tree, path.Join(path.Dir(document), to))
			return err == nil
		})
	}
	return missing
}

func isCommand(command *kong.Node, words []string) bool {
	if end := slices.Index(words, "--"); end >= 0 {
		words = words[:end] // The rest is another program's.
	}
	for len(words) > 0 && len(command.Children) > 0 && !strings.HasPrefix(words[0], "-") {
		i := slices.IndexFunc(command.Children, func(c *kong.Node) bool {
			return c.Name == words[0]
		})
		if i < 0 {
			return false
		}
		command = command.Children[i]
		words = words[1:]
	}
	return !slices.ContainsFunc(words, func(word string) bool {
		name, _, _ := strings.Cut(word, "=")
		return strings.HasPrefix(name, "--") && name != "--help" && name != "--version" &&
			!hasFlag(command, name[2:])
	})
}

// hasFlag looks at a command, and at all those under it.
func hasFlag(command *kong.Node, name string) bool {
	return slices.ContainsFunc(command.Flags, func(f *kong.Flag) bool { return f.Name == name }) ||
		slices.ContainsFunc(command.Children, func(c *kong.Node) bool { return hasFlag(c, name) })
}
