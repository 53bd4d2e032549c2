package cli

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// divert sends a standard stream to a file until the test ends. The test must not be parallel.
func divert(t *testing.T, stream **os.File) (written func() string) {
	file, err := os.Create(filepath.Join(t.TempDir(), "stream"))
	labtest.Must(t, err)
	original := *stream
	*stream = file
	t.Cleanup(func() {
		*stream = original
		file.Close()
	})
	return func() string {
		content, err := os.ReadFile(file.Name())
		labtest.Must(t, err)
		return string(content)
	}
}

// The leader rebuilds the planned span and another, and then refuses to go on.
func TestAnUnfinishedRebuildListsItsKeys(t *testing.T) {
	for name, asJSON := range map[string]bool{"text": false, "JSON": true} {
		t.Run(name, func(t *testing.T) {
			spans := []admin.DeadSpan{{Start: []byte("foreseen")}, {Start: []byte("surprise")}}
			answers := []admin.RangeRecovery{{Spans: spans[:1]}, {Spans: spans, Rebuilt: true}}
			var calls atomic.Int32
			answer := func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != rangeRecoverPath {
					json.NewEncoder(w).Encode(struct{}{})
					return
				}
				call := int(calls.Add(1))
				if call > len(answers) {
					http.Error(w, `{"error":"another generation leads"}`, http.StatusBadRequest)
					return
				}
				json.NewEncoder(w).Encode(answers[call-1])
			}
			flags := fakeLeader(t, answer)
			var command rangeRecoverCmd
			command.Yes = true
			command.JSON = asJSON
			command.api = flags.api

			stdout := divert(t, &os.Stdout)
			stderr := divert(t, &os.Stderr)
			if command.Run(t.Context()) == nil {
				t.Error("the command has succeeded")
			}
			if !strings.Contains(stdout(), "foreseen") || !strings.Contains(stdout(), "surprise") {
				t.Errorf("the output lacks a span:\n%s", stdout())
			}
			if asJSON && !strings.Contains(stdout(), `"gave_up": true`) {
				t.Errorf("the nodes are not said to be given up:\n%s", stdout())
			}
			if asJSON && !strings.Contains(stderr(), "foreseen") {
				t.Errorf("the plan was not shown:\n%s", stderr())
			}
			if asJSON && !strings.Contains(stdout(), `"done": false`) {
				t.Errorf("the result does not say that it is unfinished:\n%s", stdout())
			}
		})
	}
}
