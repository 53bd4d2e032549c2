package port

import (
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

// beginAfter has a handshake find the only permit taken for some simulated time. It returns what
// its caller was told, and how the wait ended. One that begins must then wait again, almost until
// its deadline.
func beginAfter(t *testing.T, taken time.Duration) (told string, result error) {
	listener, err := listenTCP("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer caller.Close()
	tcp, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(*testing.T) {
		conn := &handshakeConn{accountedConn: &accountedConn{TCPConn: tcp}, permits: newPermits(1)}
		conn.claim.deadline = time.Now().Add(setupTimeout)
		_ = conn.permits.take(claim{})
		time.AfterFunc(taken, conn.permits.release)
		time.AfterFunc(setupTimeout-time.Millisecond, conn.permits.release)
		result = conn.begin(nil)
		if result == nil {
			result = conn.takePermit()
		}
	})
	tcp.Close()
	said, _ := io.ReadAll(caller)
	return string(said), result
}

func TestAHandshakeBeginsOnlyWithTimeToFinish(t *testing.T) {
	const cutOff = setupTimeout - timeToFinish
	if told, err := beginAfter(t, cutOff-time.Millisecond); told != "" || err != nil {
		t.Errorf("a timely handshake was told %q, and ended with %v", told, err)
	}
	told, err := beginAfter(t, cutOff+time.Millisecond)
	if told != fastlane.BusyAlert || !errors.Is(err, errNoPermit) {
		t.Errorf("a late handshake was told %q, and ended with %v", told, err)
	}
}
