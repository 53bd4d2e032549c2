package client_test

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
)

// manualLoop is an EventLoop that reads only when a test says so.
type manualLoop struct{ read func() }

func (l *manualLoop) WakeAt(time.Time) {}

func (l *manualLoop) Watch(_ int, read, _ func()) error {
	l.read = read
	return nil
}

// offerErrands opens one session, and answers nothing over its connection.
func offerErrands(listener net.Listener) {
	conn, err := listener.Accept()
	if err != nil {
		return
	}
	defer conn.Close()
	io.ReadFull(conn, make([]byte, len(fastlane.Magic)))
	session, _, err := fastlane.Accept(conn)
	session.Features = fastlane.FeatureCalls | fastlane.FeatureLookups |
		fastlane.FeatureLookupErrands
	session.Welcome(1)
	for err == nil {
		_, err = session.Read()
	}
}

// An edge-triggered loop is told once, however many datagrams have arrived.
func TestRoutesThatLieBehindAnAnswerAreRead(t *testing.T) {
	var socket net.PacketConn
	for socket == nil { // The port may be taken for UDP.
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		go offerErrands(listener)
		socket, _ = net.ListenPacket("udp", listener.Addr().String())
	}
	defer socket.Close()
	var caller net.Addr
	await := func(kind fastlane.Kind) (serial uint64) {
		for datagram := make([]byte, fastlane.MaxDatagram); ; {
			n, from, err := socket.ReadFrom(datagram)
			if err != nil {
				t.Fatal(err)
			}
			caller = from
			if f, _ := fastlane.Parse(datagram[:n]); f.Kind == kind {
				return f.Serial
			}
		}
	}
	send := func(f fastlane.Frame) {
		socket.WriteTo(new(fastlane.Session).Seal(new(fastlane.Packet), f), caller)
	}
	loop := new(manualLoop)
	addrs := []string{socket.LocalAddr().String()}
	c, err := client.Dial(t.Context(), addrs, client.WithEventLoop(loop), client.NeverRetry())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	send(fastlane.Frame{Kind: fastlane.Pong, Serial: await(fastlane.Ping)})
	for !c.UsesDatagrams() {
		loop.read()
	}
	time.Sleep(50 * time.Millisecond) // A new client reads on after every answer.

	found := make(chan error, 1)
	go func() {
		_, err := c.NewRouter().Refresh(t.Context(), []byte("key"))
		found <- err
	}()
	errand := await(fastlane.Lookup)
	if err := c.Request(receiverFunc(func() {}), 0); err != nil {
		t.Fatal(err)
	}
	if !c.ReadsOnAfter(answerFrame(await(fastlane.Ask), 1)) {
		t.Error("routes that came with that answer would lie unread")
	}
	answer := fastlane.BeginLookupAnswer(nil, fastlane.LookupAnswered)
	answer = fastlane.AppendRoute(answer, 1, 1, 1, nil, nil, 1)
	answer = fastlane.AppendReplica(answer, 2, 3, "node:1")
	send(fastlane.Frame{
		Kind: fastlane.Routes, Serial: errand, Body: fastlane.AppendRoutes(nil, 0, answer),
	})
	for len(found) == 0 {
		loop.read()
		time.Sleep(time.Millisecond)
	}
	if err := <-found; err != nil {
		t.Error(err)
	}
}
