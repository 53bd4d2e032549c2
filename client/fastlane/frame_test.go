package fastlane

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"
)

func TestASealedDatagramCannotBeChangedOrRead(t *testing.T) {
	key, _ := newSeal(bytes.Repeat([]byte{7}, 16))
	session := &Session{ID: 9, in: key, out: key}
	secret := []byte("12345678")
	sealed := slices.Clone(session.Seal(new(Packet), Frame{Kind: Answer, Serial: 3, Body: secret}))
	opens := func(datagram []byte) bool {
		p := new(Packet)
		f, ok := Parse(p.Bytes[:copy(p.Bytes[:], datagram)])
		return ok && session.Open(p, &f)
	}
	if !opens(sealed) || bytes.Contains(sealed, secret) {
		t.Fatal("it does not open, or is not sealed")
	}
	for bit := range 8 * len(sealed) {
		changed := slices.Clone(sealed)
		changed[bit/8] ^= 1 << (bit % 8)
		if opens(changed) || opens(sealed[:bit/8]) {
			t.Fatalf("it opens with bit %d changed, or cut there", bit)
		}
	}
}

func FuzzReplays(f *testing.F) {
	f.Add([]byte{1, 3, 2, 2, 200, 3, 137, 136, 200})
	f.Fuzz(func(t *testing.T, serials []byte) {
		var r ReplayWindow
		var highest byte
		seen := map[byte]bool{}
		for _, serial := range serials {
			want := !seen[serial] && int(highest)-int(serial) < 64
			if r.Fresh(uint64(serial)) != want {
				t.Fatalf("serial %d of %v: fresh should be %v", serial, serials, want)
			}
			seen[serial] = true
			highest = max(highest, serial)
		}
	})
}

func FuzzRoster(f *testing.F) {
	f.Add(AppendFrontends(nil, Frontend{Addr: "a:1", Zone: "east"}, Frontend{Addr: "b:1"}))
	f.Add(AppendFrontends(nil, Frontend{Addr: "a:1", Flags: IsMember, Loops: 2, Messages: 3},
		Frontend{Addr: "b:2", Loops: 1}))
	f.Fuzz(func(t *testing.T, body []byte) {
		frontends, ok := ParseFrontends(nil, body)
		again, _ := ParseFrontends(nil, AppendFrontends(nil, frontends...))
		if !slices.Equal(frontends, again) || (!ok && len(frontends) > 0) {
			t.Fatalf("%v became %v", frontends, again)
		}
	})
}

type recording struct {
	net.Conn
	io.Reader
}

func (r recording) Read(b []byte) (int, error) { return r.Reader.Read(b) }

func FuzzConnection(f *testing.F) {
	s := new(Session)
	hello := s.appendFrame(nil, Frame{Kind: Hello})
	f.Add(s.appendFrame(hello, Frame{Kind: Ask, Serial: 1, Body: []byte{1, 0, 0, 0}}))
	f.Add([]byte{255, 255, Version})
	report := s.appendFrame(nil, Frame{Kind: Hello, Body: []byte("a:1")})
	f.Add(s.appendFrame(report, Frame{Kind: Report, Body: make([]byte, MaxReport)}))
	f.Fuzz(func(t *testing.T, stream []byte) {
		session, frontend, err := Accept(recording{Reader: bytes.NewReader(stream)})
		limit := maxCallerFrame
		if frontend != "" {
			limit = MaxReport
		} else if session.WantsCalls {
			limit = MaxCall
		} else if session.WantsCheckIns {
			limit = MaxCheckIn
		}
		for frame := (Frame{}); err == nil; frame, err = session.Read() {
			if len(frame.Body) > limit {
				t.Fatalf("a body of %d bytes", len(frame.Body))
			}
		}
	})
}

func FuzzDatagram(f *testing.F) {
	key, _ := newSeal(bytes.Repeat([]byte{7}, 16))
	plain := &Session{ID: 9}
	secure := &Session{ID: 9, in: key, out: key}
	ask := Frame{Kind: Ask, Serial: 3, Body: []byte{1, 0, 0, 0}}
	sealed := slices.Clone(secure.Seal(new(Packet), ask))
	f.Add(sealed)
	f.Add(plain.Seal(new(Packet), ask))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		for _, session := range []*Session{plain, secure} {
			p := new(Packet)
			frame, ok := Parse(p.Bytes[:copy(p.Bytes[:], datagram)])
			if !ok || !session.Open(p, &frame) {
				continue
			}
			frame.Count()
			frame.Number()
			if session == secure && !bytes.Equal(datagram, sealed) {
				t.Fatalf("%x opens, though it was never sealed", datagram)
			}
		}
	})
}
