package mutant

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// overlayVariable names an environment variable. In a mutant's process, it holds the overlay with
// which the mutant was built, so that a test which builds itself again gets the same mutant.
const overlayVariable = "MERIDIAN_MUTANT_OVERLAY"

const overlayName = "overlay.json"

// overlayIndex is the file that the go command's flag -overlay names.
type overlayIndex struct{ Replace map[string]string }

// sources holds the text of files, by their absolute paths.
type sources map[string]string

// apply returns the files that the edits change.
func apply(edits []Edit) (sources, error) {
	edited := sources{}
	var stale []error
	for _, edit := range edits {
		path, err := inCheckout(edit.File)
		if err != nil {
			return nil, err
		}
		if _, isRead := edited[path]; !isRead {
			original, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			edited[path] = string(original)
		}
		if n := strings.Count(edited[path], edit.Old); n != 1 {
			stale = append(stale, fmt.Errorf(
				"%s has %d places that read %q: make the mutant name exactly one",
				edit.File, n, edit.Old))
		}
		edited[path] = strings.Replace(edited[path], edit.Old, edit.New, 1)
	}
	return edited, errors.Join(stale...)
}

// WriteOverlay writes the edited files to dir, and returns the flag that makes the go command read
// them.
func WriteOverlay(dir string, edits []Edit) (string, error) {
	edited, err := apply(edits)
	if err != nil {
		return "", err
	}
	index, err := edited.write(dir)
	return "-overlay=" + index, err
}

// write returns the path of the overlay's index.
func (s sources) write(dir string) (string, error) {
	index := overlayIndex{Replace: map[string]string{}}
	if inherited := os.Getenv(overlayVariable); inherited != "" {
		text, err := os.ReadFile(inherited)
		if err != nil {
			return "", err
		}
		if err := json.Unmarshal(text, &index); err != nil {
			return "", err
		}
	}
	for original, text := range s {
		name := strings.ReplaceAll(original, string(filepath.Separator), "-")
		index.Replace[original] = filepath.Join(dir, name)
		if err := os.WriteFile(index.Replace[original], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	text, err := json.Marshal(index)
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, overlayName)
	return path, os.WriteFile(path, text, 0o600)
}
