package main

import (
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

var (
	code      = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	localLink = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)\s]*))?\)`)
	heading   = regexp.MustCompile(`(?m)^#+ (.*)`)
	// A heading's anchor is its text in lower case, without these, and with hyphens for spaces.
	punctuation = regexp.MustCompile(`[^\pL\pN_ -]`)
)

func TestEveryLinkWorksInTheReleasesArchive(t *testing.T) {
	if _, err := os.Stat("../../.git"); err != nil {
		t.Skip("an archive is made from a Git checkout")
	}
	dir := t.TempDir()
	copying := exec.CommandContext(t.Context(), "make", "-C", "../..", "release-source", "TO="+dir)
	if output, err := copying.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	for _, link := range deadLinks(t, os.DirFS(dir)) {
		t.Errorf("%s, which is not among the files that Git tracks, or their headings", link)
	}
}

func TestEachKindOfDeadLinkIsFound(t *testing.T) {
	dead := deadLinks(t, fstest.MapFS{
		"README.md": {Data: []byte("[1](docs/a.md#its-012) [2](docs/a.md#b) [3](b.md) [4](#b)")},
		"docs/a.md": {Data: []byte("# It's `0.1.2`\n[5](../README.md) [6](https://a.test)")},
	})
	if len(dead) != 3 {
		t.Errorf("links 2 to 4 are dead, but it found %q", dead)
	}
}

// deadLinks lets the journal name headings that are gone, since it tells of what has been.
func deadLinks(t *testing.T, tree fs.FS) (dead []string) {
	labtest.Must(t, fs.WalkDir(tree, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".md" {
			return err
		}
		text, err := fs.ReadFile(tree, name)
		prose := code.ReplaceAllString(string(text), "")
		for _, link := range localLink.FindAllStringSubmatch(prose, -1) {
			target := name
			if link[1] != "" {
				target = path.Join(path.Dir(name), link[1])
			}
			anchor := link[2]
			needsHeading := anchor != "" && !strings.HasPrefix(name, "journal/")
			_, missing := fs.Stat(tree, target)
			if missing != nil || (needsHeading && !hasHeading(tree, target, anchor)) {
				dead = append(dead, name+" links to "+strings.Trim(link[0], "]()"))
			}
		}
		return err
	}))
	return dead
}

func hasHeading(tree fs.FS, document, anchor string) bool {
	text, _ := fs.ReadFile(tree, document) // What cannot be read has no headings.
	for _, found := range heading.FindAllStringSubmatch(string(text), -1) {
		words := punctuation.ReplaceAllString(strings.ToLower(found[1]), "")
		if strings.ReplaceAll(words, " ", "-") == anchor {
			return true
		}
	}
	return false
}
