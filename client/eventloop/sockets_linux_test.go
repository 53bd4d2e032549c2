package eventloop

import (
	"syscall"
	"testing"
	"time"
)

// socketWith returns a socket in which that many datagrams wait.
func socketWith(t *testing.T, datagrams int) int {
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_DGRAM|syscall.SOCK_NONBLOCK, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		syscall.Close(pair[0])
		syscall.Close(pair[1])
	})
	for range datagrams {
		if _, err := syscall.Write(pair[1], []byte{0}); err != nil {
			t.Fatal(err)
		}
	}
	return pair[0]
}

func TestADatagramThatLiesBehindAnotherIsRead(t *testing.T) {
	l := newLoop(t)
	socket := socketWith(t, 3)
	reads := 0
	s, err := l.Join(socket, func() {
		syscall.Read(socket, make([]byte, 1))
		reads++
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
	l.RunOnce()
	l.RunOnce()
	if reads != 2 {
		t.Error("the second datagram lies unread")
	}
	s.Leave()
	if l.RunOnce() > 0 {
		t.Error("a socket is watched after its client has left")
	}
}

func TestAnswersThatQueueComeBeforeTimers(t *testing.T) {
	l := newLoop(t)
	wakes := 0
	for range eventsPerIteration {
		socket := socketWith(t, 1)
		s, err := l.Join(socket, func() { syscall.Read(socket, []byte{0}) }, func() { wakes++ })
		if err != nil {
			t.Fatal(err)
		}
		s.WakeAt(l.began, false)
	}
	l.RunOnce()
	if wakes != 1 {
		t.Errorf("%d timers fired while answers queued", wakes)
	}
	l.RunOnce()
	if wakes != eventsPerIteration {
		t.Errorf("only %d timers have fired once the answers were read", wakes)
	}
}

func TestTheLastClientMayLeaveFromItsOwnRead(t *testing.T) {
	var pool Pool
	seat := make(chan Seat, 1)
	hasLeft := make(chan struct{})
	s, err := pool.Join(socketWith(t, 1), func() {
		pool.Leave(<-seat)
		close(hasLeft)
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
	seat <- s
	select {
	case <-hasLeft:
	case <-time.After(patience):
		t.Error("it has not left")
	}
}
