package port

import (
	"net"
	"testing"
	"time"
)

func TestAnAnswerIsLostIfItsConnectionEndsUnacknowledged(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	must(err)
	defer caller.Close()
	accepted, err := listener.Accept()
	must(err)
	conn, err := newConnTable(nil).admit(accepted.(*net.TCPConn))
	must(err)
	deliver := func() {
		_, err := conn.Write([]byte("answer"))
		must(err)
		for _, unacked := conn.sentBytes(); unacked > 0; _, unacked = conn.sentBytes() {
			time.Sleep(time.Millisecond)
		}
	}
	deliver()

	lost := make(chan string, 2)
	conn.watchNextAnswer(func() { lost <- "delivered" })
	deliver()
	conn.watchNextAnswer(func() { lost <- "unsent" })
	conn.Close()
	if len(lost) != 1 || <-lost != "unsent" {
		t.Error("the answer that was never acknowledged is not the one that was reported")
	}
}
