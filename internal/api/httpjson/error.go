package httpjson

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/ledgerline/meridian/internal/consensus/member"
	"github.com/ledgerline/meridian/internal/placement"
)

// Error is a failed call, and also the JSON body that reports it. A status of 4xx means that
// nothing was changed.
type Error struct {
	Status  int    `json:"-"`
	Message string `json:"error"`
	// Code is for programs. It is set where the status alone does not say whether to retry.
	Code string `json:"code,omitempty"`
	// cause is set only for a failure on the caller's side of the network.
	cause error
}

const (
	// CodeNotBegun means that the request reached no leader, so any action may be sent again.
	CodeNotBegun = "not-begun"
	// CodeNoTakeover means that a handover began, but the successor did not take over in time.
	CodeNoTakeover = "no-takeover"
)

// CodeOf returns an error's Code, or "" if it has none.
func CodeOf(err error) string {
	if failed, ok := errors.AsType[*Error](err); ok {
		return failed.Code
	}
	return ""
}

func (e *Error) Unwrap() error { return e.cause }

func (e *Error) Error() string { return e.Message }

// Errorf returns an *Error with an HTTP status.
func Errorf(status int, format string, args ...any) error {
	return &Error{Status: status, Message: fmt.Sprintf(format, args...)}
}

// ErrNoLeader is the answer of a member that has known no leader for LeaderTimeout.
var ErrNoLeader = Errorf(http.StatusServiceUnavailable,
	"no member leads just now, as far as this member knows: see `meridian status`")

// IsNoLeader says whether a member answered with ErrNoLeader, and so did nothing. That answer has
// no Code, so it is known by its message.
func IsNoLeader(err error) bool { return err != nil && err.Error() == ErrNoLeader.Error() }

// ErrLeaderMoved is the answer of a member that was forwarded a request, but no longer leads.
var ErrLeaderMoved = &Error{
	Status:  http.StatusServiceUnavailable,
	Message: "the leader changed while the request was on its way, and nothing was done: try again",
	Code:    CodeNotBegun,
}

// StatusOf is the HTTP status that stands for an error.
func StatusOf(err error) int {
	if failed, ok := errors.AsType[*Error](err); ok {
		return failed.Status
	}
	switch {
	case errors.Is(err, placement.ErrInvalid):
		return http.StatusBadRequest
	case errors.Is(err, placement.ErrNotFound):
		return http.StatusNotFound
	case errors.Is(err, placement.ErrRefused), errors.Is(err, placement.ErrNotBootstrapped):
		return http.StatusConflict
	case errors.Is(err, placement.ErrUnreported), errors.Is(err, placement.ErrKeepersAway),
		errors.Is(err, placement.ErrUnsavable):
		return http.StatusServiceUnavailable
	case errors.Is(err, placement.ErrNotLeader), errors.Is(err, member.ErrNotLeader),
		errors.Is(err, context.DeadlineExceeded):
		return http.StatusBadGateway
	}
	return http.StatusInternalServerError
}

// WriteError sends err as the answer.
func WriteError(w http.ResponseWriter, err error) {
	status := StatusOf(err)
	_, worded := errors.AsType[*Error](err)
	if !worded && status == http.StatusBadGateway {
		// The end of a term does not show why it ended. A planned handover ends one too.
		cause := "the leader was replaced, or could not confirm that it still leads"
		if errors.Is(err, context.DeadlineExceeded) {
			cause = "the leader did not finish in time"
		}
		err = fmt.Errorf("%s (%w): a change may or may not have been made, "+
			"so check its effect before you repeat it", cause, err)
	}
	WriteJSON(w, status, Error{Message: err.Error(), Code: CodeOf(err)})
}

// AsRefusal classifies an error from package member. All of those mean that nothing was changed,
// and become 409 Conflict, except a lost leadership and a timeout, whose outcome is unknown. A
// handover that is late may still complete, and the leader may have stepped down for it already.
func AsRefusal(err error) error {
	if errors.Is(err, member.ErrNoTakeover) {
		return &Error{Status: http.StatusBadGateway, Message: err.Error(), Code: CodeNoTakeover}
	}
	if err != nil && StatusOf(err) == http.StatusInternalServerError {
		return Errorf(http.StatusConflict, "%v", err)
	}
	return err
}
