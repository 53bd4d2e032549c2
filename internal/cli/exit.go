package cli

import (
	"net/http"

	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/cmdline"
)

// ExitCode is cmdline.ExitCode for a program that calls the admin API.
func ExitCode(err error) int {
	if code := cmdline.ExitCode(err); code != cmdline.ExitFailed {
		return code
	}
	switch httpjson.StatusOf(err) {
	case http.StatusBadRequest, http.StatusNotFound:
		return cmdline.ExitBadInput
	case http.StatusForbidden, http.StatusConflict:
		return cmdline.ExitRefused
	case http.StatusBadGateway, http.StatusServiceUnavailable:
		return cmdline.ExitUnavailable
	}
	return cmdline.ExitFailed
}
