package mutant

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

const program = `package main

import "fmt"

const limit = 7

type box[T any] struct{ value T }

func (b *box[T]) set(value T) { b.value = value }

func sum[N int | int64](numbers ...N) (total N) {
	defer func() { total *= 2 }()
	for _, n := range numbers {
		total += n
	}
	return
}

func ignore(_ int) int { return 0 }

func main() {
	var b box[int]
	b.set(sum(1, 2))
	fmt.Println(b.value, limit, ignore(9))
}
`

func writeProgram(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "main.go")
	labtest.Must(t, os.WriteFile(path, []byte(program), 0o600))
	return path
}

func TestASharedBuildHasOnlyTheMutantThatIsNamed(t *testing.T) {
	path := writeProgram(t)
	editsThatPrint := map[string][]Edit{
		"6 7 0":  nil,
		"0 7 0":  {{path, "b.value = value", ""}},
		"9 7 0":  {{path, "*= 2", "*= 3"}},
		"-6 7 0": {{path, "total += n", "total -= n"}},
		"8 7 0":  {{path, "*= 2", "+= 2"}, {path, "sum(1, 2)", "sum(1, 5)"}},
	}
	var all []variant
	for _, edits := range editsThatPrint {
		variants, err := variantsOf(edits)
		labtest.Must(t, err)
		all = append(all, variants...)
	}
	edited, err := switched(all)
	labtest.Must(t, err)
	overlay, err := edited.write(t.TempDir())
	labtest.Must(t, err)
	binary := filepath.Join(t.TempDir(), "program")
	build := exec.Command("go", "build", "-overlay="+overlay, "-o", binary, path)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s\n%s", err, output, edited[path])
	}
	for want, edits := range editsThatPrint {
		run := exec.Command(binary)
		run.Env = []string{switchVariable + "=" + nameOf(edits)}
		output, err := run.CombinedOutput()
		if got := strings.TrimSpace(string(output)); err != nil || got != want {
			t.Errorf("with %q, it prints %q (%v), want %q", edits, got, err, want)
		}
	}
}

func TestAMutantThatCannotBeSwitchedSharesNoBuild(t *testing.T) {
	path := writeProgram(t)
	inABody := Edit{path, "*= 2", "*= 3"}
	for _, edit := range []Edit{
		{path, "limit = 7", "limit = 8"},
		{path, "int | int64", "int"},
		{path, "return 0", "return 1"}, // The parameter has no name to pass on.
	} {
		variants, err := variantsOf([]Edit{inABody, edit})
		if err != nil || len(variants) > 0 {
			t.Errorf("%q gives %d variants, and the error %v", edit, len(variants), err)
		}
	}
}
