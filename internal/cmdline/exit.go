package cmdline

import "errors"

// The exit codes, which scripts rely on.
const (
	ExitFailed      = 1
	ExitBadInput    = 2
	ExitUnavailable = 3 // No member answered, or none leads. Trying again may help.
	ExitRefused     = 4 // The cluster, or the person at the prompt, said no. Nothing was changed.
	ExitWarnings    = 5
)

// exitError is an error that names the code to exit with.
type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

// WithExitCode marks an error with the code to exit with.
func WithExitCode(err error, code int) error { return exitError{err, code} }

// BadInput marks an error, if there is one, as the fault of the command line.
func BadInput(err error) error {
	if err == nil {
		return nil
	}
	return exitError{err, ExitBadInput}
}

// Unavailable marks an error that may go away if the command is tried again.
func Unavailable(err error) error { return exitError{err, ExitUnavailable} }

// Refused marks an error after which nothing was changed.
func Refused(err error) error { return exitError{err, ExitRefused} }

// ExitCode is the code to exit with after an error.
func ExitCode(err error) int {
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.code
	}
	return ExitFailed
}
