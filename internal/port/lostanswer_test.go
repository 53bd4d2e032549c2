package port

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// watchedConn returns both ends of a connection, and a function that writes an answer on it and
// waits for the acknowledgement. One answer has been delivered.
func watchedConn(t *testing.T) (conn *accountedConn, caller *net.TCPConn, deliver func()) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	caller, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	must(err)
	t.Cleanup(func() { caller.Close() })
	accepted, err := listener.Accept()
	must(err)
	conn, err = newConnTable(nil).admit(accepted.(*net.TCPConn))
	must(err)
	t.Cleanup(func() { conn.Close() })
	deliver = func() {
		_, err := conn.Write([]byte("answer"))
		must(err)
		for _, unacked := conn.sentBytes(); unacked > 0; _, unacked = conn.sentBytes() {
			time.Sleep(time.Millisecond)
		}
	}
	deliver()
	return conn, caller, deliver
}

func TestAnAnswerIsLostIfItsConnectionEndsUnacknowledged(t *testing.T) {
	conn, _, deliver := watchedConn(t)
	lost := make(chan string, 2)
	conn.watchNextAnswer(func() { lost <- "delivered" })
	deliver()
	conn.watchNextAnswer(func() { lost <- "unsent" })
	conn.Close()
	if len(lost) != 1 || <-lost != "unsent" {
		t.Error("the answer that was never acknowledged is not the one that was reported")
	}
}

// The answer is written just before a look at the connection, as it is after a pause.
func TestAnAnswerThatIsWrittenLateHasTimeToBeAcknowledged(t *testing.T) {
	conn, caller, deliver := watchedConn(t)
	socket, err := caller.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	lost := make(chan struct{})
	conn.watchNextAnswer(func() { close(lost) })
	time.Sleep(2*ackWait - 20*time.Millisecond)
	_ = socket.Control(func(fd uintptr) { // This delays the acknowledgement by about 40 ms.
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
	})
	if err != nil {
		t.Fatal(err)
	}
	deliver()
	select {
	case <-lost:
		t.Error("an answer that was acknowledged was reported as lost")
	case <-time.After(3 * ackWait):
	}
}
