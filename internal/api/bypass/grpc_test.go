package bypass

// The bypass relies on behaviour of grpc-go that is no part of its API. Each test here checks one
// such assumption against plain grpc-go, so that an upgrade which breaks one says which. Until it
// is mended, members and relays can run with --no-bypass.

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
)

// reviewedGRPC is the version whose internal/transport was last read against this package.
const reviewedGRPC = "1.85.0"

func TestThisGRPCHasBeenReviewed(t *testing.T) {
	if grpc.Version != reviewedGRPC {
		t.Fatalf("grpc-go is now %s: run the tests of internal/api/bypass and internal/port, "+
			"read what changed in its flow control, pings and reading of frames, "+
			"and then set reviewedGRPC",
			grpc.Version)
	}
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// awaitFrame skips to the next frame of one type.
func awaitFrame[F http2.Frame](t *testing.T, framer *http2.Framer) F {
	t.Helper()
	for {
		next, err := framer.ReadFrame()
		if err != nil {
			t.Fatalf("grpc-go sent no %T: %v", *new(F), err)
		}
		if wanted, ok := next.(F); ok {
			return wanted
		}
	}
}

func framerOf(t *testing.T, conn net.Conn, err error) *http2.Framer {
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(30 * time.Second))
	return http2.NewFramer(conn, conn)
}

// The connection reads whole frames into a fixed buffer, and keeps its own table of headers.
func TestGRPCOffersNoLargerFramesOrHeaderTable(t *testing.T) {
	listener := listen(t)
	server := grpc.NewServer()
	go server.Serve(listener)
	t.Cleanup(server.Stop) // It waits for the handshake, so the connection is closed first.
	conn, err := net.Dial("tcp", listener.Addr().String())
	settings := awaitFrame[*http2.SettingsFrame](t, framerOf(t, conn, err))
	if size, set := settings.Value(http2.SettingMaxFrameSize); set && size > maxPayloadBytes {
		t.Errorf("grpc-go invites frames of %d bytes", size)
	}
	if size, set := settings.Value(http2.SettingHeaderTableSize); set && size > headerTableSize {
		t.Errorf("grpc-go invites a header table of %d bytes", size)
	}
	if size, set := settings.Value(http2.SettingInitialWindowSize); set && size > maxInboxBytes {
		t.Errorf("grpc-go invites %d bytes on a stream", size)
	}
}

// A probe that is not recognised is answered at once, which doubles the packets.
func TestGRPCProbesBandwidthWithTheKnownPing(t *testing.T) {
	listener := listen(t)
	client := dial(t, listener.Addr().String())
	go client.Tso(t.Context())
	conn, err := listener.Accept()
	framer := framerOf(t, conn, err)
	io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface)))
	framer.WriteSettings()
	id := awaitFrame[*http2.HeadersFrame](t, framer).StreamID
	var block bytes.Buffer
	headers := hpack.NewEncoder(&block)
	headers.WriteField(hpack.HeaderField{Name: ":status", Value: "200"})
	headers.WriteField(hpack.HeaderField{Name: "content-type", Value: "application/grpc"})
	framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true,
	})
	framer.WriteData(id, false, make([]byte, prefixBytes))
	if ping := awaitFrame[*http2.PingFrame](t, framer); string(ping.Data[:]) != bdpPing {
		t.Errorf("grpc-go probes with %q", ping.Data)
	}
}

// grpc-go must read through the wrapper, and not from the socket under it, and must hand the
// token in a CONTINUATION frame to the handler. Without the wrapper, the same handler still works.
func TestGRPCTakesTheBypassOnlyThroughItsListener(t *testing.T) {
	addr, _ := serve(t)
	open(t.Context(), t, dial(t, addr), true)

	listener := listen(t)
	server := grpc.NewServer()
	pdpb.RegisterPDServer(server, &echo{bypass: New(tsoMethod), ended: make(chan error, 1)})
	go server.Serve(listener)
	defer server.Stop()
	open(t.Context(), t, dial(t, listener.Addr().String()), false)
}
