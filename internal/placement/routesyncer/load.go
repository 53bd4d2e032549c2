package routesyncer

// This file fills a member's map when it starts: from its own file, and from a peer's if it has no
// large one itself. A file claims exactly what it holds, whoever has written it.

import (
	"bufio"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/url"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routesync"
	"github.com/ledgerline/meridian/internal/trust"
)

// FilePath is where a member's HTTP server must put ServeFile.
const FilePath = Path + "/file"

// readBytes is the size of each read of a file, from the disk or from a peer.
const readBytes = 256 << 10

// load returns when the map has all that the files can give it.
func (s *Syncer) load(ctx context.Context, f routeFile, group Group) {
	began := time.Now()
	isLarge := f.isLarge()
	s.update(func() { s.warming = isLarge })
	if !isLarge {
		s.loadFromPeer(ctx, f, group)
	}
	file, err := f.fs.Open(f.path())
	if err == nil {
		defer file.Close()
		var previewed, loaded int
		if isLarge {
			previewed = s.beginPreview(f, file)
		}
		loaded, err = s.loadPages(io.NewSectionReader(file, 0, 1<<62), f, func() {})
		if table := s.table.Swap(nil); table != nil {
			table.end()
		}
		s.withMap(func(*rangemap.Map) { s.copy.EndPreview(loaded >= previewed) })
		s.update(func() {}) // The leader may be up to date now.
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("some saved routes are unreadable; "+
			"the other members and the storage nodes will supply them", "file", f.path(),
			"error", err)
	}
	if isLarge {
		slog.Info("loaded the saved routes", "took", time.Since(began).Round(time.Millisecond))
	}
}

// beginPreview returns how many of the file's pages the preview stands for.
func (s *Syncer) beginPreview(f routeFile, file vfs.File) (pages int) {
	table, changes, err := f.openTable(file)
	if err != nil {
		return 0
	}
	s.table.Store(table)
	s.update(func() { s.copy.BeginPreview(changes) })
	return table.pages
}

// loadPages learns a file's pages up to the first that is damaged, and returns their number. It
// calls onPage for each.
func (s *Syncer) loadPages(file io.Reader, f routeFile, onPage func()) (loaded int, _ error) {
	var refusal error
	load := func(head routesync.Head, routes []byte) error {
		s.withMap(func(m *rangemap.Map) {
			refusal = s.copy.LoadRoutes(head, routes)
			s.warming = s.warming || m.Len() >= manyRanges
		})
		return refusal
	}
	adopt := func(head routesync.Head, built *rangemap.Map) (ok bool) {
		s.withMap(func(*rangemap.Map) { ok = s.copy.LoadBuilt(head, built) })
		return ok
	}
	loader := newBulkLoader(load, adopt)
	err := readPages(bufio.NewReaderSize(file, readBytes), f.header(), func(page []byte) error {
		onPage()
		err := loader.add(page)
		if err == nil {
			loaded++
		}
		return err
	})
	if flushErr := loader.flush(); flushErr != nil || refusal != nil {
		return 0, errors.Join(err, flushErr)
	}
	return loaded, err
}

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
			// The caller keeps the whole pages that it has got by any error.
			_, _ = io.CopyBuffer(w, io.NewSectionReader(file, 0, 1<<62), make([]byte, readBytes))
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

// loadFromPeer takes a tenth of the time that pulling the routes one by one would. It asks all
// peers at once, and takes the first to have a file or to say that it has none. It gives up a peer
// that sends no page for pullTimeout.
func (s *Syncer) loadFromPeer(ctx context.Context, f routeFile, group Group) {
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
			_, err := s.loadPages(answer.Body, f, func() { silence.Reset(pullTimeout) })
			slog.Info("loaded another member's routes", "from", answer.Request.URL.Host,
				"took", time.Since(began).Round(time.Millisecond), "error", err)
		}
		return
	}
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
