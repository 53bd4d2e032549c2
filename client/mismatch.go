package client

// A client that lacks TLS at a cluster that demands it, or the reverse, can never connect. Retrying
// until the caller's deadline would make that mistake look like an outage, so Dial and a Router's
// first lookups fail at once instead.
//
// The evidence is a server's plaintext refusal, which nothing authenticates. So it is given little
// power. It never changes whether TLS is used. It counts only until the first success, and only if
// more than half of the given addresses agree, so one wrong or hostile address among three cannot
// keep a gateway from starting.

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerline/meridian/client/fastlane"
)

var (
	// ErrTLSRequired means that the cluster demands mutual TLS, and that WithTLS was not given.
	ErrTLSRequired = fastlane.ErrTLSRequired
	// ErrTLSNotOffered means that WithTLS was given, and that the cluster speaks only plaintext.
	ErrTLSNotOffered = errors.New(
		"the cluster does not use TLS, and this caller does: leave out the certificates")
)

// mismatches counts the seeds that disagree with the client about TLS.
type mismatches struct {
	seeds    []string
	refusing []string
}

// note takes the failure of an attempt at one address. It returns an error once most seeds have
// refused.
func (m *mismatches) note(addr string, failure error) error {
	if !isMismatch(failure) {
		return nil
	}
	if !slices.Contains(m.refusing, addr) {
		m.refusing = append(m.refusing, addr)
	}
	refusals := 0
	for _, seed := range m.seeds {
		if slices.Contains(m.refusing, seed) {
			refusals++
		}
	}
	if 2*refusals <= len(m.seeds) {
		return nil
	}
	return fmt.Errorf("%s: %w", addr, failure)
}

func isMismatch(err error) bool {
	return errors.Is(err, ErrTLSRequired) || errors.Is(err, ErrTLSNotOffered)
}
