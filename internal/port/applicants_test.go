package port

import (
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/admission"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/trust/trusttest"
	"github.com/ledgerline/meridian/internal/workgate"
)

// tapped passes on the first bytes that it reads.
type tapped struct {
	net.Conn
	first chan string
}

func (c tapped) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	select {
	case c.first <- string(b[:n]):
	default: // These are not the first.
	}
	return n, err
}

func TestAnApplicantWaitsAtTheGateAndIsToldSo(t *testing.T) {
	ca := trusttest.New(t)
	p, err := Listen("127.0.0.1:0", ca.Identity(trust.Member, "a"))
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	gate := workgate.New(1)
	p.GateApplicants(gate)
	config := ca.Identity(trust.Gateway, "g").ClientTLS()
	config.ServerName = "127.0.0.1"
	config.NextProtos = []string{"http/1.1", admission.Hint}
	apply := func(timeout time.Duration) (first string, _ error) {
		tcp, err := net.Dial("tcp", p.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer tcp.Close()
		conn := tapped{tcp, make(chan string, 1)}
		go tls.Client(conn, config).HandshakeContext(t.Context())
		_, result := acceptOne(t, p, timeout)
		err = <-result
		return <-conn.first, err
	}

	p.applicants.places <- struct{}{}
	first, err := apply(time.Minute)
	if err != nil || gate.Counts()[workgate.Handshakes].Started != 1 {
		t.Errorf("a handshake has passed the gate by, or has failed: %v", err)
	}
	if !strings.HasPrefix(first, admission.QueuedAlert) {
		t.Errorf("a caller that queues is not told, and reads %.10q", first)
	}
	for len(p.applicants.places) < applicantsAtGate {
		p.applicants.places <- struct{}{}
	}
	p.applicants.extraTime = timeToFinish // It may not wait at all.
	if _, err := apply(0); !errors.Is(err, errNoPermit) {
		t.Errorf("a handshake that finds no place ends with %v", err)
	}
}
