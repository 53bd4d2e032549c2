// Package bypass carries the messages of one streaming gRPC method around grpc-go, on connections
// that grpc-go goes on serving.
//
// A stock PD client sends each batch of timestamp requests as a message of about 20 bytes on a
// stream. For messages that small, grpc-go's queues, pools and goroutines cost more than the kernel
// does (journal/stock-client.md). Replacing grpc-go would mean writing all of HTTP/2. So a thin
// layer under it takes that stream's DATA frames out of the connection, and puts the answers in.
// All else stays with grpc-go: headers, authorisation, status, keepalive and every other call.
//
// The hard part is flow control. The client has one window for the whole connection, and grpc-go
// does not know about the bytes that we send and receive. conn therefore keeps the true account,
// and adjusts the WINDOW_UPDATE frames that pass through it. This depends on details of grpc-go,
// which grpc_test.go checks.
package bypass

import (
	"context"
	"net"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// Bypass belongs to one method, whose handler must go through Serve wherever Listener is used.
type Bypass struct {
	method string
	// streams maps a token to its *stream. grpc-go does not tell a handler which HTTP/2 stream it
	// serves, so the connection adds a token to the request's headers. The token is random, so a
	// client cannot name another client's stream.
	streams sync.Map
}

const tokenHeader = "meridian-bypass"

// New returns a bypass for a method, named as in "/pdpb.PD/Tso". Its messages must be small, and
// have the methods that gogo/protobuf generates.
func New(method string) *Bypass { return &Bypass{method: method} }

// Listener wraps a gRPC server's listener. Its connections must carry plain HTTP/2, so any TLS must
// be below it.
func (b *Bypass) Listener(l net.Listener) net.Listener { return listener{l, b} }

type listener struct {
	net.Listener
	bypass *Bypass
}

func (l listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newConn(raw, l.bypass), nil
}

// Serve calls handle with the stream on which the call's messages really arrive. That is call
// itself if they are not bypassed.
func (b *Bypass) Serve(call grpc.ServerStream, handle func(grpc.ServerStream) error) error {
	tokens := metadata.ValueFromIncomingContext(call.Context(), tokenHeader)
	if len(tokens) == 0 {
		return handle(call)
	}
	found, ok := b.streams.LoadAndDelete(tokens[len(tokens)-1])
	if !ok {
		return errEnded
	}
	s := found.(*stream)
	s.ServerStream = call
	defer s.end()
	defer context.AfterFunc(call.Context(), s.end)()
	return handle(s)
}
