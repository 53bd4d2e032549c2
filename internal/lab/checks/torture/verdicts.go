package torture

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/checks/history"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/onekey"
	"github.com/ledgerline/meridian/internal/machine"
)

// This file checks P9: that `status` claims only what is true. The lab repeatedly observes both the
// members' claims and the facts, which it finds by trying to use the cluster. A verdict cannot
// follow a fault at once, and an observation takes time too. So a claim counts as false only if the
// same fact contradicts it in every observation for maxVerdictLag. "Unknown" is never false.

const (
	// maxVerdictLag is twice the age of the oldest evidence that status says that it uses.
	maxVerdictLag = 10 * time.Second
	// minObservations is how many observations in a row must contradict a claim. Without it, a
	// single slow observation could span maxVerdictLag.
	minObservations  = 3
	observationPause = 500 * time.Millisecond
)

var verdictFaults = []fault{{name: "call-bluff", inject: (*round).callBluff, alone: true}}

// overview is what `meridian status --json` prints, as far as the lab can check it. It is decoded
// here, and not into the server's own type, so that a renamed key fails the run.
type overview struct {
	Verdict    string `json:"verdict"`
	Summary    string `json:"summary"`
	Timestamps string `json:"timestamps"`
	Keys       string `json:"keys"`
	Survives   struct {
		Members int  `json:"members"`
		Stores  int  `json:"stores"`
		Rack    bool `json:"rack"`
	} `json:"survives"`
	Members []struct {
		Name    string `json:"name"`
		Learner bool   `json:"learner"`
	} `json:"members"`

	// ready is whether the same member's /readyz answered 200.
	ready bool
}

// facts is what the lab found by trying, during one observation.
type facts struct {
	timestampsServed bool
	// usable is the names of the machines whose process runs and is not frozen.
	usable map[string]bool
	// ranges is empty if the coordinator gave no routes.
	ranges []rangeFacts
}

type rangeFacts struct {
	start string
	// served says that the range took a write and a read.
	served bool
	voters int
	// racks has an entry for each voter on a usable machine.
	racks []string
}

// auditStatus compares every member's status with the facts, repeatedly, for the given length of
// time. It goes on beyond that only to finish with a claim that has long been false.
func (r *round) auditStatus(length time.Duration) {
	var lies streaks
	previous := r.history.Now()
	end := previous + length
	for lies.needMore(r.history.Now(), end) && !r.failed() {
		if !machine.Sleep(r.ctx, observationPause) {
			return
		}
		began := r.history.Now()
		overviews, found := r.observe(r.ctx, previous)
		previous = began
		var told []string
		for name, o := range overviews {
			r.countVerdict(o.Verdict)
			for _, lie := range o.falseClaims(name, found) {
				told = append(told, name+" "+lie)
			}
		}
		lies = lies.after(told, began, r.history.Now())
		if lie := lies.proven(); lie != "" {
			r.history.Violate("P9", "from %.2fs to %.2fs, %s",
				lies[lie].firstEnded.Seconds(), began.Seconds(), lie)
			return
		}
	}
}

// streaks has each lie of the latest observation, with the observations in a row that found it.
type streaks map[string]streak

type streak struct {
	firstBegan, firstEnded, lastBegan time.Duration
	observations                      int
}

// after returns the streaks that an observation with these lies leaves.
func (s streaks) after(lies []string, began, ended time.Duration) streaks {
	ongoing := streaks{}
	for _, lie := range lies {
		longer, isSeen := s[lie]
		if !isSeen {
			longer = streak{firstBegan: began, firstEnded: ended}
		}
		longer.lastBegan = began
		longer.observations++
		ongoing[lie] = longer
	}
	return ongoing
}

// proven returns a lie that has surely lasted for maxVerdictLag, or "".
func (s streaks) proven() string {
	for _, lie := range slices.Sorted(maps.Keys(s)) {
		lasted := s[lie].lastBegan - s[lie].firstEnded
		if s[lie].observations >= minObservations && lasted >= maxVerdictLag {
			return lie
		}
	}
	return ""
}

// needMore says whether an audit that should stop at end must observe again. A lie's first and last
// observation do not count towards its length. So if they are slow, as on crowded cores, one that
// was found in good time can still be unproven at the end.
func (s streaks) needMore(now, end time.Duration) bool {
	for _, lie := range s {
		if lie.firstBegan+maxVerdictLag <= end {
			return true
		}
	}
	return now < end
}

// observe asks every usable member for its overview, and finds the facts at the same time.
// Timestamps count as served if any client got one that it asked for after since.
func (r *run) observe(ctx context.Context, since time.Duration) (map[string]overview, facts) {
	overviews := map[string]overview{}
	found := facts{usable: map[string]bool{}}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, n := range r.cluster.Machines() {
		found.usable[n.Name] = usable(n)
		if !usable(n) || n.Role != cluster.Member || n.Flag("--name") != n.Name {
			continue
		}
		asking.Go(func() {
			if o, err := r.askOverview(ctx, n); err == nil {
				mu.Lock()
				defer mu.Unlock()
				overviews[n.Name] = o
			}
		})
	}
	if spare := r.spares[cluster.Member]; usable(spare) {
		found.usable[spare.Flag("--name")] = true // It may be a copy of a member that hangs.
	}
	if r.storage != nil {
		found.ranges = r.storage.tryRanges(ctx, time.Second)
	}
	asking.Wait()
	// Without routes no claim about keys can be false. That first wait was short, since there may
	// be no leader. This claim shows that there is one, which on crowded cores can take seconds.
	saysServed := func(o overview) bool { return o.Keys == "served" }
	isUnchecked := found.ranges == nil && r.storage != nil
	if isUnchecked && slices.ContainsFunc(slices.Collect(maps.Values(overviews)), saysServed) {
		found.ranges = r.storage.tryRanges(ctx, shortestHold)
	}
	found.timestampsServed = slices.ContainsFunc(r.timestampClients, func(c history.Client) bool {
		return r.history.Served(c, since)
	})
	return overviews, found
}

func (r *run) askOverview(ctx context.Context, n *cluster.Node) (o overview, err error) {
	ctx, cancel := context.WithTimeout(ctx, replicaTimeout)
	defer cancel()
	if err := r.cluster.GetWithin(ctx, n, "/api/overview", &o); err != nil {
		return o, err
	}
	o.ready = r.cluster.GetWithin(ctx, n, "/readyz", nil) == nil
	return o, nil
}

// falseClaims lists the claims in one member's overview that the facts contradict. The same claim
// and fact always give the same text, which auditStatus relies on to match them across
// observations.
func (o overview) falseClaims(member string, found facts) []string {
	if o.Verdict == "" {
		return []string{"gave no verdict"}
	}
	return slices.Concat(o.falseClaimsAboutMembers(member, found), o.falseClaimsAboutRanges(found))
}

func (o overview) falseClaimsAboutMembers(member string, found facts) (lies []string) {
	saysServed := o.Timestamps == "served" ||
		strings.Contains(o.Summary, "timestamps are served") ||
		strings.Contains(o.Summary, "timestamps and all keys are served")
	saysRefused := o.Timestamps == "unavailable" ||
		(o.Timestamps == "" && o.Verdict == "unavailable")
	if saysServed && !found.timestampsServed {
		lies = append(lies, "said that timestamps are served, but no client got one")
	}
	if saysRefused && found.timestampsServed {
		lies = append(lies, "said that timestamps are refused, but clients got them")
	}
	voters := 0
	running := 0
	for _, m := range o.Members {
		if o.Verdict == "healthy" && !found.usable[m.Name] {
			lies = append(lies, "said healthy, but member "+m.Name+" was down")
		}
		if m.Learner && m.Name == member && o.ready {
			lies = append(lies, "answered /readyz with 200, but was a learner")
		}
		if !m.Learner {
			voters++
			if found.usable[m.Name] {
				running++
			}
		}
	}
	if o.Survives.Members > 0 && running-o.Survives.Members <= voters/2 {
		lies = append(lies, fmt.Sprintf("said that it can lose %d members, but %d of %d voters ran",
			o.Survives.Members, running, voters))
	}
	return lies
}

func (o overview) falseClaimsAboutRanges(found facts) (lies []string) {
	saysServed := o.Keys == "served" || strings.Contains(o.Summary, "all keys are served")
	saysStopped := o.Keys == "unavailable" || o.Verdict == "impaired"
	allServed := len(found.ranges) > 0
	for _, r := range found.ranges {
		allServed = allServed && r.served
		spare := len(r.racks) - (r.voters/2 + 1)
		lie := func(claim, fact string) {
			const format = "said %s, but the range at %q %s"
			lies = append(lies, fmt.Sprintf(format, claim, r.start, fact))
		}
		if saysServed && !r.served {
			lie("that all keys are served", "was not")
		}
		if o.Verdict == "healthy" && len(r.racks) < r.voters {
			lie("healthy", "had a voter that was down")
		}
		if o.Survives.Stores > 0 && (!r.served || spare < o.Survives.Stores) {
			lie(fmt.Sprintf("that it can lose %d storage nodes", o.Survives.Stores), "could not")
		}
		if o.Survives.Rack && (!r.served || spare < mostInOneRack(r.racks)) {
			lie("that it can lose any rack", "could not")
		}
	}
	if saysStopped && allServed {
		lies = append(lies, "said that some keys are not served, but every range took a write")
	}
	return lies
}

func mostInOneRack(racks []string) (most int) {
	counts := map[string]int{}
	for _, rack := range racks {
		counts[rack]++
		most = max(most, counts[rack])
	}
	return most
}

// tryRanges writes to every range and reads from it, all at once. It returns nil if it gets no
// routes in time.
func (s *storage) tryRanges(ctx context.Context, routesWithin time.Duration) []rangeFacts {
	surveying, cancel := context.WithTimeout(ctx, routesWithin)
	defer cancel()
	routes, nodes, err := s.survey(surveying)
	if err != nil {
		return nil
	}
	found := make([]rangeFacts, len(routes))
	var trying sync.WaitGroup
	for i, route := range routes {
		trying.Go(func() { found[i] = s.tryRange(ctx, route, nodes) })
	}
	trying.Wait()
	return found
}

func (s *storage) tryRange(ctx context.Context, route *pdpb.Region, nodes nodesByID) rangeFacts {
	const maxRedirections = 3
	found := rangeFacts{start: string(route.Region.StartKey)}
	for _, peer := range route.Region.Peers {
		if isLearner(peer) {
			continue
		}
		found.voters++
		if n := nodes[peer.StoreId]; n != nil && usable(n) {
			found.racks = append(found.racks, n.Flag("--labels"))
		}
	}
	found.served = s.takesWrites(ctx, route.Region, nodes, maxRedirections)
	return found
}

// takesWrites reports whether a range accepts a write and a read. If the storage nodes answer that
// the range has split or merged, it tries the successors, as a client does.
func (s *storage) takesWrites(
	ctx context.Context, r *metapb.Region, nodes nodesByID, redirections int,
) bool {
	key := probeKey(r, "")
	if !holdsKey(r, key) {
		key = firstKeyOf(r) // The range was split at an earlier probe, and has only this key.
	}
	writeAndRead := func(ctx context.Context, to replica) error {
		if err := s.keys.Touch(ctx, to.Replica, key); err != nil {
			return err
		}
		to.Route = onekey.PastLocks(to.Route)
		_, err := s.keys.Get(ctx, to.Replica, key)
		return err
	}
	successors, err := s.tryReplicas(ctx, r, nodes, writeAndRead)
	if err == nil || len(successors) == 0 || redirections == 0 {
		return err == nil
	}
	return !slices.ContainsFunc(successors, func(newer *metapb.Region) bool {
		return !s.takesWrites(ctx, newer, nodes, redirections-1)
	})
}

// callBluff tests the claim of `status` about what the cluster can lose. It injects one fault or
// none, and waits until status has had time to show it. It then kills as many members and storage
// nodes as status says that the cluster survives. Timestamps and every range must still be served.
func (r *round) callBluff() {
	s := r.storage
	r.withGroup(func(group *round) {
		s.churnMu.Lock()
		faults := []func(){func() {}, r.kill, r.freeze, r.partition, r.oneWay, group.kill}
		faults[r.IntN(len(faults))]()
		r.auditStatus(shortestHold)
		claim, err := r.askOverview(r.ctx, group.leader())
		s.churnMu.Unlock()
		if err != nil {
			return
		}
		members := slices.DeleteFunc(r.shuffled(r.cluster.Members), func(n *cluster.Node) bool {
			return !usable(n)
		})
		doomed := slices.Clone(members[:min(claim.Survives.Members, len(members))])
		members = members[len(doomed):]
		if claim.Survives.Rack && r.coinFlip() {
			doomed = append(doomed, r.cluster.Rack(r.oneOf(r.nodes).Rack)...)
		} else {
			count := min(claim.Survives.Stores, len(r.nodes))
			doomed = append(doomed, r.shuffled(r.nodes)[:count]...)
		}
		r.note("status says that it survives %+v: kill %s", claim.Survives, names(doomed))
		for _, n := range doomed {
			n.Kill()
		}
		if claim.Survives.Members > 0 {
			r.countReached("loss of as many members as status allowed")
			r.awaitService(members)
		}
		if claim.Survives.Rack || claim.Survives.Stores > 0 {
			r.countReached("loss of as many storage nodes as status allowed")
			r.awaitUntil(s.clientsReachEveryRange)
		}
	})
}

// clientsReachEveryRange returns nil if every range takes a write. It tries every replica, and so
// does not depend on the coordinator knowing each range's leader.
func (s *storage) clientsReachEveryRange(ctx context.Context) error {
	ranges := s.tryRanges(ctx, time.Second)
	for _, r := range ranges {
		if !r.served {
			return fmt.Errorf("status had said that the range at %q would be served", r.start)
		}
	}
	if len(ranges) == 0 {
		return errors.New("no routes")
	}
	return nil
}
