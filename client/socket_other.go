//go:build !linux

package client

import (
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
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

// readUnlessWatched starts a goroutine that reads until the socket is closed.
func (s *socket) readUnlessWatched(take func(_ *fastlane.Packet, n int, arrived time.Time)) {
	go func() {
		for packet := new(fastlane.Packet); ; {
			n, err := s.Read(packet.Bytes[:])
			if errors.Is(err, net.ErrClosed) {
				return
			}
			take(packet, n, time.Time{})
		}
	}()
}

// tryReceive finds nothing, since package net cannot read without waiting.
func (s *socket) tryReceive([]byte) (n int, arrived time.Time, ok bool) { return 0, arrived, false }

// descriptor gives an event loop nothing to watch.
func (s *socket) descriptor() int { return -1 }
