package revocation

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	watchPath = "/revocations"
	// A member holds a poll for at most longPollTime, and the caller gives up on it after
	// pollTimeout. The timeout bounds how late a revocation arrives if a connection has died
	// silently.
	longPollTime = 5 * time.Second
	pollTimeout  = longPollTime + 3*time.Second
	// After a failed poll the pause is random, and between half of retryPause and all of it.
	retryPause = time.Second
	// An address is given up after forgetAfter without an answer, if another member does answer.
	forgetAfter    = 10 * time.Minute
	maxAnswerBytes = 16 << 20
)

// pollAnswer is a member's answer to a poll.
type pollAnswer struct {
	// Version names the member's process and the length of its list, which only grows.
	Version string `json:"version"`
	// Revoked is left out if the poll named this version.
	Revoked []trust.Revocation `json:"revoked,omitempty"`
	Members []string           `json:"members"`
}

// Handle answers polls at a member, which knows the addresses of all members.
func (l *List) Handle(mux *http.ServeMux, members func() []string) {
	process := strconv.FormatUint(rand.Uint64(), 16)
	current := func() pollAnswer {
		revoked := l.dialer.Identity.Revoked()
		return pollAnswer{fmt.Sprintf("%s-%d", process, len(revoked)), revoked, members()}
	}
	mux.HandleFunc("GET "+watchPath, func(w http.ResponseWriter, r *http.Request) {
		if !trust.CallerFrom(r.Context()).Is(trust.Member, trust.Relay, trust.Store) {
			http.Error(w, "this is for servers: use `meridian cert revoked`", http.StatusForbidden)
			return
		}
		l.mu.Lock()
		grew := l.grew
		l.mu.Unlock()
		known := r.URL.Query().Get("known")
		if current().Version == known {
			select {
			case <-grew:
			case <-time.After(longPollTime):
			case <-r.Context().Done():
			}
		}
		answer := current()
		if answer.Version == known {
			answer.Revoked = nil
		}
		_ = json.NewEncoder(w).Encode(answer)
	})
}

// watcher polls every member that it has heard of.
type watcher struct {
	list      *List
	seeds     []string
	transport *http.Transport

	mu         sync.Mutex
	watching   map[string]bool
	answeredAt time.Time
}

// FollowMembers starts to poll the members at seeds, and all that they name, until ctx ends.
func (l *List) FollowMembers(ctx context.Context, seeds []string) {
	if l.dialer.Identity == nil {
		return
	}
	w := &watcher{list: l, seeds: seeds, transport: l.dialer.HTTP(), watching: map[string]bool{}}
	w.watchAll(ctx, seeds)
}

func (w *watcher) watchAll(ctx context.Context, addrs []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.answeredAt = time.Now()
	for _, addr := range addrs {
		if !w.watching[addr] {
			w.watching[addr] = true
			go w.watch(ctx, addr)
		}
	}
}

func (w *watcher) watch(ctx context.Context, addr string) {
	var version string
	answeredAt := time.Now()
	for ctx.Err() == nil {
		answer, err := w.poll(ctx, addr, version)
		if err == nil {
			version = answer.Version
			answeredAt = time.Now()
			w.list.learn(answer.Revoked)
			w.watchAll(ctx, answer.Members)
			continue
		}
		forgotten := w.forgetIfGone(addr, answeredAt)
		if forgotten {
			return
		}
		machine.Sleep(ctx, retryPause/2+rand.N(retryPause/2))
	}
}

func (w *watcher) forgetIfGone(addr string, answeredAt time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	gone := w.answeredAt.Sub(answeredAt) > forgetAfter && !slices.Contains(w.seeds, addr)
	if gone {
		delete(w.watching, addr)
	}
	return gone
}

func (w *watcher) poll(ctx context.Context, addr, known string) (answer pollAnswer, err error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	url := "http://" + addr + watchPath + "?known=" + known
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return answer, err
	}
	response, err := w.transport.RoundTrip(request)
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	if err != nil {
		return answer, err
	}
	if response.StatusCode != http.StatusOK {
		return answer, fmt.Errorf("%s answered %s", addr, response.Status)
	}
	err = json.Unmarshal(body, &answer)
	return answer, err
}
