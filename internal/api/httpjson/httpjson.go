// Package httpjson is both ends of one call of the admin API: a JSON request, a JSON answer, and an
// error that tells the caller whether anything may have been changed.
package httpjson

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

const (
	// LeaderTimeout is how long a member holds a request while it knows no leader. It is far longer
	// than an election takes.
	LeaderTimeout = 3 * time.Second
	// LeaderPoll is the pause between two checks for a new leader.
	LeaderPoll = 20 * time.Millisecond
)

// PathID reads the {id} of a request's path.
func PathID(r *http.Request) (uint64, error) { return ParseNumber("the ID", r.PathValue("id")) }

// ParseNumber reads a whole number from a request. The error calls it what.
func ParseNumber(what, text string) (uint64, error) {
	n, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, Errorf(http.StatusBadRequest, "%s must be a whole number, not %q", what, text)
	}
	return n, nil
}

const (
	// AnswerTimeout bounds the server's work for one answer. Work that takes longer, such as a
	// drain, is started by one call and watched with others.
	AnswerTimeout = 30 * time.Second
)

// Decode reads a request's JSON body. An empty body gives the zero value. An unknown field is an
// error, so that a misspelt "dry_run" cannot turn into a real action. So are a repeated key and a
// second value, of which encoding/json would silently drop a part.
func Decode[T any](r *http.Request) (value T, err error) {
	body, err := io.ReadAll(r.Body)
	if err == nil && len(bytes.TrimSpace(body)) > 0 {
		err = jsonv2.Unmarshal(body, &value, jsonv1.DefaultOptionsV1(),
			jsonv2.RejectUnknownMembers(true), jsontext.AllowDuplicateNames(false),
			jsonv1.ReportErrorsWithLegacySemantics(false))
	}
	if err != nil {
		return value, Errorf(http.StatusBadRequest, "cannot understand the request: %v", err)
	}
	return value, nil
}

// WriteJSON sends value as the answer, indented for people who use curl.
func WriteJSON(w http.ResponseWriter, status int, value any) {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		WriteError(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_, _ = w.Write(append(encoded, '\n')) // It fails only if the caller has left.
}
