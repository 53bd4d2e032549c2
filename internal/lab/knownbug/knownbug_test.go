package knownbug

import (
	"io/fs"
	"os"
	"os/exec"
	"path"
	"strings"
	"testing"
)

const sceneVariable = "KNOWNBUG_SCENE"

// This is the marked test that TestAMarkPassesOnlyTheFailureThatItNames runs.
func TestScene(t *testing.T) {
	scene := os.Getenv(sceneVariable)
	if scene == "" {
		t.Skip("another test runs this one")
	}
	Expect(t, "example", "the money is gone")
	switch scene {
	case "fails":
		t.Error("the money is gone")
	case "panics":
		panic("the money is gone")
	case "fails otherwise":
		t.Fatal("the port is taken")
	case "passes":
		t.Log("the money is gone")
	case "skips":
		t.Skip("this machine has no namespaces")
	}
}

func TestAMarkPassesOnlyTheFailureThatItNames(t *testing.T) {
	for scene, want := range map[string]struct {
		passes bool
		says   string
	}{
		"fails":           {true, AsExpected},
		"panics":          {true, AsExpected},
		"skips":           {true, "no namespaces"},
		"fails otherwise": {false, "failed, but without saying"},
		"passes":          {false, "has begun to pass"},
	} {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^TestScene$")
		cmd.Env = append(os.Environ(), sceneVariable+"="+scene, showVariable+"=")
		output, err := cmd.CombinedOutput()
		if (err == nil) != want.passes || !strings.Contains(string(output), want.says) {
			t.Errorf("a marked test that %s ended with %v:\n%s", scene, err, output)
		}
	}
}

// A bug is open if its entry in the journal does not say "fixed." and nothing else.
func TestOpenBugsAndOnlyThoseAreMarkedAndListed(t *testing.T) {
	tree := os.DirFS("../../..")
	read := func(name string) string {
		text, err := fs.ReadFile(tree, name)
		if err != nil {
			t.Error(err)
		}
		return string(text)
	}
	tests, err := Find(tree)
	if err != nil {
		t.Fatal(err)
	}
	marked := map[string]bool{}
	for _, test := range tests {
		marked[test.Bug] = true
		read("journal/bugs/" + test.Bug + ".md")
	}
	pages := map[string]string{}
	for _, page := range []string{"README.md", "docs/known-issues.md"} {
		pages[page] = read(page)
	}
	entries, _ := fs.Glob(tree, "journal/bugs/[a-z]*.md")
	if len(entries) == 0 {
		t.Fatal("found no entry in journal/bugs")
	}
	for _, entry := range entries {
		name := strings.TrimSuffix(path.Base(entry), ".md")
		open := !strings.Contains(read(entry), "**Status:** fixed.")
		for page, text := range pages {
			if listed := strings.Contains(text, entry); open != marked[name] || open != listed {
				t.Errorf("%s: open in the journal: %t; marked: %t; in %s: %t",
					name, open, marked[name], page, listed)
			}
		}
	}
}
