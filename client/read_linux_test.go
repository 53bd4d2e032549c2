package client_test

import (
	"context"
	"encoding/binary"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
)

// datagramFrontend is a scripted frontend that answers nothing over TCP.
type datagramFrontend struct {
	// toDrop is how many of the next Asks are lost.
	toDrop atomic.Int32
	// answered gets a value after each answer has been sent.
	answered chan struct{}
}

// dialDatagramFrontend returns a client whose session is known to use datagrams.
func dialDatagramFrontend(
	t *testing.T, options ...client.Option,
) (*client.Client, *datagramFrontend) {
	var socket net.PacketConn
	for socket == nil { // The port may be taken for UDP.
		listener := startScriptedFrontend(func(*fastlane.Session, fastlane.Frame) {})
		t.Cleanup(func() { listener.Close() })
		socket, _ = net.ListenPacket("udp", listener.Addr().String())
	}
	t.Cleanup(func() { socket.Close() })
	frontend := &datagramFrontend{answered: make(chan struct{}, 1000)}
	go frontend.serve(socket)
	c, err := client.Dial(t.Context(), []string{socket.LocalAddr().String()}, options...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	for !c.UsesDatagrams() {
		time.Sleep(time.Millisecond)
	}
	return c, frontend
}

func (d *datagramFrontend) serve(socket net.PacketConn) {
	var session fastlane.Session
	var in, out fastlane.Packet
	var issued uint64
	for {
		n, from, err := socket.ReadFrom(in.Bytes[:])
		if err != nil {
			return
		}
		f, _ := fastlane.Parse(in.Bytes[:n])
		if f.Kind == fastlane.Ping {
			socket.WriteTo(session.Seal(&out, fastlane.Frame{Kind: fastlane.Pong}), from)
		} else if d.toDrop.Add(-1) < 0 {
			issued += uint64(binary.LittleEndian.Uint32(f.Body))
			socket.WriteTo(session.Seal(&out, answerFrame(f.Serial, issued)), from)
			d.answered <- struct{}{}
		}
	}
}

type receiverFunc func()

func (r receiverFunc) Receive(uint64, client.Timestamp, error) { r() }

// occupyReader keeps the client's reading goroutine from running, as a busy process does.
func occupyReader(t *testing.T, c *client.Client) {
	isOccupied := make(chan struct{})
	c.Request(receiverFunc(func() {
		close(isOccupied)
		<-t.Context().Done()
	}), 0)
	<-isOccupied
}

func TestACallerReadsTheAnswerThatAnotherAwaits(t *testing.T) {
	c, frontend := dialDatagramFrontend(t, client.NeverRetry())
	occupyReader(t, c)
	var isAnswered atomic.Bool
	c.Request(receiverFunc(func() { isAnswered.Store(true) }), 0)
	<-frontend.answered
	<-frontend.answered
	for began := time.Now(); !isAnswered.Load(); {
		if time.Since(began) > 20*time.Second {
			t.Fatal("the answer lies unread")
		}
		briefly, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		c.Timestamp(briefly)
		cancel()
	}
}

func mustGetTimestamp(t *testing.T, c *client.Client) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := c.Timestamp(ctx); err != nil {
		t.Fatal(err)
	}
}

func TestTheTimerReadsAnAnswerThatIsOverdue(t *testing.T) {
	c, _ := dialDatagramFrontend(t)
	occupyReader(t, c)
	mustGetTimestamp(t, c)
}

// The first retry of each call is timed by the alarm, and the later ones by the Go timer.
func TestALoneCallersLostBatchesAreSentAgain(t *testing.T) {
	c, frontend := dialDatagramFrontend(t)
	for lost := range int32(4) {
		frontend.toDrop.Store(lost)
		mustGetTimestamp(t, c)
	}
}

func TestAnAnswersWaitInTheSocketIsTheClientsOwn(t *testing.T) {
	const lateBy = 20 * time.Millisecond
	observed := make(chan client.Observation, 1)
	c, frontend := dialDatagramFrontend(t, client.NeverRetry(),
		client.WithObserver(func(o client.Observation) { observed <- o }))
	for range 100 { // The kernel takes a moment to turn its stamps on.
		c.Request(receiverFunc(func() {
			c.Request(receiverFunc(func() {}), 0)
			<-frontend.answered
			<-frontend.answered
			time.Sleep(lateBy)
		}), 0)
		<-observed
		if o := <-observed; o.Unread >= lateBy && o.Unread < o.RoundTrip {
			return
		}
	}
	t.Error("no answer was known to have lain unread")
}

// lateLoop is an event loop that runs only when the test calls it.
type lateLoop struct {
	read     func()
	wake     func()
	wakeAt   atomic.Pointer[time.Time]
	settings atomic.Int32
}

func (l *lateLoop) Watch(_ int, read, wake func()) error {
	l.read = read
	l.wake = wake
	return nil
}

func (l *lateLoop) WakeAt(at time.Time) {
	l.wakeAt.Store(&at)
	l.settings.Add(1)
}

func (*lateLoop) Leave() {}

func TestALoopMayReadForAClientWithoutDatagrams(t *testing.T) {
	listener := startScriptedFrontend(func(*fastlane.Session, fastlane.Frame) {})
	defer listener.Close()
	loop := new(lateLoop)
	c, err := client.Dial(t.Context(), []string{listener.Addr().String()},
		client.WithoutDatagrams(), client.WithEventLoop(loop))
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	defer func() {
		if failure := recover(); failure != nil {
			t.Errorf("a needless read has panicked: %v", failure)
		}
	}()
	loop.read()
}

func TestRequestsSendNoRetriesPastALoopThatIsBehind(t *testing.T) {
	listener := startScriptedFrontend(func(*fastlane.Session, fastlane.Frame) {})
	defer listener.Close()
	loop := new(lateLoop)
	c, err := client.Dial(t.Context(), []string{listener.Addr().String()},
		client.WithoutDatagrams(), client.WithEventLoop(loop))
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	// News of the session may send the retry too, but seldom.
	for range 10 {
		c.Request(receiverFunc(func() {}), 0)
		time.Sleep(time.Until(*loop.wakeAt.Load()) + time.Millisecond)
		before := loop.settings.Load()
		wakeAt := loop.wakeAt.Load()
		isOverdue := !wakeAt.IsZero() && time.Since(*wakeAt) > 0
		c.Request(receiverFunc(func() {}), 0)
		if isOverdue && loop.settings.Load() == before {
			loop.wake()
			if loop.settings.Load() == before {
				t.Error("the loop's call has sent no retry")
			}
			return
		}
	}
	t.Error("each request sent the retry that was overdue")
}
