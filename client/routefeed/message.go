package routefeed

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/ledgerline/meridian/client/timestamp"
)

// These are the first byte of a request, and of an answer.
const (
	kindPoll       = 1
	kindSignedPoll = 2
	kindFetch      = 3
	kindChanges    = 4

	answered = 0
	declined = 1
	busy     = 2
)

const (
	// maxPositions fit into the 1 KiB that a frame may have.
	maxPositions = 64
	// The answer to a fetch ends with the block that takes it to fetchBytes. That many take a
	// server about 0.2 ms to send, for which other work waits at its gate.
	fetchBytes = 128 << 10
	// maxStepsBytes bounds the patches in the answer to a poll.
	maxStepsBytes = 512 << 10

	// headPrefix keeps any other signed statement from passing for a head.
	headPrefix = "route feed 1\x00"
)

// ErrDeclined is wrapped in the error for an answer that has only a reason.
var ErrDeclined = errors.New("the route feed is declined")

// ErrBusy says that the server's queue is full. Ask it again in about a second.
var ErrBusy = errors.New("the server of the route feed is busy")

// Head is the leader's word for an edition.
type Head struct {
	Cluster uint64
	// Date is a timestamp that the leader got before it read the routes.
	Date timestamp.Timestamp
	Contents
}

// Encode returns the statement that the leader signs.
func (h Head) Encode() []byte {
	return h.append(appendNumber(appendNumber([]byte(headPrefix), h.Cluster), h.Date))
}

func parseHead(statement []byte) (Head, error) {
	fields, isHead := bytes.CutPrefix(statement, []byte(headPrefix))
	in := reader{rest: fields}
	head := Head{in.number(), timestamp.Timestamp(in.number()), in.contents()}
	if !isHead || !in.hasEnded() {
		return Head{}, errMalformed
	}
	return head, nil
}

// Request is a fetch if it has Positions. Otherwise it is a poll, unless it WantsChanges.
type Request struct {
	// Contents names the caller's edition.
	Contents  Contents
	Positions []Position

	// A poll waits for a head whose date is above After. If that has the caller's contents, its
	// date must be above QuietUntil too.
	After, QuietUntil timestamp.Timestamp
	// WantsSignature is false if the caller believes the server, and passes nothing on.
	WantsSignature bool

	// A request that WantsChanges gets the records that have changed after the date Since, from the
	// index From in the server's log.
	WantsChanges bool
	Since        timestamp.Timestamp
	From         uint64
}

// IsPoll says that the request asks for a head.
func (q *Request) IsPoll() bool { return len(q.Positions) == 0 && !q.WantsChanges }

// Encode is the inverse of ParseRequest.
func (q *Request) Encode() []byte {
	b := q.Contents.append([]byte{kindFetch})
	for _, at := range q.Positions {
		b = at.append(b)
	}
	if q.WantsChanges {
		b[0] = kindChanges
		return appendNumber(appendNumber(b, q.Since), q.From)
	}
	if !q.IsPoll() {
		return b
	}
	b[0] = kindPoll
	if q.WantsSignature {
		b[0] = kindSignedPoll
	}
	return appendNumber(appendNumber(b, q.After), q.QuietUntil)
}

// ParseRequest keeps none of encoded.
func ParseRequest(encoded []byte) (*Request, error) {
	in := reader{rest: encoded}
	kind := in.number()
	q := &Request{Contents: in.contents(), WantsSignature: kind == kindSignedPoll}
	isPoll := kind == kindPoll || kind == kindSignedPoll
	if isPoll {
		q.After = timestamp.Timestamp(in.number())
		q.QuietUntil = timestamp.Timestamp(in.number())
	}
	if kind == kindChanges {
		q.WantsChanges = true
		q.Since = timestamp.Timestamp(in.number())
		q.From = in.number()
	}
	for kind == kindFetch && len(in.rest) > 0 && len(q.Positions) < maxPositions {
		q.Positions = append(q.Positions, in.position())
	}
	if !in.hasEnded() || q.IsPoll() != isPoll {
		return nil, errMalformed
	}
	return q, nil
}

// Answer is to be sent part after part. Its parts are shared, so they must not be changed.
type Answer [][]byte

// Decline returns the answer that only gives a reason.
func Decline(why error) Answer { return Answer{{declined}, []byte(why.Error())} }

// Busy returns the answer for ErrBusy.
func Busy() Answer { return Answer{{busy}} }

// Len is the answer's size in bytes.
func (a Answer) Len() (size int) {
	for _, part := range a {
		size += len(part)
	}
	return size
}

// openAnswer returns a reader of what follows the first byte.
func openAnswer(answer []byte) (*reader, error) {
	switch {
	case len(answer) == 0:
		return nil, errMalformed
	case answer[0] == busy:
		return nil, ErrBusy
	case answer[0] != answered:
		return nil, fmt.Errorf("%w: %.200q", ErrDeclined, answer[1:])
	}
	return &reader{rest: answer[1:]}, nil
}

func (c Contents) append(b []byte) []byte { return append(append(b, c.Root[:]...), c.Nodes[:]...) }

func (r *reader) contents() Contents { return Contents{r.hash(), r.hash()} }

func (p Position) append(b []byte) []byte {
	return appendNumber(appendNumber(appendNumber(b, p.Level), p.Section), p.Page)
}

func (r *reader) position() Position {
	level := r.number()
	if level >= uint64(levelCount) {
		*r = reader{hasFailed: true}
		return Position{}
	}
	return Position{Level(level), r.number(), r.number()}
}
