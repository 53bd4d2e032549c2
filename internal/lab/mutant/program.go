package mutant

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// wholeProgram stands for the package in a declared mutant of meridian-lab.
const wholeProgram = "meridian-lab"

// Binary returns meridian-lab with the edits, for use in a cluster's Config. Call it before the
// test starts anything: to find the mutants that can share a build, the test is also run up to this
// call.
func Binary(t testing.TB, edits ...Edit) string {
	t.Helper()
	if os.Getenv(listVariable) != "" {
		declared{Pkg: wholeProgram, Edits: edits}.print()
		t.SkipNow()
	}
	overlay := Overlay(t, edits)
	binary := filepath.Join(t.TempDir(), "meridian")
	shared, err := sharedProgram(edits)
	labtest.Must(t, err)
	if shared == "" {
		labtest.Must(t, labtest.Build(binary, overlay, "-ldflags=-w"))
		return binary
	}
	script := fmt.Sprintf("#!/bin/sh\n%s=%s exec '%s' \"$@\"\n",
		switchVariable, nameOf(edits), shared)
	labtest.Must(t, writeScript(binary, script))
	return binary
}

// sharedProgram returns the meridian-lab that has the mutants of this test's peers, or "" if this
// mutant is not among them.
func sharedProgram(edits []Edit) (string, error) {
	peers := os.Getenv(PeersVariable)
	if variants, _ := variantsOf(edits); peers == "" || len(variants) == 0 {
		return "", nil
	}
	const namesFile = "mutants.txt"
	dir, err := builtWithPeers(wholeProgram, func(dir string) error {
		all, err := list(peers)
		if err != nil {
			return err
		}
		variants := variantsFor(wholeProgram, all)
		edited, err := switched(variants)
		if err != nil {
			return err
		}
		overlay, err := edited.write(dir)
		if err != nil {
			return err
		}
		var names []byte
		for _, v := range variants {
			names = fmt.Appendln(names, v.mutant)
		}
		if err := os.WriteFile(filepath.Join(dir, namesFile), names, 0o600); err != nil {
			return err
		}
		return labtest.Build(filepath.Join(dir, "meridian"), "-overlay="+overlay, "-ldflags=-w")
	})
	if err != nil {
		return "", err
	}
	names, err := os.ReadFile(filepath.Join(dir, namesFile))
	if !bytes.Contains(names, []byte(nameOf(edits))) {
		return "", err
	}
	return filepath.Join(dir, "meridian"), nil
}

// writeScript keeps other goroutines from forking meanwhile. A child would inherit the open file,
// and the kernel runs no file that is open for writing.
func writeScript(path, text string) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	return os.WriteFile(path, []byte(text), 0o700)
}
