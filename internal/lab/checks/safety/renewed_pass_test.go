package safety

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"

	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// Gateways may share a name, and behind a translating router also a host and its ports.
func TestTwoConnectionsFromOnePortGetDifferentPasses(t *testing.T) {
	c := startUnfinalized(t, 0)
	revokeEverywhere(t, c, trust.Member, "robbed")
	addr := labtest.Leader(t, c).Addr
	config := guest(t, c, trust.Gateway, "shared").Identity.ClientTLS()
	config.ServerName, _, _ = net.SplitHostPort(addr)
	var passes [2][]byte
	labtest.Await(t, func() (err error) { // Another process may take the port in between.
		var dialer net.Dialer
		for i := 0; i < len(passes) && err == nil; i++ {
			passes[i], err = fetchRenewedPass(&dialer, addr, config)
		}
		return err
	})
	if slices.Equal(passes[0], passes[1]) {
		t.Error("a later caller gets the key of an earlier one's pass, or neither gets any")
	}
}

// fetchRenewedPass binds the dialer to the port that it has used, and leaves that free.
func fetchRenewedPass(dialer *net.Dialer, addr string, config *tls.Config) ([]byte, error) {
	conn, err := dialer.Dial("tcp", addr)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	dialer.LocalAddr = conn.LocalAddr()
	_ = conn.(*net.TCPConn).SetLinger(0)
	secured := tls.Client(conn, config)
	_, _ = io.WriteString(secured, "GET "+revoked.Path+" HTTP/1.1\r\nHost: member\r\n\r\n")
	response, err := http.ReadResponse(bufio.NewReader(secured), nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var answer revoked.Answer
	err = json.NewDecoder(response.Body).Decode(&answer)
	return answer.Pass, err
}
