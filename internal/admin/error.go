package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/ledgerline/meridian/internal/coordinator"
	"github.com/ledgerline/meridian/internal/placement"
)

// Error is a call that failed, and the body of its answer. A status of 4xx means that nothing was changed.
type Error struct {
	Status  int    `json:"-"`
	Message string `json:"error"`
}

func (e *Error) Error() string { return e.Message }

func failure(status int, format string, args ...any) error {
	return &Error{status, fmt.Sprintf(format, args...)}
}

var errNoLeader = failure(http.StatusServiceUnavailable, "no member leads just now: see `meridian status`")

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
	case errors.Is(err, placement.ErrNotLeader), errors.Is(err, coordinator.ErrNotLeader), errors.Is(err, context.DeadlineExceeded):
		return http.StatusBadGateway
	}
	return http.StatusInternalServerError
}

func writeError(w http.ResponseWriter, err error) {
	status := StatusOf(err)
	if _, worded := errors.AsType[*Error](err); !worded && status == http.StatusBadGateway {
		err = fmt.Errorf("the leader lost its majority meanwhile (%w): a change may or may not have been made, so look before you repeat it", err)
	}
	writeJSON(w, status, Error{Message: err.Error()})
}

// asRefusal is for the group's own errors, which all mean that nothing was changed, but for a lost leader or a timeout.
func asRefusal(err error) error {
	if err != nil && StatusOf(err) == http.StatusInternalServerError {
		return failure(http.StatusConflict, "%v", err)
	}
	return err
}
