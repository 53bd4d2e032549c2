package incarnation

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
)

const (
	// SignatureBytes is the length to which an HMAC-SHA256 is cut.
	SignatureBytes = 16
	// StampBytes is the length of an encoded Stamp.
	StampBytes = 4*8 + SignatureBytes
)

// Stamp is a node's signed statement that an incarnation has made so many synced writes. With zero
// writes it is a start stamp, which states only that the incarnation exists.
type Stamp struct {
	Incarnation Incarnation
	Writes      uint64
	Signature   [SignatureBytes]byte
}

// Append encodes a stamp.
func (s Stamp) Append(to []byte) []byte { return append(s.appendSigned(to), s.Signature[:]...) }

func (s Stamp) appendSigned(to []byte) []byte {
	to = binary.BigEndian.AppendUint64(to, s.Incarnation.Generation)
	to = binary.BigEndian.AppendUint64(to, s.Incarnation.Number)
	to = binary.BigEndian.AppendUint64(to, s.Incarnation.Run)
	return binary.BigEndian.AppendUint64(to, s.Writes)
}

// ReadStamp decodes the stamp at the start of data, and returns what follows it.
func ReadStamp(data []byte) (s Stamp, rest []byte, err error) {
	if len(data) < StampBytes {
		return s, nil, errors.New("a stamp is cut short")
	}
	s.Incarnation.Generation = binary.BigEndian.Uint64(data)
	s.Incarnation.Number = binary.BigEndian.Uint64(data[8:])
	s.Incarnation.Run = binary.BigEndian.Uint64(data[16:])
	s.Writes = binary.BigEndian.Uint64(data[24:])
	copy(s.Signature[:], data[32:])
	return s, data[StampBytes:], nil
}

// Secret signs a node's stamps. It is drawn when the disk is new, so every copy of the disk has it
// and nobody else does.
type Secret []byte

// For derives the secret that signs the stamps for one peer. A liar that runs two nodes could
// otherwise hear a stamp as one, and show it as the other, which was never told of that write.
func (k Secret) For(peer uint64) Secret {
	mac := hmac.New(sha256.New, k)
	mac.Write(binary.BigEndian.AppendUint64(nil, peer))
	return mac.Sum(nil)
}

// Sign makes a stamp.
func (k Secret) Sign(by Incarnation, writes uint64) Stamp {
	s := Stamp{Incarnation: by, Writes: writes}
	mac := hmac.New(sha256.New, k)
	mac.Write(s.appendSigned(nil))
	copy(s.Signature[:], mac.Sum(nil))
	return s
}

// Signed says whether this disk, or a copy of it, made a stamp.
func (k Secret) Signed(s Stamp) bool {
	want := k.Sign(s.Incarnation, s.Writes)
	return hmac.Equal(want.Signature[:], s.Signature[:])
}

var (
	// ErrOldDisk is in the chain of every error that proves a disk to be old.
	ErrOldDisk = errors.New("the data directory is older than what this node has told others")
	// ErrForged is for a stamp that proves nothing, since the disk did not make it.
	ErrForged = errors.New("the stamp was not made by this data directory")
)

// History is what a disk knows of its own past. It does not change while a process runs.
type History struct {
	Secret Secret
	// Ends has the last write of each earlier run that used this disk.
	Ends map[uint64]uint64
	// Current is the incarnation that uses the disk now, and is zero until it has been granted.
	Current Incarnation
}

// Check takes a stamp that someone remembers. It returns nil if the disk holds all that the node
// had written when it made that stamp, and ErrOldDisk if it does not.
//
// told is the highest count of writes that the current process has sent to that someone. A stamp of
// the current incarnation is compared with told, and not with the disk's own count. A process that
// was restored together with its memory goes on writing, so its own count would soon pass any that
// others remember.
func (h History) Check(remembered Stamp, told uint64) error {
	if remembered == (Stamp{}) {
		return nil
	}
	if !h.Secret.Signed(remembered) {
		return ErrForged
	}
	end := h.Ends[remembered.Incarnation.Run]
	if remembered.Incarnation == h.Current {
		end = told
	}
	if remembered.Writes > end {
		return fmt.Errorf(
			"%w: it was told of write %d by incarnation %v, which here ends at write %d",
			ErrOldDisk, remembered.Writes, remembered.Incarnation, end)
	}
	return nil
}

// PeerRecord is what a node keeps on its disk about a peer.
type PeerRecord struct {
	// StartStamp names the peer's latest incarnation. All earlier ones are fenced.
	StartStamp Stamp `json:"Ticket"`
	// Last is the last stamp that was heard. It is kept after its incarnation has ended, until the
	// next one sends a stamp. The next one does that only after it has checked its disk against
	// this one.
	Last Stamp
	// Barrier fences every incarnation that is before it, except the one that StartStamp names.
	Barrier Stamp `json:"Bar,omitzero"`
}

// Admit admits an incarnation and fences all earlier ones, unless it is fenced itself.
func (m *PeerRecord) Admit(startStamp Stamp) (admitted bool) {
	if m.StartStamp.Incarnation.Supersedes(startStamp.Incarnation) {
		return false
	}
	isNew := startStamp.Incarnation != m.StartStamp.Incarnation
	if isNew && startStamp.Incarnation.Before(m.Barrier.Incarnation) {
		return false
	}
	m.StartStamp = startStamp
	return true
}

// RaiseBarrier moves the barrier at the request of the incarnation that is admitted, and says
// whether it did.
func (m *PeerRecord) RaiseBarrier(by Incarnation, barrier Stamp) (raised bool) {
	if by != m.StartStamp.Incarnation || !m.Barrier.Incarnation.Before(barrier.Incarnation) {
		return false
	}
	m.Barrier = barrier
	return true
}

// Fence returns the stamp that keeps other incarnations out.
func (m *PeerRecord) Fence() Stamp {
	if m.StartStamp.Incarnation.Before(m.Barrier.Incarnation) {
		return m.Barrier
	}
	return m.StartStamp
}

// Hear notes the stamp on a message, and says whether the message may be delivered. An incarnation
// that has promised nothing yet sends stamps with zero writes.
func (m *PeerRecord) Hear(s Stamp) (deliver bool) {
	if s.Incarnation != m.StartStamp.Incarnation {
		return false
	}
	m.Last = m.Last.Updated(s)
	return true
}

// Updated returns the stamp to remember after hearing one from an incarnation that is not fenced.
//
// A stamp never gives way to one from an earlier incarnation. A peer cannot hear such a stamp, but
// a coordinator can, if a restore has made it forget the later grant. The earlier process may have
// gone on writing to a disk of its own, so its stamp would condemn the disk that took over.
func (s Stamp) Updated(heard Stamp) Stamp {
	if heard.Writes == 0 || s.Incarnation.Supersedes(heard.Incarnation) {
		return s
	}
	if heard.Incarnation == s.Incarnation && heard.Writes <= s.Writes {
		return s
	}
	return heard
}
