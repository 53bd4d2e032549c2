package link

import (
	"bytes"
	"errors"

	"github.com/ledgerline/meridian/internal/port"
)

// One entry of a log can take many seconds to cross a slow link, and so can a queue of small ones.
// If pings, heartbeats and notaries' probes waited behind them, the sender would be taken for dead
// and lose its ranges, and the next leader would fare no better.
//
// So once a connection is busy, bulk messages wait in a queue of their own. Each write takes all
// the other frames, and then one piece's worth from that queue. Longer messages are cut into
// pieces, which the receiver joins.

const (
	// pieceBytes holds a link of 1 Mbit/s for a quarter of a second. No piece may be longer.
	pieceBytes = 32 << 10
	// maxUnsentBytes is what may wait in the socket, where nothing can overtake it. The kernel's
	// own limit grows to 4 MiB while a link is fast, and stays there when it turns slow.
	maxUnsentBytes = 2 * pieceBytes
)

// bulkQueue is the messages for one peer that yield to others.
type bulkQueue struct {
	messages [][]byte
	// bytes is their whole size, and taken is how much of the first has been written.
	bytes, taken int
	// queued counts all that were ever added.
	queued uint64
}

func (q *bulkQueue) drop() { *q = bulkQueue{queued: q.queued} }

// mustYield says whether a message belongs in p.bulk. The caller holds m.mu.
func (m *Mesh) mustYield(p *peer, message []byte) bool {
	isBusy := p.bulk.bytes > 0 || len(p.queue)+len(message) > pieceBytes
	return isBusy && m.IsBulk != nil && m.IsBulk(message)
}

// add drops the message if the queue is full.
func (q *bulkQueue) add(message []byte) {
	if q.bytes <= maxQueuedBytes {
		q.messages = append(q.messages, message)
		q.bytes += len(message)
		q.queued++
	}
}

// take returns the next frame.
func (q *bulkQueue) take(mayCut bool) (kind byte, body []byte) {
	isFirst := q.taken == 0
	body = q.messages[0][q.taken:]
	if mayCut && len(body) > pieceBytes {
		q.taken += pieceBytes
		if isFirst {
			return frameFirstPiece, body[:pieceBytes]
		}
		return frameNextPiece, body[:pieceBytes]
	}
	q.bytes -= len(q.messages[0])
	q.taken = 0
	q.messages[0] = nil
	q.messages = q.messages[1:]
	if isFirst {
		return frameMessage, body
	}
	return frameLastPiece, body
}

// appendBulk adds one write's share of p.bulk. The caller holds m.mu.
func (m *Mesh) appendBulk(frames []byte, p *peer, mayCut bool) []byte {
	for limit := len(frames) + pieceBytes; len(frames) < limit && p.bulk.bytes > 0; {
		kind, body := p.bulk.take(mayCut)
		frames = m.appendStamped(frames, p, kind, body)
	}
	return frames
}

// BulkCounts says how many messages have ever entered the bulk queue for a node, and how many of
// them have left it.
func (m *Mesh) BulkCounts(node uint64) (queued, left uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	q := &m.peer(node).bulk
	return q.queued, q.queued - uint64(len(q.messages))
}

// assembly is the pieces that have arrived of one message. They count against the connection's
// limit, like a frame.
type assembly struct {
	pieces       [][]byte
	chargedBytes int
}

var errLongMessage = errors.New("a message, or one of its pieces, is longer than any node sends")

// receiveFrom is s.receiveFrame, but returns a whole message in place of its last piece.
func (a *assembly) receiveFrom(s *Stream) (kind byte, body []byte, err error) {
	if a.pieces == nil {
		a.charge(s)
	}
	kind, body, err = s.receiveFrame()
	if err != nil || kind == frameFirstPiece {
		a.pieces = nil // The rest of the last message was lost, or its sender has dropped it.
	}
	continues := a.pieces != nil && (kind == frameNextPiece || kind == frameLastPiece)
	if kind != frameFirstPiece && !continues {
		return kind, body, err
	}
	if len(body) > pieceBytes || len(a.pieces) == maxFrameBytes/pieceBytes {
		return 0, nil, errLongMessage
	}
	a.pieces = append(a.pieces, body)
	a.charge(s)
	if kind != frameLastPiece {
		return kind, nil, nil
	}
	body = bytes.Join(a.pieces, nil)
	a.pieces = nil
	return frameMessage, body, nil
}

func (a *assembly) charge(s *Stream) {
	if held := len(a.pieces) * pieceBytes; held != a.chargedBytes {
		port.Charge(s.conn, held-a.chargedBytes)
		a.chargedBytes = held
	}
}
