package routesyncer

// A member that has no file copies a peer's, and then starts as if that were its own. That is
// several times faster than pulling the routes, which are imported one by one. A file claims
// exactly what it holds, whoever has written it.

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"net/http"
	"net/url"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/internal/trust"
)

// FilePath is where a member's HTTP server must put ServeFile.
const FilePath = Path + "/file"

// ServeFile sends this member's file as it is, if that is large. A torn last page does no harm.
func (s *Syncer) ServeFile(w http.ResponseWriter, r *http.Request) {
	caller := r.FormValue("from")
	f := routeFile{fs: s.dialer.Machine.FS, dir: s.dir}
	switch {
	case !trust.CallerFrom(r.Context()).Is(trust.Member):
		http.Error(w, "only members may copy routes", http.StatusForbidden)
	case !f.isLarge():
		http.Error(w, "this member has saved few routes", http.StatusNotFound)
	case !s.dialer.Machine.Hears(caller) || s.leavesFileToFollower(caller):
		http.Error(w, "ask a follower", http.StatusServiceUnavailable)
	default:
		if file, err := f.fs.Open(f.path()); err == nil {
			defer file.Close()
			whole := io.NewSectionReader(file, 0, math.MaxInt64)
			// The caller keeps the whole pages that it has got by any error.
			_, _ = io.CopyBuffer(w, whole, make([]byte, readBytes))
		}
	}
}

// leavesFileToFollower keeps hundreds of megabytes off the leader's link, if it can.
func (s *Syncer) leavesFileToFollower(caller string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for addr, p := range s.peers {
		if s.copy.Leads() && addr != caller && p.isPulling() && !p.warming {
			return true
		}
	}
	return false
}

// copyFileIfMissing asks all peers at once, and takes the first to have a large file or to say that
// it has none. It gives up a peer that sends nothing for pullTimeout.
func (s *Syncer) copyFileIfMissing(ctx context.Context, f routeFile, group Group) {
	if _, err := f.fs.Stat(f.path()); !errors.Is(err, fs.ErrNotExist) {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(maxPollWait, cancel)
	defer silence.Stop()
	answers := make(chan *http.Response, len(group.Votes))
	for addr := range group.Votes {
		go func() { answers <- s.askForFile(ctx, group.Self, addr) }()
	}
	for range group.Votes {
		answer := <-answers
		if answer == nil {
			continue
		}
		if answer.StatusCode == http.StatusOK {
			began := time.Now()
			s.update(func() { s.warming = true })
			silence.Reset(pullTimeout)
			err := s.saveCopy(f, answer.Body, func() { silence.Reset(pullTimeout) })
			slog.Info("copied another member's routes", "from", answer.Request.URL.Host,
				"took", time.Since(began).Round(time.Millisecond), "error", err)
		}
		return
	}
}

// saveCopy keeps what has come, unless the disk fails. It calls onRead after each read.
func (s *Syncer) saveCopy(f routeFile, from io.Reader, onRead func()) error {
	file, err := f.fs.Create(f.draftPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	w := &fileWriter{file: file, out: file}
	buffer := make([]byte, syncBytes)
	var readErr error
	for readErr == nil && err == nil {
		filled := 0
		for readErr == nil && filled < len(buffer) {
			var n int
			n, readErr = from.Read(buffer[filled:])
			filled += n
			onRead()
		}
		err = w.write(buffer[:filled])
	}
	if err != nil {
		_ = f.fs.Remove(f.draftPath()) // The consensus log may need the space.
		return err
	}
	if readErr == io.EOF {
		readErr = nil
	}
	return errors.Join(readErr, s.putDraftInPlace(f))
}

// askForFile returns nil unless a peer has a large file, or says that it has none. The answer is
// closed when ctx ends.
func (s *Syncer) askForFile(ctx context.Context, self, addr string) *http.Response {
	target := "http://" + addr + FilePath + "?from=" + url.QueryEscape(self)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil || addr == self {
		return nil
	}
	answer, err := s.client.Do(request)
	if err != nil {
		return nil
	}
	context.AfterFunc(ctx, func() { answer.Body.Close() })
	isClear := answer.StatusCode == http.StatusOK || answer.StatusCode == http.StatusNotFound
	if !isClear || !s.dialer.Machine.Hears(addr) {
		return nil
	}
	return answer
}
