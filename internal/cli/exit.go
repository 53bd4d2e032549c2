package cli

import (
	"errors"
	"net/http"

	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/cmdline"
)

// ExitCode is cmdline.ExitCode for a program that calls the admin API.
func ExitCode(err error) int {
	code := exitCodeOfCause(err)
	saysUnchanged := code == cmdline.ExitBadInput || code == cmdline.ExitRefused
	if saysUnchanged && errors.As(err, new(adminclient.AfterAction)) {
		return cmdline.ExitFailed
	}
	return code
}

func exitCodeOfCause(err error) int {
	if code := cmdline.ExitCode(err); code != cmdline.ExitFailed {
		return code
	}
	switch httpjson.StatusOf(err) {
	case http.StatusBadRequest, http.StatusNotFound:
		return cmdline.ExitBadInput
	case http.StatusForbidden, http.StatusConflict:
		return cmdline.ExitRefused
	case http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusTooManyRequests:
		return cmdline.ExitUnavailable
	}
	return cmdline.ExitFailed
}
