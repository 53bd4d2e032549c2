package seeded

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// BuildScenes compiles the tests of some packages so that the processes which they start are
// simulated, by package simos. It puts them in dir, each as NAME.test, with Go's edited files.
func BuildScenes(dir string, pkgs ...string) error {
	edits, err := editsOfRuntime()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	overlay, err := mutant.WriteOverlay(dir, edits)
	if err != nil {
		return fmt.Errorf("editing Go's runtime: %w", err)
	}
	return compile(dir+"/", pkgs, overlay, "-tags=simos", "-ldflags=-w -checklinkname=0")
}

// PausesMembers says whether the members of a scene pause at random on this seed.
func PausesMembers(seed uint64) bool { return seed%3 == 0 }

// SceneEnv is the environment in which such a binary runs one seed. tempDir must be empty.
func SceneEnv(seed uint64, tempDir string) []string {
	return append(envOf(seed, tempDir),
		scriptVariable+"=1",
		kernelVariable+"=1",
		fmt.Sprint("MERIDIAN_PAUSES=", PausesMembers(seed)),
		"PATH="+os.Getenv("PATH"),
		// Runs of one seed draw the same cluster ID, so they must not share rollback markers.
		"MERIDIAN_BOOT_DIR="+filepath.Join(tempDir, "boot"),
		"MERIDIAN_TRUST_BOOT_DIR=1",
	)
}
