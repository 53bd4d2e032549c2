package reread

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAStampMatchesOnlyFilesThatCannotHaveChanged(t *testing.T) {
	dir := t.TempDir()
	long := time.Now().Add(-time.Hour)
	write := func(name, content string, at time.Time) {
		path := filepath.Join(dir, name)
		err := errors.Join(os.WriteFile(path, []byte(content), 0o600), os.Chtimes(path, at, at))
		if err != nil {
			t.Fatal(err)
		}
	}
	for change, do := range map[string]func(){
		"nothing":      func() {},
		"another time": func() { write("a", "two", long.Add(time.Minute)) },
		"another size": func() { write("a", "three", long) },
		"a removal":    func() { os.Remove(filepath.Join(dir, "a")) },
		"another file": func() {
			write("b", "two", long)
			os.Rename(filepath.Join(dir, "b"), filepath.Join(dir, "a"))
		},
	} {
		write("a", "one", long)
		before := StampOf(dir, "a")
		do()
		if before.Matches(StampOf(dir, "a")) != (change == "nothing") {
			t.Errorf("%s is misjudged", change)
		}
	}
	write("a", "one", time.Now().Add(time.Minute))
	if StampOf(dir, "a").Matches(StampOf(dir, "a")) {
		t.Error("a file that is still being written passes for unchanged")
	}
}
