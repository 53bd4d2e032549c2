//go:build !linux

package client

import (
	"errors"
	"net"
	"net/netip"
)

// socket is the portable form of the one in socket_linux.go.
type socket struct{ *net.UDPConn }

func newSocket(conn *net.UDPConn, isPolled bool) (*socket, error) {
	if isPolled {
		conn.Close()
		return nil, errors.New("a polled client needs Linux: leave out the option Polled")
	}
	return &socket{conn}, nil
}

// send may lose the datagram, as the network may.
func (s *socket) send(datagram []byte, to netip.AddrPort) {
	_, _ = s.WriteToUDPAddrPort(datagram, to)
}

// receive reads into buffer until the socket is closed.
func (s *socket) receive(buffer []byte, take func(n int) (more bool)) {
	for {
		n, err := s.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		take(n)
	}
}

// tryReceive finds nothing, since package net cannot read without waiting.
func (s *socket) tryReceive([]byte) (n int, ok bool) { return 0, false }

// descriptor is never called, since only a polled client has an EventLoop.
func (s *socket) descriptor() int { return -1 }
