// Package trialcall finds members that are heard, but cannot be called.
//
// Heartbeats and polls are small datagrams, which a member's own loops answer. They still pass when
// its link drops large packets, when it can take no new connection, or when the lock of its range
// map is stuck. Such a leader would keep the lead while no storage node or new gateway can use it.
//
// So each member regularly makes a trial call to each other one, which needs all that a real call
// does: a new connection, a handshake, full-size packets both ways, the HTTP server and that lock.
// It tells package leadership whose calls keep failing, and uncallable.go there moves the lead.
// Nothing here bears on safety. journal/trial-calls.md has the alternatives.
package trialcall

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	path = "/members/trial-call"
	// Pattern is where a member's HTTP server takes trial calls.
	Pattern = "POST " + path

	// callEvery is both the period of the calls, and the time limit of each.
	callEvery = 2 * time.Second
	// maxFailures in a row make a complaint. At 10% loss about one call in ten is too slow.
	maxFailures = 3
)

// padding fills a jumbo frame of 9,000 bytes even after net/http has sent its first 4 KiB.
var padding = make([]byte, 14<<10)

// Member is the member that makes the calls.
type Member interface {
	Status() leadership.Status
	// CannotCall takes the names of all the members to which calls keep failing.
	CannotCall(names []string)
}

// Handler answers trial calls, each once awaitLocks has returned.
func Handler(awaitLocks func()) http.Handler {
	// Only one call at a time waits for the locks, so that a stuck one collects no goroutines.
	permit := make(chan struct{}, 1)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !trust.CallerFrom(r.Context()).Is(trust.Member) {
			http.Error(w, "a trial call takes the role member", http.StatusForbidden)
			return
		}
		_, _ = io.Copy(io.Discard, http.MaxBytesReader(w, r.Body, int64(len(padding))))
		select {
		case permit <- struct{}{}:
			awaitLocks()
			<-permit
			_, _ = w.Write(padding)
		case <-r.Context().Done():
		}
	})
}

// Run makes one member's calls, until ctx ends.
func Run(ctx context.Context, self Member, dialer port.Dialer) {
	run(ctx, self, func(ctx context.Context, addr string) error { return call(ctx, dialer, addr) })
}

// call takes any whole answer for a success, since release 0.1.1 says that it has no such path.
func call(ctx context.Context, dialer port.Dialer, addr string) error {
	request, err := http.NewRequestWithContext(
		ctx, http.MethodPost, "http://"+addr+path, bytes.NewReader(padding))
	if err != nil {
		return err
	}
	transport := dialer.HTTP()
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

func run(ctx context.Context, self Member, call func(ctx context.Context, addr string) error) {
	ticker := time.NewTicker(callEvery)
	defer ticker.Stop()
	var failures tally
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		status := self.Status()
		errs := make([]error, len(status.Members))
		round, cancel := context.WithTimeout(ctx, callEvery)
		var calling sync.WaitGroup
		for i, m := range status.Members {
			if m.Up && m.Name != status.Name {
				calling.Go(func() { errs[i] = call(round, m.Addr) })
			}
		}
		calling.Wait()
		cancel()
		failures = failures.after(status.Members, errs, self.Status())
		self.CannotCall(failures.complaints())
	}
}

// tally counts, for each member's name, the calls in a row that have failed while it was heard.
type tally map[string]int

// after returns the tally with one more round of calls. A silent member is the failure detector's
// business, and must meet no complaint when it returns.
func (t tally) after(called []leadership.MemberStatus, errs []error, now leadership.Status) tally {
	next := tally{}
	for i, m := range called {
		if heard, _ := now.Member(m.Name); !heard.Up {
			continue
		}
		if errs[i] != nil {
			next[m.Name] = t[m.Name] + 1
		}
		if next[m.Name] == maxFailures {
			slog.Warn("a member is heard, but calls to it fail", "member", m.Name, "why", errs[i])
		} else if errs[i] == nil && t[m.Name] >= maxFailures {
			slog.Info("calls to a member work again", "member", m.Name)
		}
	}
	return next
}

func (t tally) complaints() (names []string) {
	for name, failures := range t {
		if failures >= maxFailures {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
