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
// install Binary on every server first.
func BinaryAtFirstLevel(t testing.TB) string {
	t.Helper()
	dir, err := buildFirstLevelOnce()
	Must(t, err)
	return filepath.Join(dir, "meridian-lab")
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
