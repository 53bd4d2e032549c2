package revoked

// A process that runs may lose every honest member just before a revocation, and keep only the
// thief. So a second word lapses, WordLifetime after the poll that brought it was sent. The process
// then believes no member and no proof until it has another. Whatever renews the word also brings
// a list, so this bounds the life of a revoked member's key for proofs too.
//
// While two members answer its long polls, they renew the word at no cost. Otherwise the process
// asks for an endorsement, directly or through tunnels, when at least half of the time is left.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"
)

const (
	// WordLifetime is how long a second word lasts, by the monotonic clock.
	WordLifetime = 5 * time.Minute
	// renewPause is the least time between two requests to a member for a word that has not lapsed.
	renewPause = 10 * time.Second
)

// ErrLapsed is why a process that was running believes no member any more.
var ErrLapsed = errors.New("for 5 minutes no second member or storage node has confirmed that " +
	"the members in reach are not revoked: restore the way to one. A group that has " +
	"only one member needs --lone-member, or client.WithLoneMember in Go")

// now is the time since the Watcher began, plus 1 ns, so that zero can stand for never.
func (w *Watcher) now() time.Duration { return time.Since(w.began) + 1 }

// isOlderThan is false while there has been no second word, and in a process that needs none.
func (w *Watcher) isOlderThan(age time.Duration, now time.Time) bool {
	at := time.Duration(w.wordAt.Load())
	return at != 0 && now.Sub(w.began)+1-at >= age && !w.hasClusterOnDisk()
}

// HasLapsed says whether the process has had a second word, and its latest is too old.
func (w *Watcher) HasLapsed() bool { return w.HasLapsedAt(time.Now()) }

// HasLapsedAt is HasLapsed for a caller that has just read the clock. It takes no lock.
func (w *Watcher) HasLapsedAt(now time.Time) bool { return w.isOlderThan(WordLifetime, now) }

func (w *Watcher) isDue() bool { return w.isOlderThan(w.dueAfter, time.Now()) }

// Hurry has a lapsed word sought through a relay at once. It does not block.
func (w *Watcher) Hurry() {
	select {
	case w.hurry <- struct{}{}:
	default: // It has been asked for already.
	}
}

// AwaitRenewal waits while the second word has lapsed, for as long as ctx lasts.
func (w *Watcher) AwaitRenewal(ctx context.Context) error {
	for w.HasLapsed() {
		w.Hurry()
		if !sleep(ctx, answerPause) {
			return ErrLapsed
		}
	}
	return nil
}

// takeWord notes a second word that dates from a time. The lock must be held.
func (w *Watcher) takeWord(at time.Duration) {
	left := at + WordLifetime - w.now()
	if at <= time.Duration(w.wordAt.Load()) || left <= 0 || w.life.Err() != nil {
		return
	}
	w.wordAt.Store(int64(at))
	w.second.Do(func() { close(w.seconded) })
	if w.lapse == nil {
		w.lapse = time.AfterFunc(left, w.reportLapse)
		context.AfterFunc(w.life, w.stopTimer) // The timer would keep a closed client in memory.
	} else {
		w.lapse.Reset(left)
	}
}

func (w *Watcher) stopTimer() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lapse.Stop()
}

func (w *Watcher) reportLapse() {
	if report := w.screen.home.Lapsed; report != nil && w.life.Err() == nil && w.HasLapsed() {
		report()
	}
}

// nthLatest returns zero if there are fewer than n times.
func nthLatest(times map[string]time.Duration, n int) time.Duration {
	sorted := slices.Sorted(maps.Values(times))
	if len(sorted) < n {
		return 0
	}
	return sorted[len(sorted)-n]
}

// renewThrough polls through a relay's tunnel while the word is due. In an outage that fails at
// every gateway, so it is repeated quickly only when a caller is known to wait for it.
func (w *Watcher) renewThrough(ctx context.Context, relay string) {
	for pause := renewPause; sleep(ctx, retryPause); {
		select {
		case <-w.hurry:
		case <-time.After(jitter(pause)):
		case <-ctx.Done():
			return
		}
		pause = renewPause
		if w.isDue() && w.PollThrough(ctx, relay) != nil {
			pause = refusedPause
		}
	}
}
