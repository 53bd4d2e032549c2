package routesyncer

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/routesync"
	"github.com/ledgerline/meridian/internal/trust"
)

// A member votes as soon as it starts, because timestamps need no routes. But it takes seconds to
// load 640,000 routes, and while it does so it is warming up. If the leader fails meanwhile,
// lookups must not wait for that. So a leader does not wait for the acknowledgement of a follower
// that is warming up, and a leader that is itself far behind hands over to a member that has the
// routes.

// CoversPath is where a member's HTTP server must put ServeCovers.
const CoversPath = "/mirror/v3/covers"

const (
	// warmingHeader marks the refusal of a pull by a member that is still loading its routes.
	warmingHeader = "Meridian-Warming"
	// majorityGrace is how long a leader waits for a true majority, before it counts the members
	// that are warming up as if they had saved the routes.
	majorityGrace = 20 * time.Millisecond
	// handoverGrace is how long a leader that is not up to date has to catch up, before it looks
	// for a member to hand over to.
	handoverGrace = 20 * time.Millisecond
	// Fewer than manyRanges are loaded or copied within a few tens of milliseconds, which is not
	// worth any special treatment.
	manyRanges = 20_000
	// digestGrace is how long a storage node's digest waits for a leader that is not up to date. It
	// waits longer while the leader loads its file, and up to maxGatherTime while routes come in.
	digestGrace   = 250 * time.Millisecond
	maxGatherTime = time.Minute
)

// isExcused says that a leader waits for no acknowledgement from a peer. The caller holds the lock.
//
// A follower that has been away, or whose disk is new, can be millions of changes behind. If no
// majority is left without it, every lookup would wait until it had pulled them all. That wait
// would buy little, since the leader's own failure would then stop the group in any case.
func (s *Syncer) isExcused(p *peer) bool {
	isOther := func(other *peer) bool { return other != p && other.isPulling() }
	isFarBehind := p.isPulling() && p.pulled.Stamp+manyRanges < s.copy.End().Stamp
	return p.warming || (isFarBehind && !s.majority(true, isOther))
}

// isPulling allows for one pull that waits for a change, and for one that takes as long to import.
func (p *peer) isPulling() bool { return time.Since(p.pulledAt) < 2*maxPollWait }

// Warming counts the members, this one included, that are known to be loading their routes.
func (s *Syncer) Warming() (count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.peers {
		if p.warming {
			count++
		}
	}
	if s.warming {
		count++
	}
	return count
}

// IsLoading says that the last pull from a peer was refused because that is loading its file.
func (s *Syncer) IsLoading(addr string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.peers[addr]
	return p != nil && p.warming && !p.caughtUp && !p.hasMore
}

// ServeCovers answers a leader that lacks some positions. It answers 200 if this member covers
// them, and has so many routes that a handover is faster than pulling them. A leader that
// cannot answer from its own file names its last purge, and then this member's file will do too.
func (s *Syncer) ServeCovers(w http.ResponseWriter, r *http.Request) {
	var positions []routesync.Position
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, pageBytes)).Decode(&positions)
	if err != nil || !trust.CallerFrom(r.Context()).Is(trust.Member) {
		http.Error(w, "only members may ask, with a list of positions", http.StatusForbidden)
		return
	}
	s.mu.Lock()
	covers := len(s.copy.Coverage().Lacks(positions)) == 0 && s.copy.Map.Len() >= manyRanges
	ready := covers && s.group.ClusterID != 0
	if purges, err := strconv.ParseUint(r.URL.Query().Get("purges"), 10, 64); err == nil {
		ready = ready || s.copy.PreviewCovers(positions, purges)
	}
	s.mu.Unlock()
	if !ready {
		http.Error(w, "this member is no better placed", http.StatusServiceUnavailable)
	}
}

// Unreached returns the other voters if answers wait for a watermark because most members have
// ceased to pull from this leader, as when its TCP is blocked while Raft's datagrams pass. A leader
// from which they never pulled in this term returns none, so that the lead does not go round and
// round if no member can be called.
func (t *Term) Unreached() (voters []string) {
	s := t.syncer
	s.mu.Lock()
	defer s.mu.Unlock()
	hasPulled := func(p *peer) bool { return !p.pulledAt.IsZero() }
	// Over a slow link, a follower asks again at the latest when its pull has timed out.
	mayPull := func(p *peer) bool { return time.Since(p.pulledAt) < pullTimeout+maxPollWait }
	isLate := !t.proposedAt.IsZero() && time.Since(t.proposedAt) > maxPollWait
	if !isLate || !s.majority(true, hasPulled) || s.majority(true, mayPull) {
		return nil
	}
	for _, addr := range slices.Sorted(maps.Keys(s.peers)) {
		if s.group.Votes[addr] && !s.peers[addr].warming {
			voters = append(voters, addr)
		}
	}
	return voters
}

// IsCold says that this leader lacks routes which another member may have.
func (t *Term) IsCold() bool {
	t.syncer.mu.Lock()
	defer t.syncer.mu.Unlock()
	return t.isCold()
}

// isCold needs the lock. After a recovery no member is up to date, so another is better only while
// this one loads its file. Once this one has begun to answer from its file, any other lacks those
// answers' watermark.
func (t *Term) isCold() bool {
	isLoading := t.syncer.group.ClusterID == 0
	isFromFile := t.isPreviewing && isLoading
	return len(t.core.Lacking()) > 0 && !isFromFile && (isLoading || !t.core.Lost())
}

// BetterLeader returns the address of a voter that has many routes which this leader lacks, or "".
// If there is none, this leader answers from its file, if it can.
func (t *Term) BetterLeader(ctx context.Context) string {
	addr := t.askWhoCovers(ctx)
	if addr == "" {
		t.previewIfPossible()
	}
	return addr
}

func (t *Term) askWhoCovers(ctx context.Context) string {
	s := t.syncer
	var lacking []routesync.Position
	patience := pullTimeout
	var query string
	settled := func() bool {
		query = ""
		if t.core.MayPreview() {
			patience = digestGrace // A silent member must not hold the preview up for long.
		} else if !t.core.Lost() {
			query = "?purges=" + strconv.FormatUint(s.copy.End().Purges, 10)
		}
		lacking = t.core.Lacking()
		return !t.isCold()
	}
	if s.awaitFor(ctx, handoverGrace, settled) {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	body, _ := json.Marshal(lacking) // Nothing in a Position can fail to encode.
	group := s.currentGroup()
	answers := make(chan string, len(group.Votes))
	sentQuery := query // settled writes query again, while some calls may not yet have begun.
	for addr, votes := range group.Votes {
		go func() {
			if votes && addr != group.Self && s.covers(ctx, addr, sentQuery, body) {
				answers <- addr
			} else {
				answers <- ""
			}
		}()
	}
	for range group.Votes {
		if addr := <-answers; addr != "" && !s.awaitFor(ctx, 0, settled) {
			return addr
		}
	}
	return ""
}

func (s *Syncer) covers(ctx context.Context, addr, query string, body []byte) bool {
	url := "http://" + addr + CoversPath + query
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return false
	}
	answer, err := s.client.Do(request)
	if err != nil {
		return false
	}
	defer answer.Body.Close()
	return answer.StatusCode == http.StatusOK && s.dialer.Machine.Hears(addr)
}

// AwaitRoutes returns once the map has the routes that it is about to get from its file or from the
// other members. A digest that was compared before then would differ everywhere, and so have every
// range reported again.
func (t *Term) AwaitRoutes(ctx context.Context) error {
	select {
	case <-t.opened:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-t.gathered:
		return nil
	}
}

// awaitGathered ends the wait of AwaitRoutes once no member is about to supply more routes.
func (t *Term) awaitGathered(ctx context.Context) {
	s := t.syncer
	if s.awaitLoaded(ctx) != nil || !machine.Sleep(ctx, digestGrace) {
		return
	}
	s.awaitFor(ctx, maxGatherTime, func() bool {
		for _, p := range s.peers {
			if p.hasMore || p.warming {
				return t.core.UpToDate()
			}
		}
		return true
	})
	if ctx.Err() == nil {
		close(t.gathered)
	}
}

// awaitLoaded returns once the file has been loaded. It is not woken by each of its pages.
func (s *Syncer) awaitLoaded(ctx context.Context) error {
	for {
		addrs, changed := s.Members()
		if len(addrs) > 0 {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
