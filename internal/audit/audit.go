// Package audit writes the audit log, for every protocol in which an admin can change something.
//
// An action's line is written before the action is taken, so that a crash cannot hide it. It holds
// the whole request, since whatever part was left out could hold what mattered.
package audit

import (
	"context"
	"errors"
	"log/slog"
	"time"
	"unicode/utf8"

	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/internal/logqueue"
)

// maxPartBytes of a request go into one line. Even with every byte escaped, that line is shorter
// than the 48 KiB at which journald breaks one.
const maxPartBytes = 7 << 10

var errUnwritten = errors.New("this server's log is not being read, or its disk is full, so the " +
	"action cannot be audited, and was not done: restart whatever collects its standard error, " +
	"make room for its log, or stop the server")

// denials limits how many denied requests are logged, so that a caller cannot fill the disk.
var denials = rate.Sometimes{First: 1000, Interval: 100 * time.Millisecond}

// Action says who has called, from where, and which path or method.
type Action struct{ Who, From, What string }

// Begin returns once the request is in the log. If it fails, the action must not be taken.
func (a Action) Begin(ctx context.Context, request string) error {
	ctx, cancel := context.WithTimeout(ctx, logqueue.Patience)
	defer cancel()
	message := "admin action"
	for _, part := range partsOf(request) {
		if logqueue.Stderr.Confirm(ctx, func() { a.log(message, "request", part) }) != nil {
			a.Failed(errUnwritten) // A line that was only late may still appear.
			return errUnwritten
		}
		message = "admin action continued"
	}
	return nil
}

// partsOf cuts a request between its characters. An empty request has one part.
func partsOf(request string) (parts []string) {
	start := 0
	for i := range request {
		if i-start > maxPartBytes-utf8.UTFMax {
			parts = append(parts, request[start:i])
			start = i
		}
	}
	return append(parts, request[start:])
}

// Failed logs the failure of an action that has begun.
func (a Action) Failed(why error) { a.log("admin action failed", "why", why) }

// Denied logs a request that its caller had no right to make. It does not wait.
func (a Action) Denied(why error) {
	denials.Do(func() { a.log("admin action denied", "why", why) })
}

func (a Action) log(message, key string, value any) {
	// Call the log handler directly, which skips the check of the level: --log-level must not be
	// able to switch the audit log off.
	record := slog.NewRecord(time.Now(), slog.LevelInfo, message, 0)
	record.Add("who", a.Who, "from", a.From, "what", a.What, key, value)
	slog.Default().Handler().Handle(context.Background(), record)
}
