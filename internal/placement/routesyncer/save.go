package routesyncer

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routesync"
)

const (
	// syncBytes bounds what one fsync flushes, because the consensus log's fsync may be queued
	// behind it on the same disk.
	syncBytes = 1 << 20
	// The file is rewritten after twice as many changes as there are ranges, plus rewriteSlack.
	// Once the map is calm, one change for each rangesPerChange is enough, so that a preview has
	// few to load. Calm is fewer than calmChanges in pullTimeout.
	rewriteSlack    = 1 << 16
	rangesPerChange = 64
	calmChanges     = 2000
	// saveAgainAfter is how long a disk that failed is left alone.
	saveAgainAfter = 10 * time.Second
)

// saver keeps a member's file current.
type saver struct {
	*Syncer
	at routeFile
	// current is nil while there is no file that may be appended to, as after an error.
	// draft is the file that will replace it, or nil.
	current, draft *fileWriter
	failedAt       time.Time
	// The map has had fewer than calmChanges since it was at calmFrom, at calmSince.
	calmFrom  rangemap.Stamp
	calmSince time.Time
}

// run saves the map's changes until ctx ends. While there is no file to append to, it tells peers
// that the changes are saved all the same, so that the leader is not held up. That is safe, because
// after a restart the file claims only what it really holds.
func (s *saver) run(ctx context.Context) {
	defer s.giveUp()
	var acknowledged routesync.Head
	for ctx.Err() == nil {
		if s.draft == nil {
			s.awaitFor(ctx, pullTimeout, func() bool { return s.copy.End() != acknowledged.Next })
		}
		if ctx.Err() != nil {
			return
		}
		s.mu.Lock()
		acknowledged = routesync.Head{Next: s.copy.End(), Last: true, Coverage: s.copy.Coverage()}
		ranges := s.copy.Map.Len()
		s.mu.Unlock()
		if err := s.step(acknowledged.Next, ranges); err != nil {
			slog.Warn("cannot save routes; carrying on without", "file", s.at.path(), "error", err)
			s.giveUp()
			s.failedAt = time.Now()
		}
		if s.current != nil {
			acknowledged = s.current.saved
		}
		if acknowledged.Last {
			s.update(func() {
				s.saved = acknowledged.Coverage
				s.warming = s.warming && s.draft != nil
			})
		}
	}
}

// step writes about syncBytes to each of the two files. The map has so many ranges, and is at end.
func (s *saver) step(end routesync.Cursor, ranges int) (err error) {
	if s.draft == nil && s.isRewriteDue(end, ranges) {
		s.draft, err = s.beginFile()
	}
	if s.current != nil && s.current.saved.Next != end && err == nil {
		err = s.current.writeSome()
	}
	if s.draft != nil && err == nil {
		err = s.draft.writeSome()
	}
	switch {
	case errors.Is(err, errPurged):
		s.giveUp()
		s.draft, err = s.beginFile()
	case err == nil && s.draft != nil && s.draft.saved.Last:
		s.current.close()
		s.current = s.draft
		s.draft = nil
		err = s.putDraftInPlace(s.at)
	}
	return err
}

func (s *Syncer) putDraftInPlace(f routeFile) error {
	if err := f.fs.Rename(f.draftPath(), f.path()); err != nil {
		return err
	}
	return s.dialer.Machine.SyncDir(f.dir)
}

func (s *saver) isRewriteDue(end routesync.Cursor, ranges int) bool {
	if s.current == nil {
		return time.Since(s.failedAt) >= saveAgainAfter
	}
	if end.Stamp-s.calmFrom >= calmChanges {
		s.calmFrom = end.Stamp
		s.calmSince = time.Now()
	}
	allowed := 2 * ranges
	if time.Since(s.calmSince) >= pullTimeout {
		allowed = ranges / rangesPerChange
	}
	return int(end.Stamp-s.current.begunAt) > allowed+rewriteSlack
}

// giveUp leaves the last file as it is.
func (s *saver) giveUp() {
	s.current.close()
	s.draft.close()
	s.current = nil
	s.draft = nil
	_ = s.at.fs.Remove(s.at.draftPath()) // The consensus log may need the space.
}
