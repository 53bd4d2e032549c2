package router

import (
	"bytes"
	"io"
	"net/http"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/audit"
	"github.com/ledgerline/meridian/internal/port"
)

const maxRequestBytes = 1 << 20

// audited runs the handler. It logs an action before running it, so that a crash cannot hide one.
func (do Answer) audited(r *http.Request) (any, error) {
	if !port.IsAction(r) {
		return do(r)
	}
	body, err := readBody(r)
	if err != nil {
		return nil, err
	}
	action := actionOf(r)
	if err := action.Begin(r.Context(), plainly(body)); err != nil {
		return nil, httpjson.Errorf(http.StatusConflict, "%v", err)
	}
	value, err := do(r)
	if err != nil {
		action.Failed(err)
	}
	return value, err
}

// actionOf names the original caller, and not a member that has forwarded the request.
func actionOf(r *http.Request) audit.Action {
	caller, addr, _ := originalCaller(r)
	action := port.HTTPActionOf(r)
	action.Who = caller.String()
	action.From = addr
	return action
}

// plainly returns a body as the decoder reads it, without spaces or needless escapes, so that a
// search of the log finds a name however it was written. What is not JSON stays as it is.
func plainly(body []byte) string {
	plain, err := jsontext.AppendFormat(nil, body)
	if err != nil {
		return string(body)
	}
	return string(plain)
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
