package frontend

// This file gathers the proofs with which a relay's answers travel under TLS. Package proof
// explains them. Nothing here is needed for safety in a relay, since the gateway checks it all
// again.

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

// provedWindow is how many batches the prover's queue remembers. Half of them may be in flight. At
// a round trip of 20 ms, 64 full polls carry 157,000 requests a second, which is more than a loop
// can answer.
const provedWindow = 128

// maxReplies has room for two polls of every member, and for duplicates.
const maxReplies = 4 * quorum.MaxMembers

// prover holds the requests that came with a claim, which asks the members to tag their replies for
// that one request. They have a queue of their own, because only so many claims fit into a poll,
// and that limit should not apply to other requests. It is nil in a member, and without TLS.
type prover struct {
	queue        *batch.Queue[claimant]
	claimBatches [provedWindow]claimBatch
	// proof is a buffer.
	proof []byte
}

type claimant struct {
	requester
	claim proof.Claim
}

// claimBatch is the claims of one quorum check, and the replies that have been tagged for them.
type claimBatch struct {
	serial  uint64
	claims  []byte
	replies []taggedReply
}

type taggedReply struct {
	basis           proof.Basis
	reply           quorum.PollReply
	statement, tags []byte
}

func newProver(config Config, polling batch.Policy) *prover {
	if config.Identity == nil || config.Member != nil {
		return nil
	}
	polling.MaxRequests = proof.MaxClaims
	polling.Window = provedWindow
	return &prover{queue: batch.New[claimant](polling)}
}

// addClaim queues a gateway's batch. It gets a proof if it has a claim and this is a relay with
// TLS.
func (l *loop) addClaim(count uint32, who requester, claim []byte) {
	if l.prover == nil || len(claim) == 0 {
		l.add(count, who)
		return
	}
	_, added := l.prover.queue.Add(l.now, count, claimant{who, proof.Claim(claim)})
	if !added {
		l.refuse(&who)
	}
}

// pollForClaims starts the quorum checks that are due.
func (l *loop) pollForClaims() {
	if l.prover == nil {
		return
	}
	queue := l.prover.queue
	queue.Expire(l.now-l.frontend.config.Hold, func(who *claimant) { l.refuse(&who.requester) })
	for q, ok := queue.Next(l.now); ok; q, ok = queue.Next(l.now) {
		b := &l.prover.claimBatches[q.Serial%provedWindow]
		b.serial = q.Serial
		b.claims = b.claims[:0]
		b.replies = b.replies[:0]
		queue.Each(q.Serial, func(who *claimant) { b.claims = append(b.claims, who.claim[:]...) })
		l.check(quorum.Check[origin]{
			Origin: origin{serial: q.Serial, claimBatch: b},
			Count:  q.Count,
			Late:   q.Retries > 0,
			Hops:   quorum.MaxHops,
		})
	}
}

// claimsDueAt takes the time at which the loop must wake, and makes it earlier if pollForClaims has
// work before then.
func (l *loop) claimsDueAt(at time.Duration, limited bool) (time.Duration, bool) {
	if l.prover == nil {
		return at, limited
	}
	if dueAt, due := l.prover.queue.WakeAt(); due && (!limited || dueAt < at) {
		return dueAt, true
	}
	return at, limited
}

// claimBatchOf returns nil unless a poll was sent for claims that are still remembered.
func (l *loop) claimBatchOf(poll uint64) *claimBatch {
	if l.prover == nil {
		return nil
	}
	o := l.checker.OriginOf(poll)
	if o == nil || o.claimBatch == nil || o.claimBatch.serial != o.serial {
		return nil
	}
	return o.claimBatch
}

// keep stores a reply. It returns false for one that the gateways could not check.
func (b *claimBatch) keep(kind fastlane.Kind, v *quorum.PollReply, tags []byte) bool {
	if len(tags)/proof.TagSize != len(b.claims)/proof.ClaimSize || len(b.replies) == maxReplies {
		return false
	}
	b.replies = slices.Grow(b.replies, 1)[:len(b.replies)+1] // This reuses an old reply's buffers.
	r := &b.replies[len(b.replies)-1]
	switch {
	case kind == fastlane.DetourResult:
		r.basis = proof.Confirmed
	case v.ClockIsTagged:
		r.basis = proof.Clocked
	default:
		r.basis = proof.Polled
	}
	r.reply = *v
	r.statement = appendStatement(r.statement[:0], v)
	r.tags = append(r.tags[:0], tags...)
	return true
}

// evidence lists the replies that prove a grant: the one that carried it, and then one from each
// member that showed no higher term. A detour's result needs no others, since the member that sent
// it has counted the majority.
func (b *claimBatch) evidence(into []*taggedReply, grant *quorum.PollReply) []*taggedReply {
	var own *taggedReply
	for i := range b.replies {
		if r := &b.replies[i]; r.reply == *grant {
			// The last match wins. It is the detour's result, if that settled the check.
			own = r
		}
	}
	into = append(into, own)
	for i := 0; i < len(b.replies) && own.basis != proof.Confirmed; i++ {
		r := &b.replies[i]
		supports := r.reply.Cluster == grant.Cluster &&
			r.reply.Fence.Generation == grant.Fence.Generation && !grant.Fence.Before(r.reply.Fence)
		sameMember := func(other *taggedReply) bool { return other.reply.From == r.reply.From }
		if supports && !slices.ContainsFunc(into, sameMember) {
			into = append(into, r)
		}
	}
	return into
}

// settleClaims is settle for a claimBatch. Each claim gets the timestamps at its own offset,
// counted from the top of the grant, whichever of the others still wait.
func (l *loop) settleClaims(b *claimBatch, grant *quorum.PollReply) {
	p := l.prover
	var room [maxReplies]*taggedReply
	evidence := b.evidence(room[:0], grant)
	index := 0
	last := grant.Last
	claimAt := func(i int) *proof.Claim { return (*proof.Claim)(b.claims[i*proof.ClaimSize:]) }
	var answers uint64
	waited := p.queue.Answer(l.now, b.serial, grant.Last,
		func(who *claimant, _ timestamp.Timestamp) {
			for *claimAt(index) != who.claim {
				last -= timestamp.Timestamp(claimAt(index).Count())
				index++
			}
			p.proof = p.proof[:0]
			for _, r := range evidence {
				tag := r.tags[index*proof.TagSize:][:proof.TagSize]
				p.proof = proof.AppendStatement(p.proof, r.basis, r.statement, tag)
			}
			answers++
			l.answerGateway(&who.requester, last, p.proof)
		})
	p.queue.Pace(l.frontend.pollGap())
	p.queue.SetMinRetry(l.frontend.retryGap())
	l.counters.record(answers, uint64(p.queue.Count(b.serial)), waited)
	l.frontend.waits.Observe(waited.Seconds())
}

// appendReply encodes a member's reply to a poll or a detour, with a tag for each claim. A member
// that does not yet have the secret of the reply's generation cannot make tags. It sends an empty
// reply, which counts for no majority. It sets v.ClockIsTagged.
func (fe *Frontend) appendReply(
	b []byte, basis proof.Basis, v *quorum.PollReply, claims []byte,
) []byte {
	if len(claims) == 0 {
		return appendPollReply(b, v)
	}
	if v.From == 0 || fe.config.Issuer == nil { // There is nothing to tag, or nothing to tag with.
		return appendPollReply(b, new(quorum.PollReply))
	}
	own := fe.config.Issuer()
	if own.Cluster != v.Cluster || own.Generation != v.Fence.Generation {
		return appendPollReply(b, new(quorum.PollReply))
	}
	if basis == proof.Polled {
		basis = proof.Clocked
		v.ClockIsTagged = true
	}
	return own.AppendTags(appendStatement(b, v), basis, claims)
}
