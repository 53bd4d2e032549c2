package store

import (
	"encoding/binary"
	"encoding/json"
	"errors"

	"github.com/ledgerline/meridian/internal/store/shape"
)

// kind is what one replica has to say to another.
type kind = uint64

const (
	// kindRaft carries a message of Raft's.
	kindRaft kind = iota + 1
	// kindMissing answers for a replica that the node does not have.
	kindMissing
	// kindRemoved tells a replica that it is no longer part of its range. In both, Index and Term name a
	// committed entry, if any is known.
	kindRemoved
	// kindRest lets a follower sleep, if its log ends at Index.
	kindRest
	// kindRouse asks a leader that may be asleep to attend to a follower.
	kindRouse
	// kindWitness asks for a replica's term without waking it, and kindWitnessed answers. Index names the round.
	kindWitness
	kindWitnessed
	// kindOffer asks a range's leader to take in its neighbour, and carries an offer.
	kindOffer
	// kindFrozen tells a merge's target that the source is frozen on the sender's node. Index is the attempt.
	kindFrozen
	// kindMissed is between nodes, and says that the sender took the receiver for dead and went on without it.
	kindMissed
)

// message is addressed to a replica of a range. From and To are replica IDs.
type message struct {
	Kind            kind
	Range, From, To uint64
	// Term and ConfVer are the sender's.
	Term, ConfVer uint64
	// Floor is an index that every replica's log has reached, if the sender leads.
	Floor uint64
	Index uint64
	Body  []byte
}

func (m *message) numbers() []*uint64 {
	return []*uint64{&m.Kind, &m.Range, &m.From, &m.To, &m.Term, &m.ConfVer, &m.Floor, &m.Index}
}

func (m message) encode() []byte { return append(appendNumbers(nil, m.numbers()...), m.Body...) }

func decodeMessage(data []byte) (m message, err error) {
	m.Body, err = readNumbers(data, m.numbers()...)
	return m, err
}

// proposal is an entry in a range's log: a change of shape, or else a client's write.
type proposal struct {
	// ID lets the node that proposed it find who is waiting.
	ID     uint64
	Change *shape.Change
	// Version is the epoch version by which the client routed Write.
	Version uint64
	Write   []byte
}

const (
	proposesWrite uint64 = iota + 1
	proposesChange
)

func (p proposal) encode() []byte {
	what, body := proposesWrite, p.Write
	if p.Change != nil {
		what, body = proposesChange, encodeJSON(p.Change)
	}
	return append(appendNumbers(nil, &what, &p.ID, &p.Version), body...)
}

func decodeProposal(data []byte) (p proposal, err error) {
	var what uint64
	body, err := readNumbers(data, &what, &p.ID, &p.Version)
	switch {
	case err != nil:
	case what == proposesWrite:
		p.Write = body
	case what == proposesChange:
		p.Change = new(shape.Change)
		err = json.Unmarshal(body, p.Change)
	default:
		err = errors.New("a log entry was written by a newer version: upgrade this node")
	}
	return p, err
}

// encodeJSON is for what is rare and has structure. What is frequent is a row of numbers.
func encodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err) // Only this package's own plain types come here.
	}
	return data
}

func appendNumbers(to []byte, numbers ...*uint64) []byte {
	for _, number := range numbers {
		to = binary.AppendUvarint(to, *number)
	}
	return to
}

func readNumbers(data []byte, numbers ...*uint64) (rest []byte, err error) {
	for _, number := range numbers {
		var size int
		if *number, size = binary.Uvarint(data); size <= 0 {
			return nil, errors.New("a record is cut short")
		}
		data = data[size:]
	}
	return data, nil
}
