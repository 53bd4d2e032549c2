// Package fastlane is the compact timestamp protocol of docs/fast-lane.md: its frames, their protection,
// and both ends of a session. A session opens over TCP, and its questions and answers then travel as
// datagrams wherever those get through. The gateways' client imports this package, so it uses only the
// standard library.
package fastlane

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
)

const (
	// Magic opens a connection to a door's port.
	Magic = "MRFL"
	// Version is the first byte of every frame.
	Version = 2
	// MaxDatagram is more than any frame that may travel as a datagram.
	MaxDatagram = 160

	// KindAt and SessionAt are offsets in a frame, for the kernel to steer by.
	KindAt, SessionAt = 1, 2

	headerSize = 18
)

// Kind says what a frame's body is.
type Kind uint8

// Each question is followed by its answer.
const (
	Hello   Kind = iota + 1 // The caller's address if it is a door, else nothing.
	Welcome                 // The cluster's ID. The frame's session is the new one.
	Check                   // The caller's own Door if it is one, else nothing.
	Roster                  // Every Door.
	Ping                    // Nothing. It finds out whether datagrams get through.
	Pong
	Ask    // A count of timestamps.
	Answer // The last of them.
	Poll   // A count, from a door to a member.
	Vouch  // The member's term, and from the leader the timestamps.

	Goodbye // Why the session is being closed, in words.
)

// Frame is one message. An answer repeats its question's serial, which the asker never uses twice.
type Frame struct {
	Kind    Kind
	Session uint64
	Serial  uint64
	Body    []byte
}

var le = binary.LittleEndian

func (f Frame) appendHeader(b []byte) []byte {
	return le.AppendUint64(le.AppendUint64(append(b, Version, byte(f.Kind)), f.Session), f.Serial)
}

// Parse reads a frame. In a datagram the body is still sealed, and nothing can be trusted before Open.
func Parse(b []byte) (Frame, bool) {
	if len(b) < headerSize || b[0] != Version {
		return Frame{}, false
	}
	return Frame{Kind: Kind(b[KindAt]), Session: le.Uint64(b[SessionAt:]), Serial: le.Uint64(b[10:]), Body: b[headerSize:]}, true
}

// Count reads the body of an Ask or a Poll.
func (f Frame) Count() (uint32, bool) {
	if len(f.Body) != 4 {
		return 0, false
	}
	return le.Uint32(f.Body), true
}

// Number reads the body of an Answer or a Welcome.
func (f Frame) Number() (uint64, bool) {
	if len(f.Body) != 8 {
		return 0, false
	}
	return le.Uint64(f.Body), true
}

// seal protects one direction of a session's datagrams with AES-GCM. The zero seal is plaintext.
type seal struct{ aead cipher.AEAD }

func newSeal(key []byte) (seal, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return seal{}, err
	}
	aead, err := cipher.NewGCM(block)
	return seal{aead}, err
}

// nonce is the end of the header: the serial, and before it the kind in place of part of the session.
// No key seals two frames with the same kind and serial, except a repeated Pong, which is identical.
func nonce(scratch *[12]byte, header []byte) []byte {
	scratch[0] = header[KindAt]
	copy(scratch[4:], header[10:headerSize])
	return scratch[:]
}

// Packet is a buffer for one datagram, so that sealing and opening allocate nothing.
type Packet struct {
	Bytes [MaxDatagram]byte
	nonce [12]byte
}

// Body is where to build a frame's body, with append, before it is sealed.
func (p *Packet) Body() []byte { return p.Bytes[headerSize:headerSize] }

func (s seal) close(p *Packet, f Frame) []byte {
	header := f.appendHeader(p.Bytes[:0])
	body := append(p.Body(), f.Body...)
	if s.aead != nil {
		body = s.aead.Seal(body[:0], nonce(&p.nonce, header), body, header)
	}
	return p.Bytes[:headerSize+len(body)]
}

func (s seal) open(p *Packet, f *Frame) bool {
	if s.aead == nil {
		return true
	}
	header := p.Bytes[:headerSize]
	body, err := s.aead.Open(f.Body[:0], nonce(&p.nonce, header), f.Body, header)
	f.Body = body
	return err == nil
}

// Replays remembers which of a session's last 64 serials have been seen.
type Replays struct{ highest, seen uint64 }

// Fresh reports whether a serial is new, and remembers it. One too old to tell is refused, and its sender asks again.
func (r *Replays) Fresh(serial uint64) bool {
	if serial > r.highest {
		r.highest, r.seen = serial, r.seen<<(serial-r.highest)|1
		return true
	}
	bit := uint64(1) << (r.highest - serial)
	fresh := bit != 0 && r.seen&bit == 0
	r.seen |= bit
	return fresh
}
