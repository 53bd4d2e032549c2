package admission

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
)

const (
	// Magic opens a connection for applications.
	Magic = "MRAP"
	// Hint is offered as an application protocol (ALPN) by a gateway, and is never chosen. It asks
	// for QueuedAlert.
	Hint = "meridian-applicant"
	// QueuedAlert tells a caller that its handshake has to wait, and so that the server is not
	// frozen. It is the TLS warning user_canceled, which crypto/tls passes over.
	QueuedAlert = "\x15\x03\x03\x00\x02\x01\x5a"
)

// Kind says what a message is.
type Kind uint8

// These are the kinds of message. A caller sends the first two.
const (
	// Applied has an encoded Request as its text, and a signed application as its body.
	Applied Kind = iota + 1
	// Withdrawn says that the caller no longer waits.
	Withdrawn
	// Admitted has the contact's own admission as its body, and its address in the roster as its
	// text.
	Admitted
	// Forwarded has another frontend's admission and address.
	Forwarded
	// Refused has another frontend's address, and as its body the reason why it gives no admission.
	Refused
	// Finished follows the last answer. If the contact gives no admission, the body says why.
	Finished
)

const (
	// MaxRequest bounds a caller's message, in bytes. It has room for five large certificates.
	MaxRequest = 16 << 10
	// MaxFromRelay bounds a relay's own admission, which has no list of revocations.
	MaxFromRelay = MaxRequest + 4<<10
	// MaxAnswer bounds any other answer.
	MaxAnswer = 17 << 20
	// MaxAsked is the most frontends that one application reaches, beside its contact.
	MaxAsked = 24

	// headerSize is the kind, the number and the length of the text.
	headerSize = 1 + 4 + 2
)

// ErrNotSpoken is how a port refuses Magic, as that of release 0.2.0 does.
var ErrNotSpoken = errors.New("that server takes no applications")

// Message is the unit of a connection. Many applications may be open on one.
type Message struct {
	Kind Kind
	// Number is chosen by the caller, and is repeated in each answer.
	Number uint32
	Text   string
	Body   []byte
}

// Append encodes a message, whose text must have under 64 KiB.
func (m Message) Append(b []byte) []byte {
	b = le.AppendUint32(b, uint32(headerSize+len(m.Text)+len(m.Body)))
	b = le.AppendUint32(append(b, byte(m.Kind)), m.Number)
	b = le.AppendUint16(b, uint16(len(m.Text)))
	return append(append(b, m.Text...), m.Body...)
}

// Read returns the next message, if it has at most limit bytes.
func Read(r io.Reader, limit int) (Message, error) {
	var length [4]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return Message{}, err
	}
	if string(length[:]) == "HTTP" {
		return Message{}, ErrNotSpoken
	}
	size := int64(le.Uint32(length[:]))
	if size < headerSize || size > int64(limit) {
		return Message{}, fmt.Errorf("a message has %d bytes, and may have %d", size, limit)
	}
	// A long message takes memory only as its bytes arrive.
	var buffer bytes.Buffer
	buffer.Grow(int(min(size, MaxRequest)) + bytes.MinRead)
	if _, err := io.CopyN(&buffer, r, size); err != nil {
		return Message{}, err
	}
	b := buffer.Bytes()
	textEnd := headerSize + int(le.Uint16(b[5:]))
	if textEnd > len(b) {
		return Message{}, errors.New("a message's text is cut short")
	}
	return Message{
		Kind: Kind(b[0]), Number: le.Uint32(b[1:]),
		Text: string(b[headerSize:textEnd]), Body: b[textEnd:],
	}, nil
}

// Request says whom a contact should ask beside itself. It needs no signature, since the contact
// can ask whom it likes anyway. It is encoded like the query of a URL.
type Request struct {
	// Addrs are frontends' addresses, each in a parameter "addr".
	Addrs []string
	// Members adds all members, as the parameter "members".
	Members bool
	// Relays adds all relays if they are few, as the parameter "relays".
	Relays bool
	// Nonce asks each member for an endorsement (package revoked), as the parameter "nonce".
	Nonce string
}

// Encode returns the text of an Applied. It leaves out the addresses beyond MaxAsked.
func (r Request) Encode() string {
	values := url.Values{"addr": r.Addrs[:min(len(r.Addrs), MaxAsked)]}
	if r.Members {
		values.Set("members", "")
	}
	if r.Relays {
		values.Set("relays", "")
	}
	if r.Nonce != "" {
		values.Set("nonce", r.Nonce)
	}
	return values.Encode()
}

// ParseRequest passes over parameters that it does not know.
func ParseRequest(text string) (Request, error) {
	values, err := url.ParseQuery(text)
	if err != nil {
		return Request{}, err
	}
	if len(values["addr"]) > MaxAsked {
		return Request{}, fmt.Errorf("an application may name %d addresses", MaxAsked)
	}
	return Request{
		Addrs:   slices.Compact(slices.Sorted(slices.Values(values["addr"]))),
		Members: values.Has("members"), Relays: values.Has("relays"), Nonce: values.Get("nonce"),
	}, nil
}
