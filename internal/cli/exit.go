package cli

import (
	"net/http"

	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/cmdline"
)

// The operator's commands share these with the servers.
type (
	AddrFlag       = cmdline.AddrFlag
	CertsFlag      = cmdline.CertsFlag
	LoneMemberFlag = cmdline.LoneMemberFlag
)

// These too.
var (
	BadInput    = cmdline.BadInput
	Unavailable = cmdline.Unavailable
	Refused     = cmdline.Refused
	CheckAddr   = cmdline.CheckAddr
)

const (
	exitBadInput    = cmdline.ExitBadInput
	exitUnavailable = cmdline.ExitUnavailable
	exitRefused     = cmdline.ExitRefused
	exitWarnings    = cmdline.ExitWarnings
)

// ExitCode is cmdline.ExitCode for a program that calls the admin API.
func ExitCode(err error) int {
	if code := cmdline.ExitCode(err); code != cmdline.ExitFailed {
		return code
	}
	switch httpjson.StatusOf(err) {
	case http.StatusBadRequest, http.StatusNotFound:
		return exitBadInput
	case http.StatusForbidden, http.StatusConflict:
		return exitRefused
	case http.StatusBadGateway, http.StatusServiceUnavailable:
		return exitUnavailable
	}
	return cmdline.ExitFailed
}
