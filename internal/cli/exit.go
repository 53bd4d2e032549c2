package cli

import (
	"errors"
	"net/http"

	"github.com/ledgerline/meridian/internal/api/httpjson"
)

// The exit codes, which scripts rely on.
const (
	exitFailed      = 1
	exitBadInput    = 2
	exitUnavailable = 3 // No member answered, or none leads. Trying again may help.
	exitRefused     = 4 // The cluster, or the person at the prompt, said no. Nothing was changed.
	exitWarnings    = 5
)

// exitError is an error that names the code to exit with.
type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

// BadInput marks an error, if there is one, as the fault of the command line.
func BadInput(err error) error {
	if err == nil {
		return nil
	}
	return exitError{err, exitBadInput}
}

// Unavailable marks an error that may go away if the command is tried again.
func Unavailable(err error) error { return exitError{err, exitUnavailable} }

// Refused marks an error after which nothing was changed.
func Refused(err error) error { return exitError{err, exitRefused} }

// ExitCode is the code to exit with after an error.
func ExitCode(err error) int {
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.code
	}
	switch httpjson.StatusOf(err) {
	case http.StatusBadRequest, http.StatusNotFound:
		return exitBadInput
	case http.StatusForbidden, http.StatusConflict:
		return exitRefused
	case http.StatusBadGateway, http.StatusServiceUnavailable:
		return exitUnavailable
	}
	return exitFailed
}
