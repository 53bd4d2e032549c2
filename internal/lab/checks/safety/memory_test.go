package safety

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"golang.org/x/net/http2"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/hostile"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/onekey"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// peakMegabytes is the most memory that a process has ever had.
//
//suite:real It measures a process's memory.
func peakMegabytes(t *testing.T, n *cluster.Node) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.Pid()))
	labtest.Must(t, err)
	peak := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]
	kilobytes, err := strconv.Atoi(string(peak))
	labtest.Must(t, err)
	return kilobytes >> 10
}

// unfinishedCalls is a connection that begins requests of 16 MB and ends none.
type unfinishedCalls struct {
	framer *http2.Framer
	// widened gets the ID of each request that the server lets in whole. It ends with the
	// connection.
	widened chan uint32
	nextID  uint32
	// mayHoldBack is set for a storage node, which can leave a request waiting instead.
	mayHoldBack bool
	sentChunks  map[uint32]int
}

func openUnfinishedCalls(t *testing.T, dialer port.Dialer, n *cluster.Node) *unfinishedCalls {
	var conn net.Conn
	labtest.Await(t, func() (err error) {
		conn, err = dialer.Dial(t.Context(), n.Addr)
		return err
	})
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(labtest.Timeout))
	conn.Write([]byte(http2.ClientPreface))
	u := &unfinishedCalls{
		framer: http2.NewFramer(conn, conn), widened: make(chan uint32, 1024), nextID: 1,
		mayHoldBack: strings.HasPrefix(n.Name, "store"), sentChunks: map[uint32]int{},
	}
	u.framer.WriteSettings()
	go func() {
		defer close(u.widened)
		for f, err := u.framer.ReadFrame(); err == nil; f, err = u.framer.ReadFrame() {
			update, ok := f.(*http2.WindowUpdateFrame)
			if ok && update.StreamID != 0 && update.Increment > 8<<20 {
				u.widened <- update.StreamID
			}
		}
	}()
	return u
}

// begin ignores errors, since the server may close the connection at any moment.
func (u *unfinishedCalls) begin(method string) {
	id := u.nextID
	u.nextID += 2
	u.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: id, BlockFragment: hostile.HeaderBlock(method), EndHeaders: true,
	})
	u.framer.WriteData(id, false, binary.BigEndian.AppendUint32([]byte{0}, 1<<24-1))
	for {
		var heldBack <-chan time.Time
		if u.mayHoldBack {
			heldBack = time.After(50 * time.Millisecond)
		}
		select {
		case letIn, isOpen := <-u.widened:
			if isOpen {
				u.sendUpTo(letIn, 1000) // It may be an earlier one, that was only late.
			}
			if !isOpen || letIn == id {
				return
			}
		case <-heldBack:
			u.sendUpTo(id, 63) // A stream's first window takes so many.
			return
		}
	}
}

func (u *unfinishedCalls) sendUpTo(id uint32, chunks int) {
	chunk := make([]byte, 16384)
	for ; u.sentChunks[id] < chunks; u.sentChunks[id]++ {
		if u.framer.WriteData(id, false, chunk) != nil {
			return
		}
	}
}

// A gateway begins 150 requests of 16 MB, which are 2.4 GB in all, on one connection or on many.
func TestOneGatewayConnectionFillsAMembersMemory(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Relays: 1, Stores: 1})
	gateway := guest(t, c, trust.Gateway, "gw")
	for _, target := range []struct {
		node   *cluster.Node
		method string
		// allowedMB is the growth that one connection may cause, and then fifty.
		allowedMB [2]int
	}{
		{labtest.Leader(t, c), "/pdpb.PD/GetMembers", [2]int{200, 700}},
		{c.Relays[0], "/pdpb.PD/GetRegion", [2]int{200, 700}},
		{c.Stores[0], "/tikvpb.Tikv/KvPrewrite", [2]int{400, 700}},
	} {
		before := peakMegabytes(t, target.node)
		for i, conns := range []int{1, 50} {
			for range conns {
				calls := openUnfinishedCalls(t, gateway, target.node)
				for range 150 / conns {
					calls.begin(target.method)
				}
			}
			grown := peakMegabytes(t, target.node) - before
			t.Logf("%d connections made %s grow by %d MB", conns, target.node.Name, grown)
			if grown > target.allowedMB[i] {
				t.Fatalf("that is over %d MB", target.allowedMB[i])
			}
		}
	}
	_, err := guestGateway(t, c, "gw").Timestamp(labtest.Context(t))
	labtest.Must(t, err)
}

// unreadCalls makes unary calls on a connection that never lets an answer's data through.
func unreadCalls(
	t *testing.T, dialer port.Dialer, n *cluster.Node, method string, request []byte, calls int,
) {
	conn, err := dialer.Dial(t.Context(), n.Addr)
	labtest.Must(t, err)
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(labtest.Timeout))
	go io.Copy(io.Discard, conn)
	out := bufio.NewWriterSize(conn, 1<<20)
	out.WriteString(http2.ClientPreface)
	framer := http2.NewFramer(out, nil)
	framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	message := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(request))), request...)
	for i := range calls {
		id := uint32(2*i + 1)
		framer.WriteHeaders(http2.HeadersFrameParam{
			StreamID: id, BlockFragment: hostile.HeaderBlock(method), EndHeaders: true,
		})
		framer.WriteData(id, true, message)
	}
	out.Flush()
}

// A gateway asks for 16,000 answers that it never reads. They are 4 GB if each is just below the
// size of a large reply, and 112 GB if each is 7 MiB. Those of 33 KiB are within its limit, but
// grpc-go's own pool would give each a buffer of 1 MiB.
func TestUnreadAnswersDoNotFillAStorageNode(t *testing.T) {
	for _, valueBytes := range []int{33 << 10, 250 << 10, 7 << 20} {
		t.Run(fmt.Sprint(valueBytes), func(t *testing.T) {
			c := labtest.Start(t, cluster.Config{TLS: true, Members: 1, Stores: 1})
			honest := newRequester(t, c, trust.Gateway)
			node, route := honest.leaderOf("x")
			key := []byte("x")
			at := onekey.Replica{Node: node, Route: route}
			value := make([]byte, valueBytes)
			labtest.Must(t, honest.keys().Put(labtest.Context(t), at, key, value))
			get := &kvrpcpb.GetRequest{Context: route, Key: key, Version: honest.timestamp()}
			request, err := get.Marshal()
			labtest.Must(t, err)

			before := peakMegabytes(t, c.Stores[0])
			thief := guest(t, c, trust.Gateway, "thief")
			for range 4 {
				unreadCalls(t, thief, c.Stores[0], "/tikvpb.Tikv/KvGet", request, 4000)
			}
			// Up to 1,400 MB was measured, most of it garbage.
			const allowedMB = 2500
			var grown int
			for end := time.Now().Add(10 * time.Second); time.Now().Before(end); {
				time.Sleep(50 * time.Millisecond)
				grown = peakMegabytes(t, c.Stores[0]) - before
				if grown > allowedMB {
					c.Stores[0].Kill()
					t.Fatalf("the node grew by %d MB", grown)
				}
			}
			t.Logf("the node grew by %d MB", grown)
			var answer *kvrpcpb.GetResponse
			// A starved node loses its connections to gRPC's keepalive.
			labtest.Await(t, func() error {
				answer, err = node.KvGet(labtest.Context(t), get)
				return err
			})
			if len(answer.GetValue()) != valueBytes {
				t.Errorf("an honest read got %d bytes: %v", len(answer.GetValue()), err)
			}
		})
	}
}
