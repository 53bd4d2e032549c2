// Package wire has the encodings of a storage node: its messages to other nodes (message.go), the
// entries of a range's log (proposal.go), and the rows of numbers and JSON records that both are
// made of (records.go). A peer may be hostile, so each decoder bounds what it allocates.
package wire

import (
	"errors"

	"github.com/pingcap/kvproto/pkg/metapb"
)

// Kind is the type of a message between storage nodes. The numbers are sent, so only add to the
// end.
type Kind = uint64

const (
	// KindRaft carries a message of Raft's. With a heartbeat, Index is the leader's commit index.
	// From a follower, it counts the committed entries that it has yet to apply. An older release
	// may send 0 for either.
	KindRaft Kind = iota + 1
	// KindMissing answers for a replica that the node does not have. Its body is empty, unless the
	// node disowns the replica that asked. If not, Peers is whom else to ask. See node.disowns.
	KindMissing
	// KindRemoved tells a replica that it is no longer part of its range. Here and in KindMissing,
	// Index and Term name an entry that is known to be committed, if there is one. The body of
	// KindRemoved is the range's history, or is empty from an older release.
	KindRemoved
	// KindQuiesce lets a follower quiesce, if its log ends at Index.
	KindQuiesce
	// KindWake asks a leader that may be quiesced to wake and attend to the sender. A node that has
	// no such replica, or knows that the sender was removed, says so.
	KindWake
	// KindQuorumCheck asks for a replica's term without waking it, and KindQuorumReply answers.
	// Index is the ID of the check. ConfVer and Peers may be those that a step would lead to.
	KindQuorumCheck
	KindQuorumReply
	// KindOffer asks a range's leader to take in its neighbour, and carries an offer.
	KindOffer
	// KindFrozen tells a merge's target that the source is frozen on the sender's node. Index is
	// the attempt.
	KindFrozen
	// KindPresumedDead is between nodes, and says that the sender took the receiver for dead and
	// went on without it.
	KindPresumedDead
	// KindFollowing is between nodes. Its body lists the ID and term of each range in which the
	// sender follows the receiver. Index is the sender's clock, and Floor echoes the receiver's.
	// Unless ConfVer is 0, the body only changes the list with that digest. Term is the digest of
	// the receiver's own list, as the sender holds it. See package followlist.
	KindFollowing
	// KindRecoveryRequest asks a replica for its term and last entry, and KindRecoveryReply has
	// them in its body. Index is the sender's diskState.idFloor, which ties the reply to one
	// unverified start.
	KindRecoveryRequest
	KindRecoveryReply
	// KindCutOff is between nodes, and says that the sender does not reach the coordinator. A
	// receiver that does reach it answers with KindConnected.
	KindCutOff
	KindConnected
	// KindProbe is between nodes, and KindProbed answers it with the same Index. The answer shows
	// that its sender holds a serving lease and has not banned the receiver. See store/bancheck.go.
	KindProbe
	KindProbed
	// KindHoldsRequest asks a node whether it has a replica of the route in its body. If it has,
	// it returns the body in a KindHoldsReply. Range is the orphan's. See store/successors.go.
	KindHoldsRequest
	KindHoldsReply
	// KindNotLeading is between nodes, and answers KindFollowing. Its body lists those IDs and
	// terms in which the sender does not lead a replica on the receiver.
	KindNotLeading
	// KindConfirmRequest is between nodes, and its body has ranges that the sender has reported. A
	// receiver that is cut off from the coordinator answers with KindConfirmation, whose body is a
	// signed pdext.Confirmation. See store/confirmation.go.
	KindConfirmRequest
	KindConfirmation
	// KindNotarize is between nodes, and its body is a notary.Probe. That of KindNotarized is a
	// notary.Answer. See countersign/notaries.go.
	KindNotarize
	KindNotarized
	// KindForwardProbe asks a notary to pass such a probe on to the coordinator's log, and
	// KindForwardedAnswer has the log's answer. See countersign/logseat.go.
	KindForwardProbe
	KindForwardedAnswer
)

const (
	// KindIsUnchanged is between nodes, and its body lists the ID, term and last index of some
	// ranges. KindUnchanged has the same Index, and lists those that are the same there. See
	// store/unchanged.go.
	KindIsUnchanged Kind = iota + 50
	KindUnchanged
	// KindListUnknown answers a KindFollowing whose digest is of a list that the sender lacks.
	KindListUnknown
	// KindVotes is between nodes, and its body is a list of package listvote. Unlike the others of
	// that sort, it holds promises.
	KindVotes
)

// KindChallenge is between nodes, and asks for a sign that the receiver serves. KindChallengeMet
// has passed its loop and its notaries. See package suspicion.
const (
	KindChallenge Kind = iota + 60
	KindChallengeMet
)

const (
	// KindDoYouReach is between nodes, and its body lists nodes that the sender does not reach.
	// KindReached lists those of them that the receiver does. See store/cutlink.go.
	KindDoYouReach Kind = iota + 80
	KindReached
	// KindLedFrom answers a pre-vote. Index is the node of the leader that the sender follows.
	KindLedFrom
	// KindAbandoned tells the leader of a merge's source that the sender's replica of the target
	// has applied the Abandon. Its body is the rangedesc.Merge.
	KindAbandoned
	// KindThawed tells the leader of a merge's target that the sender's replica of the source is
	// past the epoch at which it could freeze. Index is the attempt.
	KindThawed
)

// KindQuestion is between nodes, and its Index is a nonce. KindAnswer has the same Index,
// and the question's hash for its Floor. See primary/asking.go.
const (
	KindQuestion Kind = iota + 40
	KindAnswer
)

// countersignedBit is sent as part of the kind, for message.IsCountersigned.
const countersignedBit Kind = 1 << 16

const (
	// MaxBodyBytes bounds the body of every kind of message but KindRaft, and a copy's manifest. It
	// is room for a list of 200,000 ranges with IDs below 2^21, and of 52,000 with any IDs.
	MaxBodyBytes = 1 << 20
	// maxJSONValues bounds the values in a peer's JSON. The largest honest one has two descriptors,
	// and each of their replicas takes three values.
	maxJSONValues = 16 * MaxListed
	// maxChangeBytes and maxChangeValues bound the JSON of a change in the log. The largest that a
	// client can ask for is a split at 4,096 keys, which take 6 MiB in base64. Each of its pieces
	// has a key, an ID, and an ID for each replica.
	maxChangeBytes  = 16 << 20
	maxChangeValues = 4096*(2+MaxListed) + maxJSONValues
)

// Message is addressed to a replica of a range, and From and To are replica IDs. Kinds that are
// between nodes leave those fields zero.
type Message struct {
	Kind            Kind
	Range, From, To uint64
	// Term and ConfVer are the sender's.
	Term, ConfVer uint64
	// Peers is the range's replicas at that ConfVer.
	Peers []*metapb.Peer
	// Floor is an index that every replica's log has reached, if the sender leads.
	Floor uint64
	Index uint64
	Body  []byte
	// IsCountersigned says that the sender has notaries, and so needs none of the guards of format
	// level 1.
	IsCountersigned bool
}

// IsHint says that the message promises nothing, and so need not wait for the notaries.
func (m *Message) IsHint() bool { return m.Range == 0 && m.Kind != KindVotes }

func (m *Message) numbers() []*uint64 {
	return []*uint64{&m.Kind, &m.Range, &m.From, &m.To, &m.Term, &m.ConfVer, &m.Floor, &m.Index}
}

func (m Message) Encode() []byte {
	listed := uint64(len(m.Peers))
	if m.IsCountersigned {
		m.Kind |= countersignedBit
	}
	data := AppendNumbers(make([]byte, 0, 64+len(m.Body)), m.numbers()...)
	data = AppendNumbers(data, &listed)
	for _, p := range m.Peers {
		role := uint64(p.Role)
		data = AppendNumbers(data, &p.Id, &p.StoreId, &role)
	}
	return append(data, m.Body...)
}

func DecodeMessage(data []byte) (m Message, err error) {
	var listed uint64
	data, err = ReadNumbers(data, append(m.numbers(), &listed)...)
	if err != nil {
		return m, err
	}
	m.IsCountersigned = m.Kind&countersignedBit != 0
	m.Kind &^= countersignedBit
	if listed > MaxListed {
		return m, errors.New("a message lists more replicas than a range can have")
	}
	peers := make([]metapb.Peer, listed)
	m.Peers = make([]*metapb.Peer, listed)
	for i := range peers {
		var role uint64
		data, err = ReadNumbers(data, &peers[i].Id, &peers[i].StoreId, &role)
		if err != nil {
			return m, err
		}
		peers[i].Role = metapb.PeerRole(role)
		m.Peers[i] = &peers[i]
	}
	if m.Kind != KindRaft && len(data) > MaxBodyBytes {
		return m, errors.New("a message is longer than any node sends")
	}
	m.Body = data
	return m, nil
}

// MaxListed bounds the replicas that a message may list.
const MaxListed = 64

// The first byte of a question that one node puts to another with link.Mesh.Ask. The numbers are
// sent, so only add to the end.
const (
	AskIsForgotten byte = iota + 1 // See primary/latelocks.go.
	AskStampCheck                  // See package stampcheck.
	AskOutcome                     // See primary/outcomes.go.
	AskRaise                       // See primary/secondaries.go.
	AskExpire                      // See primary/outcomes.go.
	AskYourLeader                  // Another question follows. See primary/thirdnode.go.
)

// Envelope is a message, and the node that it is for.
type Envelope struct {
	To      uint64
	Message Message
}
