package link

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
)

// bulkLink is a mesh that talks to itself. All its messages but "urgent" are bulk.
type bulkLink struct {
	*Mesh
	to      *peer
	written []byte
}

func newBulkLink(t *testing.T) *bulkLink {
	m := newMesh(t.Context())
	m.IsBulk = func(message []byte) bool { return string(message) != "urgent" }
	m.admit(m.peer(2), secret.Sign(numbered(1), 0), "")
	return &bulkLink{Mesh: m, to: m.peer(2)}
}

func (l *bulkLink) queue(messages ...string) {
	for _, message := range messages {
		l.SendWithPing(l.to.id, []byte(message))
	}
}

func (l *bulkLink) write(times int, mayCut bool) {
	for range times {
		l.written = append(l.written, l.appendBulk(l.to.queue, l.to, mayCut)...)
		l.to.queue = nil
	}
}

// read loses the frame with this number. The first is 1.
func (l *bulkLink) read(lost int) (messages []string, _ error) {
	conn, other := net.Pipe()
	defer other.Close()
	s := &Stream{conn: conn, mesh: l.Mesh, peer: l.to, remote: numbered(1)}
	s.in = bufio.NewReader(bytes.NewReader(l.written))
	s.hears = func() bool { lost--; return lost != 0 }
	var pieces assembly
	for {
		kind, body, err := pieces.receiveFrom(s)
		if err == nil && kind == frameMessage {
			messages = append(messages, string(body))
		} else if err != nil && !errors.Is(err, errCutOff) {
			return messages, err
		}
	}
}

func TestBulkMessagesYieldAndArriveWholeAndInOrder(t *testing.T) {
	a := strings.Repeat("1234567", pieceBytes)
	b := strings.Repeat("b", 2*pieceBytes)
	for name, c := range map[string]struct {
		mayCut bool
		lost   int
		want   []string
	}{
		"in pieces":           {true, 0, []string{"first", "urgent", a, "small", b}},
		"to an older release": {false, 0, []string{"first", a, "urgent", "small", b}},
		"a first piece lost":  {true, 2, []string{"first", "urgent", "small", b}},
		"a later piece lost":  {true, 5, []string{"first", "urgent", "small", b}},
		"a last piece lost":   {true, 9, []string{"first", "urgent", "small", b}},
	} {
		l := newBulkLink(t)
		l.queue("first", a, "small", b)
		l.write(1, c.mayCut)
		l.queue("urgent")
		l.write(20, c.mayCut)
		if got, err := l.read(c.lost); err != io.EOF || !slices.Equal(got, c.want) {
			t.Errorf("%s: %.8q have arrived (%v)", name, got, err)
		}
	}
}

func TestPiecesMakeNoLongerMessageThanAFrame(t *testing.T) {
	l := newBulkLink(t)
	l.written = l.appendStamped(nil, l.to, frameFirstPiece, nil)
	for range maxFrameBytes / pieceBytes {
		l.written = l.appendStamped(l.written, l.to, frameNextPiece, nil)
	}
	if _, err := l.read(0); err != errLongMessage {
		t.Errorf("the connection has ended with %v", err)
	}
}
