// Package audittest lets a test read, or break, the log of its own process.
package audittest

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerline/meridian/internal/logqueue"
)

// Log is a file that takes the log. Once it is closed, every write to the log fails.
type Log struct{ *os.File }

// Capture redirects the log until the test ends. The test must not be parallel.
func Capture(t *testing.T) Log {
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	use := func(queue *logqueue.Queue) {
		logqueue.Stderr = queue
		slog.SetDefault(slog.New(slog.NewTextHandler(queue, nil)))
	}
	before := logqueue.Stderr
	t.Cleanup(func() {
		use(before)
		file.Close()
	})
	use(logqueue.New(file))
	return Log{file}
}

// String returns what has been written so far.
func (l Log) String() string {
	content, _ := os.ReadFile(l.Name())
	return string(content)
}
