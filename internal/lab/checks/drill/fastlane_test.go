package drill

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// rawLane is a session that sends whatever it is told to.
type rawLane struct {
	*fastlane.CallerSession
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
		CheckCluster: func(uint64) error { return nil },
		Receive:      func(*fastlane.Link, fastlane.Frame) {},
		Changed:      func(_ *fastlane.Link, err error) { lane.ended <- err },
		MaxBackoff:   time.Second,
	}
	link := caller.Link(t.Context(), addr)
	for <-lane.ended != nil {
	}
	lane.CallerSession = link.Session()
	return lane
}

func askFor(serial uint64, count uint32) fastlane.Frame {
	return fastlane.Frame{
		Kind:   fastlane.Ask,
		Serial: serial,
		Body:   binary.LittleEndian.AppendUint32(nil, count),
	}
}

func (l *rawLane) send(f fastlane.Frame) {
	l.socket.WriteToUDPAddrPort(l.Seal(new(fastlane.Packet), f), l.To)
}

// answersUntil asks from a serial on until one of those is answered, and counts the answers to each
// earlier one.
func (l *rawLane) answersUntil(t *testing.T, serial uint64) map[uint64]int {
	answers := map[uint64]int{}
	buffer := make([]byte, fastlane.MaxDatagram)
	for next, ctx := serial, labtest.Context(t); ctx.Err() == nil; next++ {
		l.send(askFor(next, 1))
		l.socket.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
		for n, err := l.socket.Read(buffer); err == nil; n, err = l.socket.Read(buffer) {
			f, _ := fastlane.Parse(buffer[:n])
			if f.Kind == fastlane.Gone && f.Session != l.ID {
				continue // Junk can look like a request of an unknown session.
			}
			if f.Serial >= serial {
				return answers
			}
			answers[f.Serial]++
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
		err := <-lane.ended
		if !errors.Is(err, fastlane.ErrRefused) || !strings.Contains(err.Error(), says) {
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

	random := rand.NewChaCha8([32]byte{})
	to := netip.MustParseAddrPort(addr)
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

//suite:quiet
func TestAGreedyGatewayGetsOnlyItsShare(t *testing.T) {
	labtest.Must(t, checkGreedyGateway(t, labtest.Start(t, cluster.Config{})))
}

var errOverShare = errors.New("the greedy gateway took more than its share")

// checkGreedyGateway floods eight sessions with the largest requests. Together they must get no
// more than the 64 million timestamps a second that one identity may have.
//
//suite:real Its callers run flat out, which is real load.
func checkGreedyGateway(t *testing.T, c *cluster.Cluster) error {
	ctx, stop := context.WithCancel(labtest.Context(t))
	defer stop()
	leader := labtest.Leader(t, c).Addr
	began := time.Now()
	var taken atomic.Int64
	for i := range 8 {
		greedy := openLane(t, leader)
		go func() {
			for serial := uint64(1); ctx.Err() == nil; serial++ {
				greedy.send(askFor(serial, timestamp.MaxCount))
				if i > 0 {
					time.Sleep(time.Millisecond) // One session at full speed is load enough.
				}
			}
		}()
		go greedy.countAnswers(&taken, timestamp.MaxCount)
	}
	modest, err := client.Dial(ctx, []string{leader}, client.Pinned())
	labtest.Must(t, err)
	defer modest.Close()
	for i := 0; i < 2000 || time.Since(began) < 3*time.Second; i++ {
		ts, err := modest.Timestamp(ctx)
		labtest.Must(t, err)
		if ahead := time.Until(ts.Time()); ahead > 5*time.Second {
			return fmt.Errorf("time has been pushed %v ahead", ahead)
		}
		const (
			sharePerS = 64e6
			burst     = 8e6
		)
		got := float64(taken.Load())
		if passed := time.Since(began); got > sharePerS*passed.Seconds()+burst {
			return fmt.Errorf("%w: %.0f million timestamps in %v", errOverShare, got/1e6, passed)
		}
	}
	if taken.Load() == 0 {
		return errors.New("the greedy gateway got nothing")
	}
	return nil
}

func (l *rawLane) countAnswers(total *atomic.Int64, each int64) {
	buffer := make([]byte, fastlane.MaxDatagram)
	for n, err := l.socket.Read(buffer); err == nil; n, err = l.socket.Read(buffer) {
		if f, _ := fastlane.Parse(buffer[:n]); f.Kind == fastlane.Answer {
			total.Add(each)
		}
	}
}

//suite:quiet
func TestTheGreedyGatewayTestFailsWithoutTheLimit(t *testing.T) {
	noLimit := mutant.Edit{
		File: "internal/tso/frontend/share.go", Old: "debt > maxDebt", New: "debt > 1<<62",
	}
	c := labtest.Start(t, cluster.Config{Binary: mutant.Binary(t, noLimit)})
	if err := checkGreedyGateway(t, c); !errors.Is(err, errOverShare) {
		t.Errorf("without the limit, the check found %v", err)
	}
}
