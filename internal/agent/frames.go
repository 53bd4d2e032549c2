package agent

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/tso/frontend"
)

// stale is the one kind of frame that the agent adds to the fast lane. It is a Lookup of one key,
// followed by the range, version, configuration version and leading node of a failed route.
const stale fastlane.Kind = 64

const (
	headerBytes = 18
	// maxPartBytes of a lookup's answer go into one Result.
	maxPartBytes = 32 << 10
)

var (
	le = binary.LittleEndian

	errNotFastLane = fmt.Errorf("this is a Meridian agent: speak version %d of the fast lane, "+
		"as docs/agent.md says", fastlane.Version)
	errBadLookup = errors.New("a lookup is malformed: each key must follow its length, as a varint")
)

// frameReader reads a caller's frames.
type frameReader struct{ *bufio.Reader }

func (r frameReader) readMagic() error {
	magic := make([]byte, len(fastlane.Magic))
	if _, err := io.ReadFull(r, magic); err != nil {
		return err
	}
	if string(magic) != fastlane.Magic {
		return errNotFastLane
	}
	return nil
}

// hasFrame says whether next can return without reading from the connection.
func (r frameReader) hasFrame() bool {
	if r.Buffered() < 2 {
		return false
	}
	length, _ := r.Peek(2)
	return r.Buffered() >= 2+int(le.Uint16(length))
}

// next returns a frame whose body is valid until the following read.
func (r frameReader) next() (fastlane.Frame, error) {
	length, err := r.Peek(2)
	if err != nil {
		return fastlane.Frame{}, err
	}
	size := 2 + int(le.Uint16(length))
	var whole []byte
	if size <= r.Size() {
		whole, err = r.Peek(size)
		_, _ = r.Discard(len(whole)) // Those bytes are buffered.
	} else {
		whole = make([]byte, size)
		_, err = io.ReadFull(r, whole)
	}
	if err != nil {
		return fastlane.Frame{}, err
	}
	frame, ok := fastlane.Parse(whole[2:])
	if !ok {
		return fastlane.Frame{}, errNotFastLane
	}
	return frame, nil
}

func appendFrame(b []byte, f fastlane.Frame) []byte {
	b = le.AppendUint16(b, uint16(headerBytes+len(f.Body)))
	b = append(b, fastlane.Version, byte(f.Kind))
	b = le.AppendUint64(b, f.Session)
	b = le.AppendUint64(b, f.Serial)
	return append(b, f.Body...)
}

func appendGoodbye(b []byte, session uint64, why error) []byte {
	body := fmt.Appendf(nil, "%.1000s", why)
	return appendFrame(b, fastlane.Frame{Kind: fastlane.Goodbye, Session: session, Body: body})
}

// appendResults appends the frames that carry the answer to a lookup, which is never empty.
func appendResults(b []byte, session, serial uint64, answer []byte) []byte {
	for len(answer) > 0 {
		size := min(len(answer), maxPartBytes)
		isLast := byte(0)
		if size == len(answer) {
			isLast = 1
		}
		body := append([]byte{isLast}, answer[:size]...)
		b = appendFrame(b,
			fastlane.Frame{Kind: fastlane.Result, Session: session, Serial: serial, Body: body})
		answer = answer[size:]
	}
	return b
}

// parseCount reads an Ask. A delay may follow the count, but the agent paces nobody.
func parseCount(body []byte) (int, error) {
	if len(body) < 4 {
		return 0, errors.New("an Ask has no count: give it one of 4 bytes")
	}
	count := le.Uint32(body)
	return int(count), frontend.CheckCount(count)
}

// lookup is what a Lookup or a stale frame asks.
type lookup struct {
	keys [][]byte
	// failed is zero in a Lookup, which no route equals.
	failed routeMark
}

// routeMark tells a route from the others that its keys have had.
type routeMark struct{ id, version, confVer, leader uint64 }

func markOf(r *client.Route) routeMark {
	mark := routeMark{id: r.Range, version: r.Epoch.Version, confVer: r.Epoch.ConfVer}
	if len(r.Replicas) > 0 {
		mark.leader = r.Replicas[0].Node
	}
	return mark
}

// parseLookup copies what it keeps of the frame.
func parseLookup(f fastlane.Frame) (l lookup, _ error) {
	in := fastlane.RouteReader{Rest: slices.Clone(f.Body)}
	l.keys = append(l.keys, in.Bytes())
	if f.Kind == stale {
		l.failed = routeMark{in.Number(), in.Number(), in.Number(), in.Number()}
	}
	for f.Kind != stale && len(in.Rest) > 0 && len(l.keys) < fastlane.MaxLookupKeys {
		l.keys = append(l.keys, in.Bytes())
	}
	if in.HasFailed {
		return lookup{}, errBadLookup
	}
	return l, nil
}

func appendRoute(b []byte, r *client.Route) []byte {
	b = fastlane.AppendRoute(b,
		r.Range, r.Epoch.Version, r.Epoch.ConfVer, r.Start, r.End, len(r.Replicas))
	for _, replica := range r.Replicas {
		b = fastlane.AppendReplica(b, replica.ID, replica.Node, replica.Addr)
	}
	return b
}
