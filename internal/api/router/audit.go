package router

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"regexp"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/logqueue"
)

const (
	maxRequestBytes = 1 << 20
	maxAuditedBytes = 2 << 10
	// auditWait is how long an action waits for its line to be written.
	auditWait = 5 * time.Second
)

// audited runs the handler. It logs an action before running it, so that a crash cannot hide one.
func (do Answer) audited(r *http.Request) (any, error) {
	if !IsAction(r) {
		return do(r)
	}
	body, err := readBody(r)
	if err != nil {
		return nil, err
	}
	var value any
	err = auditDurably(r, string(bytes.TrimSpace(body[:min(len(body), maxAuditedBytes)])))
	if err == nil {
		value, err = do(r)
	}
	if err != nil {
		audit(r, "admin action failed", "why", err)
	}
	return value, err
}

// auditDurably returns once an action's line has been written. It first waits for the queue to
// empty, since a full one would drop that line.
func auditDurably(r *http.Request, request string) error {
	ctx, cancel := context.WithTimeout(r.Context(), auditWait)
	defer cancel()
	err := logqueue.Stderr.Flush(ctx)
	if err == nil {
		audit(r, "admin action", "request", request)
		err = logqueue.Stderr.Flush(ctx)
	}
	if err != nil {
		return httpjson.Errorf(http.StatusConflict, "this member's log is not being read, so the "+
			"action cannot be audited, and was not done: restart whatever collects its standard "+
			"error, or stop the member")
	}
	return nil
}

func IsAction(r *http.Request) bool {
	return r.Method != http.MethodGet && r.Method != http.MethodHead
}

// audit logs who made a request, from where, and what it was.
func audit(r *http.Request, message string, details ...any) {
	who := []any{
		"who", CallerOf(r).String(), "from", originOf(r),
		"what", r.Method + " " + r.URL.RequestURI(),
	}
	// Call the log handler directly, which skips the check of the level: --log-level must not be
	// able to switch the audit log off.
	record := slog.NewRecord(time.Now(), slog.LevelInfo, message, 0)
	record.Add(append(who, details...)...)
	slog.Default().Handler().Handle(r.Context(), record)
}

// readBody returns the request's body, and leaves it to be read again.
func readBody(r *http.Request) ([]byte, error) {
	body, err := io.ReadAll(http.MaxBytesReader(nil, r.Body, maxRequestBytes))
	if err != nil {
		return nil, httpjson.Errorf(http.StatusBadRequest,
			"cannot read the request (%v): send at most %d bytes", err, maxRequestBytes)
	}
	if !utf8.Valid(body) || hasHalfASurrogatePair(body) {
		// The JSON decoder would silently replace the offending bytes, in names and keys alike.
		return nil, httpjson.Errorf(http.StatusBadRequest,
			`the request is not UTF-8: in a key, write other bytes as \\xNN`)
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	return body, nil
}

// jsonEscape matches one escape in a JSON string, and takes a surrogate pair as one. Its group
// matches half a pair, which is how some encoders write a byte that is not UTF-8.
var jsonEscape = regexp.MustCompile(`(?i)\\(?:ud[89ab]..\\ud[c-f]..|(ud[89a-f])|.)`)

func hasHalfASurrogatePair(body []byte) bool {
	return slices.ContainsFunc(jsonEscape.FindAllSubmatchIndex(body, -1),
		func(match []int) bool { return match[2] >= 0 })
}
