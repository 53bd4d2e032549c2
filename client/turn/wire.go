package turn

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/dchest/siphash"
)

// These name a storage node's gRPC method. Both its messages are a kvrpcpb.KvPair, of which only
// the value is used. The request holds a Request, and the reply is one Answer.
//
// A prewrite gives its seniority in its context's task_id, which older nodes ignore. If that is 0,
// it is an outsider's, which may never queue, and its seniority is its start timestamp.
const (
	Service    = "meridian.Turns"
	MethodName = "Await"
	Method     = "/" + Service + "/" + MethodName
)

const (
	// MaxKeys bounds a request. A larger transaction queues for only so many of its keys.
	MaxKeys = 1024
	// MaxWait is how long a node leaves a request unanswered while seniors are ahead of it.
	MaxWait = 200 * time.Millisecond
	// MaxLife bounds how long the place of a dead gateway holds others up. Its locks last as long.
	MaxLife = 3 * time.Second

	headerBytes = 3 * 8
)

// These are the bits of a Request's flags.
const (
	yieldsFlag = 1 << iota
	tentativeFlag
)

// Answer is a node's reply to a Request.
type Answer byte

const (
	// Refused says that the node keeps no place for the transaction.
	Refused Answer = iota
	// Waiting says that others are still ahead. Ask again.
	Waiting
	// First says that it is the transaction's turn at this node.
	First
)

// Key stands for a key in a queue. Two keys with one hash merely share their queue.
type Key uint64

// KeyOf is SipHash-2-4 with a key of zeros.
func KeyOf(key []byte) Key { return Key(siphash.Hash(0, 0, key)) }

// Request replaces a transaction's place at a node, and waits for its turn there.
type Request struct {
	Seniority uint64
	// Life is how long the place is kept after the answer, and after each of its prewrites.
	Life time.Duration
	// Yields lets outsiders write while this place is first.
	Yields bool
	// IsTentative says that the application has not promised another try.
	IsTentative bool
	// Keys is empty if the transaction gives its place up.
	Keys []Key
}

// Encode writes each number as 8 bytes, with the most significant first: the seniority, the life
// in nanoseconds, the flags, and the keys.
func (r Request) Encode() []byte {
	data := make([]byte, 0, headerBytes+8*len(r.Keys))
	data = binary.BigEndian.AppendUint64(data, r.Seniority)
	data = binary.BigEndian.AppendUint64(data, uint64(r.Life))
	var flags uint64
	if r.Yields {
		flags |= yieldsFlag
	}
	if r.IsTentative {
		flags |= tentativeFlag
	}
	data = binary.BigEndian.AppendUint64(data, flags)
	for _, key := range r.Keys {
		data = binary.BigEndian.AppendUint64(data, uint64(key))
	}
	return data
}

// DecodeRequest reverses Encode, and cuts the life down to MaxLife.
func DecodeRequest(data []byte) (Request, error) {
	if len(data) < headerBytes || len(data)%8 != 0 || len(data) > headerBytes+8*MaxKeys {
		return Request{}, fmt.Errorf("a request for a turn has %d bytes: it takes %d, and 8 for "+
			"each of up to %d keys", len(data), headerBytes, MaxKeys)
	}
	flags := binary.BigEndian.Uint64(data[16:])
	r := Request{
		Seniority:   binary.BigEndian.Uint64(data),
		Life:        time.Duration(min(binary.BigEndian.Uint64(data[8:]), uint64(MaxLife))),
		Yields:      flags&yieldsFlag != 0,
		IsTentative: flags&tentativeFlag != 0,
	}
	for rest := data[headerBytes:]; len(rest) > 0; rest = rest[8:] {
		r.Keys = append(r.Keys, Key(binary.BigEndian.Uint64(rest)))
	}
	return r, nil
}
