package httpjson

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"syscall"

	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/port"
)

// maxErrorBytes bounds how much of a failed call's body is read.
const maxErrorBytes = 16 << 10

// Call makes one call to one member, and does not retry. Either of request and answer may be nil.
func Call(
	ctx context.Context, via http.RoundTripper, method, addr, path string, request, answer any,
) error {
	var body bytes.Buffer
	if request != nil {
		if err := json.NewEncoder(&body).Encode(request); err != nil {
			return err
		}
	}
	r, err := http.NewRequestWithContext(ctx, method, "http://"+addr+path, &body)
	if err != nil {
		return Errorf(http.StatusBadRequest, "%v", err)
	}
	response, err := via.RoundTrip(r)
	if errors.Is(err, port.ErrMismatch) {
		return Errorf(http.StatusBadRequest, "%v", err)
	} else if err != nil {
		return Unanswered(method, addr, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errorFrom(addr, response)
	}
	if answer == nil {
		return nil
	}
	if err := json.NewDecoder(response.Body).Decode(answer); err != nil {
		return Unanswered(method, addr, err)
	}
	return nil
}

// errorFrom turns an answer other than 200 into an *Error.
func errorFrom(addr string, response *http.Response) error {
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	failed := &Error{Status: response.StatusCode}
	switch {
	case json.Unmarshal(text, failed) == nil && failed.Message != "":
		return failed
	case response.StatusCode == http.StatusBadRequest,
		response.StatusCode == http.StatusTooManyRequests,
		response.StatusCode == http.StatusServiceUnavailable:
		// The request reached no handler, since the server requires TLS, is busy, or is full.
		return Errorf(response.StatusCode, "%s says: %.200s", addr, bytes.TrimSpace(text))
	}
	return Errorf(http.StatusBadRequest,
		"%s answered %s: check that it is a member, and no older than this command",
		addr, response.Status)
}

// Unanswered returns the error for a call that got no answer. Only a refused connection proves that
// the request was not acted on.
func Unanswered(method, addr string, err error) error {
	if wrapped, ok := errors.AsType[*url.Error](err); ok {
		err = wrapped.Err
	}
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return &Error{
			Status: http.StatusBadGateway, Code: CodeNotBegun, cause: err,
			Message: "nothing listens on " + addr,
		}
	case revoked.IsOwnCertificateRefused(err):
		err = fmt.Errorf("%w: %w", err, revoked.ErrOwnCertificate)
	case errors.As(err, new(*net.DNSError)):
		// Its own words name the cause, even if it is a timeout.
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		err = errors.New("gave up waiting")
	}
	message := fmt.Sprintf("no answer from %s (%v)", addr, err)
	if method != http.MethodGet {
		message += ": the action may or may not have been done, " +
			"so check its effect before you repeat it"
	}
	return &Error{Status: http.StatusBadGateway, Message: message}
}
