package network

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestMain(m *testing.M) {
	err := Isolate()
	// Nobody would notice a skip in continuous integration.
	if errors.Is(err, ErrNoNamespaces) && os.Getenv("CI") != "true" {
		fmt.Println("skipped:", err)
		return
	}
	if err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// endpoint is a host with a UDP socket.
type endpoint struct {
	*Host
	conn *net.UDPConn
}

func newEndpoints(t testing.TB, count int) (*Network, []endpoint) {
	n, err := New()
	must(t, err)
	t.Cleanup(n.Close)
	endpoints := make([]endpoint, count)
	for i := range endpoints {
		e := &endpoints[i]
		e.Host, err = n.AddHost()
		must(t, err)
		must(t, e.Do(func() error {
			e.conn, err = net.ListenUDP("udp", &net.UDPAddr{Port: 7})
			return err
		}))
		t.Cleanup(func() { e.conn.Close() })
	}
	return n, endpoints
}

func (e endpoint) send(t testing.TB, to endpoint, number int) {
	datagram := binary.BigEndian.AppendUint32(nil, uint32(number))
	_, err := e.conn.WriteToUDPAddrPort(datagram, netip.AddrPortFrom(to.IP, 7))
	must(t, err)
}

// receive returns the numbers that arrive until there have been so many, or none for a while.
func (e endpoint) receive(most int, silence time.Duration) (numbers []int) {
	var datagram [4]byte
	for len(numbers) < most {
		_ = e.conn.SetReadDeadline(time.Now().Add(silence))
		_, err := e.conn.Read(datagram[:])
		if err != nil {
			break
		}
		numbers = append(numbers, int(binary.BigEndian.Uint32(datagram[:])))
	}
	return numbers
}

// burst fits a socket's default buffer even if every datagram is doubled.
const burst = 100

func (e endpoint) sendBurst(t testing.TB, to endpoint) {
	for i := range burst {
		e.send(t, to, i)
	}
}

func (e endpoint) mustReach(t *testing.T, to endpoint) {
	t.Helper()
	e.sendBurst(t, to)
	if got := to.receive(burst, time.Minute); len(got) != burst {
		t.Fatalf("%d of %d datagrams from %v reached %v", len(got), burst, e.IP, to.IP)
	}
}

func TestEachImpairmentHitsItsLinkAndNoOther(t *testing.T) {
	const ms = time.Millisecond
	all := func(got []int, _ time.Duration) bool { return len(got) == burst }
	none := func(got []int, _ time.Duration) bool { return len(got) == 0 }
	some := func(got []int, _ time.Duration) bool { return len(got) > 15 && len(got) < 85 }
	takes := func(least time.Duration) func([]int, time.Duration) bool {
		return func(got []int, took time.Duration) bool {
			return all(got, took) && slices.IsSorted(got) && took >= least
		}
	}
	for name, test := range map[string]struct {
		how  Impairment
		most int
		ok   func(got []int, took time.Duration) bool
	}{
		"cut":             {Cut, 1, none},
		"blocked":         {Impairment{BlockUDP: true}, 1, none},
		"blocked, queued": {Impairment{BlockUDP: true, Delay: 1}, 1, none},
		"lossy":           {Impairment{Loss: 0.5}, burst, some},
		"lossy, queued":   {Impairment{Loss: 0.5, Delay: 1}, burst, some},
		"slow":            {Impairment{Delay: 200 * ms}, burst, takes(200 * ms)},
		// A datagram has 256 bits with its headers.
		"capped": {Impairment{BitsPerSecond: 256 * burst / 0.08}, burst, takes(80 * ms)},
		"duplicated": {Impairment{Duplicate: 1}, 2 * burst, func(got []int, _ time.Duration) bool {
			return len(got) == 2*burst
		}},
		"reordered": {Impairment{Reorder: 0.5}, burst, func(got []int, took time.Duration) bool {
			return all(got, took) && !slices.IsSorted(got)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n, hosts := newEndpoints(t, 3)
			a := hosts[0]
			b := hosts[1]
			c := hosts[2]
			mend, err := n.Impair(test.how, Links{[]*Host{a.Host}, []*Host{b.Host}})
			must(t, err)
			b.mustReach(t, a)
			a.mustReach(t, c)
			c.mustReach(t, b)
			if forwarded, _ := n.Forwarded(); forwarded > 0 {
				t.Errorf("%d packets of healthy links went through a forwarder", forwarded)
			}

			silence := time.Minute
			if test.how.Loss > 0 || test.how.BlockUDP {
				silence = 2 * time.Second // Nothing else shows that the rest will not come.
			}
			began := time.Now()
			a.sendBurst(t, b)
			got := b.receive(test.most, silence)
			if took := time.Since(began); !test.ok(got, took) {
				t.Errorf("after %v, these had arrived: %v", took, got)
			}
			must(t, mend())
			a.mustReach(t, b)
		})
	}
}

func TestTCPPassesABlockOfUDPAndSuffersTheDelay(t *testing.T) {
	const delay = 50 * time.Millisecond
	n, hosts := newEndpoints(t, 1)
	links := Between([]*Host{n.Home}, []*Host{hosts[0].Host})
	_, err := n.Impair(Impairment{BlockUDP: true}, links...)
	must(t, err)
	var listener net.Listener
	must(t, hosts[0].Do(func() error {
		listener, err = net.Listen("tcp", hosts[0].IP.String()+":0")
		return err
	}))
	defer listener.Close()
	conn, err := n.Home.Dial(t.Context(), listener.Addr().String())
	must(t, err)
	defer conn.Close()
	accepted, err := listener.Accept()
	must(t, err)
	defer accepted.Close()
	go io.Copy(accepted, accepted)

	// The connection is open already, and its message fills many packets.
	_, err = n.Impair(Impairment{Delay: delay}, links...)
	must(t, err)
	message := make([]byte, 10_000)
	began := time.Now()
	_, err = conn.Write(message)
	must(t, err)
	_, err = io.ReadFull(conn, message)
	must(t, err)
	if took := time.Since(began); took < 2*delay {
		t.Errorf("the echo took %v", took)
	}
}

// The sender's thread does the receiver's part of the kernel's work too, so its CPU time is the
// whole cost of a packet, even on a busy machine.
func BenchmarkPacket(b *testing.B) {
	for _, path := range []string{"loopback", "healthy", "lossy"} {
		b.Run(path, func(b *testing.B) {
			n, hosts := newEndpoints(b, 2)
			from := hosts[0]
			to := hosts[1]
			switch path {
			case "loopback":
				to = from
			case "lossy":
				_, err := n.Impair(Impairment{Loss: 0.01}, Links{n.Hosts(), n.Hosts()})
				must(b, err)
			}
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			var before, after unix.Timespec
			must(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before))
			for b.Loop() {
				from.send(b, to, 0)
			}
			must(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after))
			b.ReportMetric(float64(after.Nano()-before.Nano())/float64(b.N), "cpu-ns/op")
		})
	}
}
