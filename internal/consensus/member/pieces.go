package member

// An append that is too long for a datagram goes over TCP. Where 30% of the packets are lost, TCP
// stalls for seconds at a time, while heartbeats still arrive as datagrams. If the majority needs
// that link, the leader stays and commits nothing, so its timestamps fall behind the clock.
//
// So when Raft repeats such an append, it is also cut into pieces, which go as datagrams, in turn
// and several times over. Nothing acknowledges them. The receiver checks the joined pieces against
// a hash, so the worst outcome is a duplicate, which Raft tolerates. Release 0.1.1 drops a piece,
// since it is not JSON. See journal/bugs/commits-behind-tcp.md.

import (
	"bytes"
	"crypto/sha256"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/client/fastlane"
)

const (
	// A piece is pieceMark, its number and the count of pieces in one byte each, then the hash of
	// the whole message, and then its part of the message.
	pieceMark        = 0
	pieceHeaderBytes = 3 + sha256.Size
	maxPartBytes     = fastlane.MaxDatagramBody - pieceHeaderBytes
	// maxPieces hold about 70 kB. A longer append is left to TCP, which controls congestion.
	maxPieces = 64
	// At 30% loss, one piece in 1,400 is lost in each of pieceRounds rounds.
	pieceRounds = 6
	// Pieces leave only along with other messages, so that they cannot flood a slow link.
	piecesPerMessage = 2
	// maxJoining bounds the messages of which a member keeps pieces.
	maxJoining = 16
)

// pieceSender has the pieces of at most one append to one peer.
type pieceSender struct {
	// sentUpTo is the highest index of any long append in term.
	term, sentUpTo uint64
	// pieces are of the append that follows the index after. sent counts them over all rounds.
	pieces [][]byte
	after  uint64
	sent   int
}

// along returns the pieces to send along with a message. line is that message as it travels, and m
// is its part for Raft, or nil.
func (s *pieceSender) along(m *pb.Message, line []byte) (due [][]byte) {
	if len(m.GetEntries()) > 0 && len(line) > fastlane.MaxDatagramBody {
		s.noteLongAppend(m, line)
	}
	for len(due) < piecesPerMessage && s.isSending() {
		due = append(due, s.pieces[s.sent%len(s.pieces)])
		s.sent++
	}
	return due
}

func (s *pieceSender) isSending() bool { return s.sent < pieceRounds*len(s.pieces) }

func (s *pieceSender) noteLongAppend(m *pb.Message, line []byte) {
	if m.GetTerm() != s.term {
		*s = pieceSender{term: m.GetTerm()}
	}
	isRepeat := m.GetIndex() < s.sentUpTo
	s.sentUpTo = max(s.sentUpTo, m.GetIndex()+uint64(len(m.GetEntries())))
	// Each repeat has another header, so beginning again would waste the pieces that have arrived.
	isUnderWay := s.isSending() && m.GetIndex() == s.after
	if isRepeat && !isUnderWay && len(line) <= maxPieces*maxPartBytes {
		s.pieces = cutIntoPieces(line)
		s.after = m.GetIndex()
		s.sent = 0
	}
}

func cutIntoPieces(line []byte) (pieces [][]byte) {
	hash := sha256.Sum256(line)
	parts := slices.Collect(slices.Chunk(line, maxPartBytes))
	for i, part := range parts {
		header := []byte{pieceMark, byte(i), byte(len(parts))}
		pieces = append(pieces, slices.Concat(header, hash[:], part))
	}
	return pieces
}

// pieceJoiner has the latest messages of which pieces have arrived, the oldest first.
type pieceJoiner struct{ messages []*joining }

type joining struct {
	hash  [sha256.Size]byte
	parts [maxPieces][]byte
}

// join returns the message that a datagram is or completes, or else nil. It keeps the datagram.
func (j *pieceJoiner) join(datagram []byte) (line []byte) {
	if len(datagram) <= pieceHeaderBytes || datagram[0] != pieceMark {
		return datagram
	}
	number := datagram[1]
	count := datagram[2]
	if number >= count || count > maxPieces {
		return nil
	}
	message := j.messageWith([sha256.Size]byte(datagram[3:pieceHeaderBytes]))
	parts := message.parts[:count]
	if parts[number] != nil {
		return nil
	}
	parts[number] = datagram[pieceHeaderBytes:]
	if slices.ContainsFunc(parts, func(part []byte) bool { return part == nil }) {
		return nil
	}
	line = bytes.Join(parts, nil)
	if sha256.Sum256(line) != message.hash {
		return nil
	}
	return line
}

func (j *pieceJoiner) messageWith(hash [sha256.Size]byte) *joining {
	for _, message := range j.messages {
		if message.hash == hash {
			return message
		}
	}
	if len(j.messages) == maxJoining {
		j.messages = slices.Delete(j.messages, 0, 1)
	}
	message := &joining{hash: hash}
	j.messages = append(j.messages, message)
	return message
}
