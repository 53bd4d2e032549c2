package drill

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/fastlane"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/oracle"
)

// rawLane is a session that sends whatever it is told to.
type rawLane struct {
	*fastlane.Line
	socket *net.UDPConn
	ended  chan error
}

func openLane(t *testing.T, addr string) *rawLane {
	socket, err := net.ListenUDP("udp", nil)
	labtest.Must(t, err)
	t.Cleanup(func() { socket.Close() })
	lane := &rawLane{socket: socket, ended: make(chan error, 1000)}
	caller := fastlane.Caller{
		Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		},
		Join: func(uint64) error { return nil }, Receive: func(*fastlane.Link, fastlane.Frame) {},
		Changed: func(_ *fastlane.Link, err error) { lane.ended <- err }, MaxBackoff: time.Second,
	}
	link := caller.Link(t.Context(), addr)
	for <-lane.ended != nil {
	}
	lane.Line = link.Line()
	return lane
}

func askFor(serial uint64, count uint32) fastlane.Frame {
	return fastlane.Frame{Kind: fastlane.Ask, Serial: serial, Body: binary.LittleEndian.AppendUint32(nil, count)}
}

func (l *rawLane) send(f fastlane.Frame) {
	l.socket.WriteToUDPAddrPort(l.Seal(new(fastlane.Packet), f), l.To)
}

// answersUntil asks from a serial on until one of those is answered, and counts the answers to each earlier one.
func (l *rawLane) answersUntil(t *testing.T, serial uint64) map[uint64]int {
	answers, buffer := map[uint64]int{}, make([]byte, fastlane.MaxDatagram)
	for next, ctx := serial, labtest.Context(t); ctx.Err() == nil; next++ {
		l.send(askFor(next, 1))
		l.socket.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
		for n, err := l.socket.Read(buffer); err == nil; n, err = l.socket.Read(buffer) {
			if f, _ := fastlane.Parse(buffer[:n]); f.Serial >= serial {
				return answers
			} else {
				answers[f.Serial]++
			}
		}
	}
	t.Fatal("the session gets no answer")
	return nil
}

func TestBadFramesCostOnlyTheirOwnSession(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Members: 1})
	addr := c.Members[0].Addr
	bystander := openLane(t, addr)

	for says, f := range map[string]fastlane.Frame{
		"out of range":      askFor(1, 0),
		"ask for 1 to":      askFor(1, 1<<32-1),
		"unexpected frame":  {Kind: fastlane.Poll, Body: make([]byte, 4)},
		"with 3 bytes":      {Kind: fastlane.Ask, Body: make([]byte, 3)},
		"bytes, not 400":    {Kind: fastlane.Ask, Body: make([]byte, 400-18)},
		"frame of kind 200": {Kind: 200},
	} {
		lane := openLane(t, addr)
		lane.Send(f)
		if err := <-lane.ended; !errors.Is(err, fastlane.ErrRefused) || !strings.Contains(err.Error(), says) {
			t.Errorf("%+v got %v, want %q", f.Kind, err, says)
		}
	}

	conn, err := net.Dial("tcp", addr)
	labtest.Must(t, err)
	defer conn.Close()
	io.WriteString(conn, fastlane.Magic+string([]byte{18, 0, fastlane.Version + 1}))
	if reply, _ := io.ReadAll(conn); !strings.Contains(string(reply), "upgrade the older side") {
		t.Errorf("a newer version got %q", reply)
	}

	random, to := rand.NewChaCha8([32]byte{}), netip.MustParseAddrPort(addr)
	for size := range 400 {
		junk := make([]byte, size)
		random.Read(junk)
		bystander.socket.WriteToUDPAddrPort(junk, to)
		if size > 10 {
			junk[0] = fastlane.Version
			bystander.socket.WriteToUDPAddrPort(junk, to)
		}
	}
	bystander.answersUntil(t, 1)
	for range 3 {
		bystander.send(askFor(1000, 1))
	}
	bystander.send(askFor(1001, 0))
	if answers := bystander.answersUntil(t, 1002); answers[1000] != 1 || answers[1001] != 0 {
		t.Errorf("a replayed request, and one for nothing, got %v", answers)
	}
}

func TestAGreedyGatewayTakesNeitherTheTimeNorTheDoor(t *testing.T) {
	c := labtest.Start(t, cluster.Config{})
	ctx, stop := context.WithCancel(labtest.Context(t))
	defer stop()
	greedy := openLane(t, labtest.Leader(t, c).Addr)
	go func() {
		for serial := uint64(1); ctx.Err() == nil; serial++ {
			greedy.send(askFor(serial, oracle.MaxCount))
		}
	}()
	modest, err := client.Dial(ctx, []string{greedy.To.String()}, client.Pinned())
	labtest.Must(t, err)
	defer modest.Close()
	for range 2000 {
		ts, err := modest.Timestamp(ctx)
		if labtest.Must(t, err); time.Until(ts.Time()) > 5*time.Second {
			t.Fatalf("time has been pushed %v ahead", time.Until(ts.Time()))
		}
	}
}
