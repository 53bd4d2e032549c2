// Package bypass carries the messages of one streaming gRPC method around grpc-go, on connections that
// grpc-go goes on serving.
//
// A stock PD client sends every timestamp request to the leader, as a message of 20 bytes on a stream. For
// those, grpc-go's queues, pools and goroutines cost more than the kernel does (journal/stock-client.md).
// So a thin layer under it takes the stream's DATA frames out of the connection, and puts the answers in.
// All else stays with grpc-go: headers, rights, status, keepalive and every other call.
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
	// streams maps a ticket to its *stream. grpc-go does not tell a handler which HTTP/2 stream it serves,
	// so the connection adds a ticket to the request's headers. It is random, so a client cannot name another's.
	streams sync.Map
}

const ticketHeader = "meridian-bypass"

// New returns a bypass for a method, named as in "/pdpb.PD/Tso". Its messages must be small, and have the
// methods that gogo/protobuf generates.
func New(method string) *Bypass { return &Bypass{method: method} }

// Listener wraps a gRPC server's listener, whose connections must be past any TLS.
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

// Serve gives handle the stream on which the call's messages really come: call itself, if they are not bypassed.
func (b *Bypass) Serve(call grpc.ServerStream, handle func(grpc.ServerStream) error) error {
	tickets := metadata.ValueFromIncomingContext(call.Context(), ticketHeader)
	if len(tickets) == 0 {
		return handle(call)
	}
	found, ok := b.streams.LoadAndDelete(tickets[len(tickets)-1])
	if !ok {
		return errEnded
	}
	s := found.(*stream)
	s.ServerStream = call
	defer s.end()
	defer context.AfterFunc(call.Context(), s.end)()
	return handle(s)
}
