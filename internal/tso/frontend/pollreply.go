package frontend

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

var le = binary.LittleEndian

// The body of a PollReply frame begins with four numbers of eight bytes: the member's voter ID, the
// cluster, the generation and the term. A grant adds the last timestamp, and the IDs of one or more
// voters.
const replyHeaderSize = 32

func appendPollReply(b []byte, v *quorum.PollReply) []byte {
	for _, n := range [...]uint64{uint64(v.From), v.Cluster, v.Fence.Generation, v.Fence.Term} {
		b = le.AppendUint64(b, n)
	}
	if v.Granted {
		b = le.AppendUint64(b, uint64(v.Last))
		for _, id := range v.Voters[:v.Voters.Len()] {
			b = le.AppendUint64(b, uint64(id))
		}
	}
	return b
}

func parsePollReply(b []byte) (v quorum.PollReply, ok bool) {
	voters := (len(b)-replyHeaderSize)/8 - 1
	hasGrant := voters >= 1 && voters <= quorum.MaxMembers
	if len(b)%8 != 0 || (len(b) != replyHeaderSize && !hasGrant) {
		return v, false
	}
	v.From = quorum.ID(le.Uint64(b))
	v.Cluster = le.Uint64(b[8:])
	v.Fence = quorum.Fence{Generation: le.Uint64(b[16:]), Term: le.Uint64(b[24:])}
	if voters > 0 {
		v.Granted = true
		v.Last = timestamp.Timestamp(le.Uint64(b[replyHeaderSize:]))
		for i := range voters {
			id := quorum.ID(le.Uint64(b[replyHeaderSize+8+8*i:]))
			if slices.Contains(v.Voters[:i], id) {
				return quorum.PollReply{}, false // One voter would count twice.
			}
			v.Voters[i] = id
		}
	}
	return v, true
}

// appendStatement encodes what the tags of a reply cover.
func appendStatement(b []byte, v *quorum.PollReply) []byte {
	b = appendPollReply(b, v)
	if v.ClockIsTagged {
		b = le.AppendUint64(b, uint64(v.ClockMillis))
		b = le.AppendUint64(b, uint64(v.LeaderClock))
	}
	return b
}

// clockIsTagged is the top bit of the reading that ends a PollReply frame.
const clockIsTagged = 1 << 63

// clocksSize is that of the readings of the group's clock and of the leader's.
const clocksSize = 2 * 8

// appendLeaderClock ends a PollReply frame.
func appendLeaderClock(b []byte, v *quorum.PollReply) []byte {
	b = le.AppendUint64(b, uint64(v.ClockMillis))
	if v.ClockIsTagged {
		return le.AppendUint64(b, uint64(v.LeaderClock)|clockIsTagged)
	}
	return le.AppendUint64(b, uint64(v.LeaderClock))
}

// parseReplyFrame reads a whole PollReply or DetourResult, from a session with these features.
func parseReplyFrame(
	f fastlane.Frame, features fastlane.Features,
) (v quorum.PollReply, tags []byte, ok bool) {
	body := f.Body
	var clockMillis, reading uint64
	if f.Kind == fastlane.PollReply && features&fastlane.FeatureLeaderClock != 0 {
		end := len(body) - clocksSize
		if end < 0 {
			return v, nil, false
		}
		clockMillis = le.Uint64(body[end:])
		reading = le.Uint64(body[end+8:])
		body = body[:end]
	}
	statement, tags := proof.SplitTags(body)
	isTagged := reading&clockIsTagged != 0
	if isTagged {
		statement = statement[:max(len(statement)-clocksSize, 0)] // It ends with the same two.
	}
	v, ok = parsePollReply(statement)
	v.LeaderClock = time.Duration(reading &^ clockIsTagged)
	v.ClockMillis = int64(clockMillis)
	v.ClockIsTagged = isTagged
	return v, tags, ok && isReply(f.Kind)
}

// isCurrentGeneration records a reply's generation, and returns false if a later one has been seen.
// A recovery or a restore starts a new generation. A majority of the old one may still be running,
// and would confirm its own leader's grants.
func (fe *Frontend) isCurrentGeneration(v *quorum.PollReply) bool {
	known := fe.generation.Load()
	for v.Fence.Generation > known && !fe.generation.CompareAndSwap(known, v.Fence.Generation) {
		known = fe.generation.Load()
	}
	return v.Fence.Generation >= known
}
