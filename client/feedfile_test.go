package client

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client/routefeed"
)

func TestTheFeedWaitsOnlyOnceForAFileOnADiskThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &feed{saved: make(chan *routefeed.Saved)}
		follower := new(routefeed.Follower)
		began := time.Now()
		f.takeSaved(follower)
		f.takeSaved(follower)
		if waited := time.Since(began); waited != routefeed.CallTimeout {
			t.Errorf("it has waited for %v", waited)
		}
	})
}

func TestClientsThatSaveRoutesTogetherLeaveOneWholeFileAndNoError(t *testing.T) {
	dir := t.TempDir()
	f := &feedFile{path: filepath.Join(dir, feedFileName)}
	if err := os.WriteFile(f.path+".new1", []byte("of a killed process"), 0o600); err != nil {
		t.Fatal(err)
	}
	err := f.save(func(first io.Writer) error {
		err := f.save(func(second io.Writer) error {
			_, err := io.WriteString(second, "the second's")
			return err
		})
		_, writeErr := io.WriteString(first, "first")
		return errors.Join(err, writeErr)
	})
	content, _ := os.ReadFile(f.path)
	files, _ := os.ReadDir(dir)
	if err != nil || string(content) != "the second's" || len(files) != 1 {
		t.Errorf("the error is %v, the file has %q, and the directory %v", err, content, files)
	}
}
