package fastlane

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
)

const (
	// Magic is the first four bytes on a connection, by which the port knows the protocol.
	Magic = "MRFL"
	// Version is the first byte of every frame.
	Version = 2
	// MaxDatagram is the size in bytes of the largest datagram, which any IPv6 path carries without
	// fragments. Only Raft messages and polls with claims come near it.
	MaxDatagram = 1232
	// MaxDatagramBody leaves room for the header and for the 16 bytes of the GCM tag.
	MaxDatagramBody = MaxDatagram - headerSize - 16

	// These are offsets in a frame. A frontend has the kernel steer datagrams to its sockets by
	// them.
	KindOffset    = 1
	SessionOffset = 2
	serialOffset  = 10

	headerSize = 18
)

// Kind says what a frame's body is.
type Kind uint8

// These are the kinds of frame. Each comment says what the body holds.
const (
	Hello     Kind = iota + 1 // The caller's address if it is a frontend, and otherwise nothing.
	Welcome                   // The cluster's ID. Its header has the session ID.
	Check                     // The caller's own Frontend if it is one. It keeps a session alive.
	Roster                    // Every Frontend. A member's serial counts its gateways.
	Ping                      // Nothing. It tests whether datagrams get through.
	Pong                      // Nothing. It answers a Ping.
	Ask                       // A Request for timestamps, from a gateway.
	Answer                    // The Reply to an Ask.
	Poll                      // A Request from a frontend to a member.
	PollReply                 // The member's term, and from the leader also the timestamps.

	Goodbye // Why the session is being closed, in words.

	Peer // A Raft message from one member to another, as a datagram. It has no answer.

	Detour       // A DetourWord. It asks a member to make the quorum check for the sender.
	DetourResult // The leader's PollReply, once a majority has confirmed it to that member.
	Report       // A frontend's measurements of its links, in JSON. It has no answer.

	Call   // An HTTP request's method and target. See call.go.
	Result // A part of the answer to a Call.
	Cancel // Nothing. The caller no longer waits for the Call with this serial.
)

// Frame is one message. An answer repeats the serial of its request, and a caller never uses a
// serial twice.
type Frame struct {
	Kind    Kind
	Session uint64
	Serial  uint64
	Body    []byte
}

var le = binary.LittleEndian

func (f Frame) appendHeader(b []byte) []byte {
	b = append(b, Version, byte(f.Kind))
	b = le.AppendUint64(b, f.Session)
	return le.AppendUint64(b, f.Serial)
}

// Parse reads a frame. If it came as a datagram, its body is still encrypted, and none of it can be
// trusted until Session.Open has succeeded.
func Parse(b []byte) (Frame, bool) {
	if len(b) < headerSize || b[0] != Version {
		return Frame{}, false
	}
	return Frame{
		Kind:    Kind(b[KindOffset]),
		Session: le.Uint64(b[SessionOffset:]),
		Serial:  le.Uint64(b[serialOffset:]),
		Body:    b[headerSize:],
	}, true
}

// Count reads the body of an Ask or a Poll that has only a count.
func (f Frame) Count() (uint32, bool) {
	if len(f.Body) != 4 {
		return 0, false
	}
	return le.Uint32(f.Body), true
}

// Number reads the body of an Answer or a Welcome that has only its first field.
func (f Frame) Number() (uint64, bool) {
	if len(f.Body) != 8 {
		return 0, false
	}
	return le.Uint64(f.Body), true
}

// seal protects one direction of a session's datagrams with AES-GCM. The zero seal is plaintext.
type seal struct {
	aead cipher.AEAD
	// memory is that of aead, for Session.Warm.
	memory []byte
}

func newSeal(key []byte) (seal, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return seal{}, err
	}
	aead, err := cipher.NewGCM(block)
	return seal{aead, memoryOf(aead)}, err
}

// nonce returns the GCM nonce for a frame: its kind, three zero bytes, and its serial. A nonce must
// never be used for two different messages under one key. That holds because no side sends two
// datagrams with the same kind and serial in a session, except a repeated Pong, which is identical.
func nonce(scratch *[12]byte, header []byte) []byte {
	scratch[0] = header[KindOffset]
	copy(scratch[4:], header[serialOffset:headerSize])
	return scratch[:]
}

// Packet is a buffer for one datagram, so that sealing and opening allocate nothing.
type Packet struct {
	Bytes [MaxDatagram]byte
	nonce [12]byte
}

// Body is where to build a frame's body, with append, before it is sealed.
func (p *Packet) Body() []byte { return p.Bytes[headerSize:headerSize] }

// close encodes a frame in p, encrypts its body, and returns the datagram.
func (s seal) close(p *Packet, f Frame) []byte {
	header := f.appendHeader(p.Bytes[:0])
	body := append(p.Body(), f.Body...)
	if s.aead != nil {
		body = s.aead.Seal(body[:0], nonce(&p.nonce, header), body, header)
	}
	return p.Bytes[:headerSize+len(body)]
}

// open decrypts the body of a frame that was parsed from p, and reports whether it is authentic.
func (s seal) open(p *Packet, f *Frame) bool {
	if s.aead == nil {
		return true
	}
	header := p.Bytes[:headerSize]
	body, err := s.aead.Open(f.Body[:0], nonce(&p.nonce, header), f.Body, header)
	f.Body = body
	return err == nil
}

// ReplayWindow remembers which of a session's last 64 serials have been seen, like the anti-replay
// window of IPsec. Bit n of seen stands for the serial highest-n.
type ReplayWindow struct{ highest, seen uint64 }

// Fresh reports whether a serial is new, and remembers it. One that is too old to tell is refused,
// which is safe because its sender will retry with a new serial.
func (r *ReplayWindow) Fresh(serial uint64) bool {
	if serial > r.highest {
		r.seen = r.seen<<(serial-r.highest) | 1
		r.highest = serial
		return true
	}
	bit := uint64(1) << (r.highest - serial)
	fresh := bit != 0 && r.seen&bit == 0
	r.seen |= bit
	return fresh
}
