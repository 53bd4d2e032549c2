package labtest

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/ledgerline/meridian/internal/version"
)

// BinaryAtFirstLevel is Binary, built to read only format level 1. A cluster that is founded with
// it is like one that has been upgraded from release 0.1.1 and not yet finalized. To finalize it,
// first stop every server and install Binary.
func BinaryAtFirstLevel(t testing.TB) string {
	t.Helper()
	dir, err := buildFirstLevelOnce()
	Must(t, err)
	return filepath.Join(dir, "meridian-lab")
}

// firstLevelTests has the names of the tests that have called AtFirstLevel, while they run.
var firstLevelTests sync.Map

// AtFirstLevel makes BinaryAtFirstLevel the default for the clusters of a test and its subtests. It
// marks the tests of guards that run only until an upgrade is finalized.
func AtFirstLevel(t testing.TB) {
	firstLevelTests.Store(t.Name(), true)
	t.Cleanup(func() { firstLevelTests.Delete(t.Name()) })
}

func defaultBinary(t testing.TB) string {
	t.Helper()
	topLevel, _, _ := strings.Cut(t.Name(), "/")
	if _, isMarked := firstLevelTests.Load(topLevel); isMarked {
		return BinaryAtFirstLevel(t)
	}
	return Binary(t)
}

var buildFirstLevelOnce = sync.OnceValues(func() (string, error) {
	return Built("programs-at-level-1", buildFirstLevel)
})

func buildFirstLevel(dir string) error {
	root, rootErr := Root()
	original := filepath.Join(root, "internal", "version", "version.go")
	source, err := os.ReadFile(original)
	if err := errors.Join(rootErr, err); err != nil {
		return err
	}
	newest := fmt.Sprint("MaxFormatLevel = ", version.MaxFormatLevel)
	source = []byte(strings.Replace(string(source), newest, "MaxFormatLevel = 1", 1))
	edited := filepath.Join(dir, "version.go")
	overlay := filepath.Join(dir, "overlay.json")
	index, _ := json.Marshal(map[string]any{"Replace": map[string]string{original: edited}})
	err = errors.Join(os.WriteFile(edited, source, 0o600), os.WriteFile(overlay, index, 0o600))
	if err != nil {
		return err
	}
	return Build(filepath.Join(dir, "meridian-lab"), "-overlay="+overlay)
}
