package store

import (
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"
	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/internal/placement/guidance"
	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// This file follows the coordinator's advice, which package guidance explains.

// minCatchUps is how many paced copies may run however low their rate is, so that one stalled
// recipient does not hold up all the others.
const minCatchUps = 2

// leaderAdvice is the latest word on which zones should lead.
type leaderAdvice struct {
	leaders guidance.Leaders
	digest  uint64
}

// keepBest deletes the candidates in worse zones than the best one's.
func (a *leaderAdvice) keepBest(r *replica, candidates []*metapb.Peer) []*metapb.Peer {
	return guidance.KeepBest(a.leaders, r.Region.StartKey, candidates, (*metapb.Peer).GetStoreId)
}

// take does nothing if the advice is nil, which means that it has not changed.
func (a *leaderAdvice) take(encoded guidance.Encoded) {
	if encoded != nil {
		*a = leaderAdvice{encoded.Decode(), encoded.Digest()}
	}
}

// catchUps paces the copies to voters that their ranges can do without for now.
type catchUps struct {
	// limiter is safe to use outside the loop.
	limiter       *rate.Limiter
	sending, most int
	out, in       bytesInFlight
}

// bytesInFlight is the size of the paced copies in one direction. The limit 0 stands for none.
type bytesInFlight struct{ used, limit uint64 }

// admits lets a copy of any size run alone, or its voter could never catch up.
func (b bytesInFlight) admits(bytes uint64) bool {
	return b.limit == 0 || b.used == 0 || (b.used <= b.limit && bytes <= b.limit-b.used)
}

func newCatchUps() catchUps {
	return catchUps{limiter: rate.NewLimiter(rate.Inf, engine.ChunkBytes), most: maxCatchUps}
}

// setRate takes 0 for the node's own limit. A low rate goes to few copies, since each makes its
// range keep the log for as long as it runs.
func (c *catchUps) setRate(bytesPerS, nodeBytesPerS uint64) {
	if bytesPerS == 0 {
		c.limiter.SetLimit(rate.Inf)
		c.most = maxCatchUps
		return
	}
	c.limiter.SetLimit(rate.Limit(bytesPerS))
	oneCopy := max(nodeBytesPerS/catchUpShare, 1)
	c.most = max(int(min(bytesPerS/oneCopy, maxCatchUps))+1, minCatchUps)
}

// isPaced is false for a learner, whose copy has a grant, and for a voter that a majority needs.
func isPaced(r *replica, to *metapb.Peer, alive func(*metapb.Peer) bool) bool {
	return rangedesc.Votes(to) && r.Majority(func(p *metapb.Peer) bool {
		return p.Id != to.Id && alive(p) && !slices.Contains(r.behind, p.Id)
	})
}

// hurryCopyIfNeeded ends the pacing of a copy once its range has no majority without the recipient.
func (f *follower) hurryCopyIfNeeded(r *replica, to *metapb.Peer, alive func(*metapb.Peer) bool) {
	if f.copying != nil && f.copying.paced != nil && !isPaced(r, to, alive) {
		f.copying.isHurried.Store(true)
	}
}

// limiters lists those that apply at this moment. ofNode is for all of the node's copies.
func (c *outgoingCopy) limiters(ofNode *rate.Limiter) []*rate.Limiter {
	if c.paced == nil || c.isHurried.Load() {
		return []*rate.Limiter{c.limiter, ofNode}
	}
	return []*rate.Limiter{c.limiter, ofNode, c.paced}
}
