package main

import (
	"crypto/tls"
	endian "encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ledgerline/meridian/client/fastlane"
)

// interposer is a falseFrontend that knows which request each answer is for.
type interposer struct {
	addr string
	// from is the address from which it calls the honest server, or nil for any.
	from net.Addr
	// changeRequest may be nil. Both return the new body of a frame.
	changeRequest func(request fastlane.Frame) []byte
	changeAnswer  func(request, answer fastlane.Frame) []byte
	// While hidesMembers is set, it passes on no Call and no tunnel.
	hidesMembers atomic.Bool
}

// interpose has p serve under a holder's certificate, in front of an honest server.
func (l *lab) interpose(p *interposer, holder string, honest *machine) {
	config := l.tlsConfig(holder)
	listener := l.listenAs(holder)
	p.addr = listener.Addr().String()
	go acceptAll(listener, func(caller net.Conn) { p.serve(caller, honest.addr(), config) })
}

func acceptAll(listener net.Listener, serve func(net.Conn)) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go serve(conn)
	}
}

// exchangeID pairs a request with its answer. Asks and calls have separate serials.
type exchangeID struct {
	isAsk  bool
	serial uint64
}

func (p *interposer) serve(caller net.Conn, addr string, config *tls.Config) {
	defer caller.Close()
	magic := make([]byte, len(fastlane.Magic))
	_, err := io.ReadFull(caller, magic)
	isSession := string(magic) == fastlane.Magic
	if err != nil || (!isSession && p.hidesMembers.Load()) {
		return
	}
	server, err := tls.DialWithDialer(&net.Dialer{LocalAddr: p.from}, "tcp", addr, config)
	if err != nil {
		return
	}
	defer server.Close()
	_, _ = server.Write(magic)
	if !isSession {
		go io.Copy(server, caller)
		_, _ = io.Copy(caller, server)
		return
	}
	var requests sync.Map
	go copyFrames(server, caller, func(f fastlane.Frame) ([]byte, bool) {
		switch f.Kind {
		case fastlane.Ask, fastlane.Lookup, fastlane.Feed:
			requests.Store(exchangeID{f.Kind == fastlane.Ask, f.Serial}, f)
			if p.changeRequest != nil {
				return p.changeRequest(f), true
			}
		}
		return f.Body, f.Kind != fastlane.Call || !p.hidesMembers.Load()
	})
	copyFrames(caller, server, func(f fastlane.Frame) ([]byte, bool) {
		if f.Kind != fastlane.Answer && f.Kind != fastlane.Result {
			return f.Body, true
		}
		request, isKnown := requests.LoadAndDelete(exchangeID{f.Kind == fastlane.Answer, f.Serial})
		if !isKnown {
			return f.Body, !p.hidesMembers.Load()
		}
		return p.changeAnswer(request.(fastlane.Frame), f), true
	})
}

func copyFrames(to, from net.Conn, change func(fastlane.Frame) (body []byte, isSent bool)) {
	defer to.Close()
	for {
		var size uint16
		err := endian.Read(from, endian.LittleEndian, &size)
		encoded := make([]byte, size)
		if _, cut := io.ReadFull(from, encoded); err != nil || cut != nil {
			return
		}
		frame, _ := fastlane.Parse(encoded)
		header := encoded[:len(encoded)-len(frame.Body)]
		if body, isSent := change(frame); isSent {
			length := endian.LittleEndian.AppendUint16(nil, uint16(len(header)+len(body)))
			_, _ = to.Write(slices.Concat(length, header, body))
		}
	}
}
