package cli

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
)

// fakeLeader serves answer until the test ends, and returns the flags of a command that calls it.
func fakeLeader(t *testing.T, answer http.HandlerFunc) operatorFlags {
	leader := httptest.NewServer(answer)
	t.Cleanup(leader.Close)
	addrs := []string{leader.Listener.Addr().String()}
	return operatorFlags{api: adminclient.New(addrs, port.Dialer{Machine: machine.Real()})}
}
