package roll

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/outage"
)

const (
	// leadMillis is how far a new roll's horizon is ahead of the group's clock, and renewMillis is
	// how often it is renewed. Without the reserve, that leaves 25 to 30 s in which keepers may be
	// away, and it is as long that a recovery may have to wait.
	leadMillis  = int64(leadership.RollValidity/time.Millisecond) + leadership.ReserveMillis
	renewMillis = 5000
	// spareIDs is how far the horizon is at least ahead of the last ID.
	spareIDs = 1 << 24

	// patience is how long a roll has to become settled before another takes its place.
	patience = 2 * time.Second
	// retryEvery paces the calls to a keeper that has yet to store the latest roll.
	retryEvery = 200 * time.Millisecond
	// A keeper that has failed for replaceAfter is replaced. Any other node that has failed is not
	// asked again for as long.
	replaceAfter = 10 * time.Second
	// reviewEvery is how often all nodes are searched for better keepers, unless they change.
	reviewEvery = time.Second
)

// Contents is what placement reads from the log for the roll.
type Contents struct {
	// Records are those that the roll carries, and Digest is DigestOf them.
	Records map[string][]byte
	Digest  string
	// ExclusionsDigest changes with each rebuild, removal and revocation (putback.go).
	ExclusionsDigest string
	// Decisions, Protections and SafePoint are as in Roll.
	Decisions, Protections string
	SafePoint              uint64
	// RegainedPrefix begins the keys of the Records that change without a decision. A log that has
	// lost such changes takes them back from the roll.
	RegainedPrefix string
	// RevokedPrefix begins the keys of the revocations (missed.go).
	RevokedPrefix string
	// Revocation makes the record of a revocation that only keepers have told of.
	Revocation func(entry string) []byte
	// RemovedIn lists the nodes whose removals a log must take from a missed roll's records.
	RemovedIn func(rolled, logged map[string][]byte) []uint64
	// Nodes are all that have records, in order of ID.
	Nodes           []Node
	AwaitsWitnesses bool
	// Needs comes from the range map, and not from the log. AwaitsNeeds says that a new leader has
	// yet to look there. It then keeps the present keepers, where it might have to undo a choice.
	Needs       outage.Needs
	AwaitsNeeds bool
}

func (c Contents) node(id uint64) (Node, bool) {
	i, found := slices.BinarySearchFunc(c.Nodes, id, func(n Node, id uint64) int {
		return cmp.Compare(n.ID, id)
	})
	if !found {
		return Node{}, false
	}
	return c.Nodes[i], true
}

// Call asks a node what it holds. It is answered through [Publisher.Answered].
type Call struct {
	Node Node
	// Offer, unless it is nil, is a roll to store first. Records is set if the node lacks them.
	Offer   *Roll
	Records map[string][]byte
	// ShowAfter, unless it is zero, asks it to show its roll if that is later.
	ShowAfter Version
}

// Answer is a keeper's reply to a Call.
type Answer struct {
	Holding
	// WallMillis is the keeper's wall clock, in Unix milliseconds.
	WallMillis int64 `json:"wall_ms"`
	// Age is a time for which it has had its roll at least.
	Age time.Duration `json:"age_ns,omitempty"`
	// HasOldDisk says that it is known to have lost a later roll.
	HasOldDisk bool `json:"has_old_disk,omitempty"`
	// These are for Call.ShowAfter. The leader's shell checks the signature, and then sets Roll.
	Signed  []byte            `json:"signed,omitempty"`
	Records map[string][]byte `json:"records,omitempty"`
	Roll    *Roll             `json:"-"`
}

// contact is what the leader has learned from its calls to one node.
type contact struct {
	holding Holding
	// The node's wall clock was wallOffsetMillis ahead of the leader's monotonic clock.
	wallOffsetMillis int64
	// isCalled is set while a call is under way, and offered is what the last call offered.
	isCalled bool
	offered  Version
	// isShowing says that the last call asked for its roll, and hasShown that one was answered.
	isShowing, hasShown bool
	// nextCallAt is when the same offer may be repeated.
	nextCallAt time.Duration
	// The last call ended at endedAt. If it failed, calls have been failing since failingSince.
	hasAnswered, isFailing bool
	endedAt, failingSince  time.Duration
}

// Publisher renews the roll during one leader's term. The shell calls Step regularly, and after
// each answer or wish.
type Publisher struct {
	fence    leadership.Fence
	contacts map[uint64]*contact
	// records are those of the latest roll, which this leader published at publishedAt.
	records     map[string][]byte
	publishedAt time.Duration
	// offeredAt is 0, or when that roll had been committed, which on slow disks is seconds later.
	offeredAt time.Duration
	// publishedBy is 0, or an index by which the log had that roll.
	publishedBy uint64
	// isOnEveryMember says whether every member has stored the log up to an index.
	isOnEveryMember func(index uint64) bool
	// wantedIndex is an index of the log that somebody waits to see in a settled roll.
	wantedIndex uint64
	// hopefuls would be the keepers if they all answered. They were chosen at reviewedAt, from the
	// contents with reviewedDigest.
	hopefuls       []uint64
	reviewedAt     time.Duration
	reviewedDigest string
	// proof is nil unless the log was unproven when the term began.
	proof *proof
	// shown has the answers with earlier generations' rolls, until the next Step.
	shown map[uint64]Answer
}

// NewPublisher begins a term.
func NewPublisher(fence leadership.Fence, isOnEveryMember func(index uint64) bool) *Publisher {
	return &Publisher{
		fence: fence, contacts: map[uint64]*contact{}, isOnEveryMember: isOnEveryMember,
		shown: map[uint64]Answer{},
	}
}

// Want asks for a roll that has the log up to an index.
func (p *Publisher) Want(index uint64) { p.wantedIndex = max(p.wantedIndex, index) }

// Covers says whether a settled roll of this state's generation has the log up to an index. It is
// true as well if the cluster keeps no roll.
func Covers(state leadership.State, index uint64) bool {
	l, found := LedgerIn(state.Records)
	return !found || (l.IsSettled && l.Latest.Position.Index >= index)
}

// Step returns either records to commit, or calls to make. The records must have been applied
// before the next Step, and nothing else may write them.
func (p *Publisher) Step(
	now time.Duration, state leadership.State, contents Contents,
) (commit map[string][]byte, calls []Call) {
	if state.ActiveFormatLevel() < FormatLevel {
		return nil, nil
	}
	ledger, exists := LedgerIn(state.Records)
	_, isUnproven := leadership.UnprovenIn(state.Records)
	if isUnproven && exists && ledger.Latest.Version.Fence != p.fence {
		return p.prove(now, state, contents, ledger)
	}
	if isUnproven && !exists {
		return withoutRoll(), nil // A leader that knew no such mark has ended the roll.
	}
	if missed := p.takeMissed(state, contents); len(missed) > 0 {
		return missed, nil
	}
	return p.renew(now, state, contents, ledger)
}

// renew is Step for a log that may publish.
func (p *Publisher) renew(
	now time.Duration, state leadership.State, contents Contents, ledger Ledger,
) (commit map[string][]byte, calls []Call) {
	exists := state.Records[LedgerKey] != nil
	isOwn := ledger.Latest.Version.Fence == p.fence
	if isOwn && !ledger.IsSettled && p.maySettle(ledger.Latest, state, contents) {
		return ledger.settling(), nil
	}
	if !exists && !mayBegin(contents.Nodes) {
		return nil, nil
	}
	next := p.draft(now, state, contents, ledger)
	if isOwn && p.offeredAt == 0 {
		p.offeredAt = now
	}
	isPatient := isOwn && !ledger.IsSettled && now-p.offeredAt < patience
	// The roll's deadline draws near even while the group's clock leaves time out.
	isOld := now-p.publishedAt >= renewMillis*time.Millisecond
	switch {
	case len(next.Counted()) == 0 && exists:
		// Every keeper is lost, and no node can succeed them, so the cluster has no roll again.
		return withoutRoll(), nil
	case len(next.Counted()) == 0 || isPatient:
		// There is nobody to send it to, or the last one may yet be settled.
	case !isOwn || isOld || p.isOutdated(ledger.Latest, next, state):
		p.records = contents.Records
		p.publishedAt = now
		p.offeredAt = 0
		p.publishedBy = 0
		return ledger.publishing(next, state), nil
	}
	missed := MissedFrom(state.Records[MissedKey])
	unread := missed.returned(contents)
	if missed.Since != (Version{}) || ledger.Latest.FloorWasGuessed {
		unread = append(unread, p.unasked(now, contents)...)
	}
	return nil, p.calls(now, contents, ledger, isOwn, unread)
}

// mayBegin says whether a cluster that has no roll should get one. Timestamps then need its
// keepers. So a few storage nodes of our own must not begin one among TiKV's, and neither must one
// or two keepers that hold no data.
func mayBegin(nodes []Node) bool {
	var keepers, own, foreign int
	for _, n := range nodes {
		switch {
		case n.IsGone || (n.HoldsNoData && (n.IsSilent || n.IsLeaving)):
			// It counts for nothing.
		case n.HoldsNoData:
			keepers++
		case n.IsForeign:
			foreign++
		default:
			own++
		}
	}
	return keepers >= MinKeepers || (own > 0 && foreign == 0)
}

func (p *Publisher) holdersOf(r Roll) (holders []uint64) {
	for _, id := range r.Counted() {
		if p.contact(id).holding.Version == r.Version {
			holders = append(holders, id)
		}
	}
	return holders
}

// KeepersClocks returns the wall clocks, in Unix milliseconds, of the latest roll's keepers that
// answer, and how many keepers it counts. There are none until this leader has settled one.
func (p *Publisher) KeepersClocks(
	now time.Duration, state leadership.State,
) (walls []int64, keepers int) {
	ledger, _ := LedgerIn(state.Records)
	if !ledger.IsSettled || ledger.Latest.Version.Fence != p.fence {
		return nil, 0
	}
	counted := ledger.Latest.Counted()
	for _, id := range counted {
		if c := p.contact(id); c.hasAnswered && !c.isFailing {
			walls = append(walls, now.Milliseconds()+c.wallOffsetMillis)
		}
	}
	return walls, len(counted)
}

// Failing returns the nodes whose calls have been failing for longer than a roll may take. Their
// heartbeats may still be heard, but they are of no use as keepers.
func (p *Publisher) Failing(now time.Duration) (nodes []uint64) {
	for id, c := range p.contacts {
		if c.isFailing && now-c.failingSince >= patience && now-c.endedAt < replaceAfter {
			nodes = append(nodes, id)
		}
	}
	return sortedSet(nodes)
}

// Reached returns the nodes that have answered a call in this term.
func (p *Publisher) Reached() (nodes []uint64) {
	for id, c := range p.contacts {
		if c.hasAnswered {
			nodes = append(nodes, id)
		}
	}
	return sortedSet(nodes)
}

func (p *Publisher) contact(id uint64) *contact {
	if p.contacts[id] == nil {
		p.contacts[id] = new(contact)
	}
	return p.contacts[id]
}

// draft returns the roll that would be published now.
func (p *Publisher) draft(
	now time.Duration, state leadership.State, contents Contents, ledger Ledger,
) Roll {
	last := ledger.Latest
	next := Roll{
		Cluster:         state.Cluster,
		Version:         Version{Fence: p.fence, Serial: last.Version.Serial + 1},
		Position:        state.Position(),
		ClockMillis:     state.ClockMillis,
		Former:          ledger.settledKeepers(),
		Keepers:         last.Keepers,
		Digest:          contents.Digest,
		Decisions:       contents.Decisions,
		Protections:     contents.Protections,
		SafePoint:       contents.SafePoint,
		Exclusions:      ledger.nextExclusions(contents.ExclusionsDigest, state.Index),
		SinceID:         last.SinceID,
		AwaitsWitnesses: contents.AwaitsWitnesses,
		FloorWasGuessed: last.FloorWasGuessed,
	}
	next.HorizonMillis = max(last.HorizonMillis, state.ClockMillis+leadMillis,
		state.Ceiling.Millis()+leadership.ReserveMillis+renewMillis)
	next.HorizonID = max(last.HorizonID, leadership.IDFloorAt(next.HorizonMillis),
		state.LastID()+spareIDs)
	for _, m := range state.Members {
		listed := leadership.Member{Name: m.Name, Addr: m.Addr, Voter: m.Voter}
		next.Members = append(next.Members, listed)
	}
	if !ledger.IsInherited {
		next.Keepers = p.keepers(now, contents, next.Former, last)
	}
	if last.Version == (Version{}) {
		next.Former = next.Keepers
		next.SinceID = state.LastID()
		next.FloorWasGuessed = state.Generation > 1
	}
	next.Excused = next.excusable(last.Excused, contents)
	return next
}

// keepers chooses among the present keepers, and the other nodes that have just answered.
func (p *Publisher) keepers(
	now time.Duration, contents Contents, former []uint64, last Roll,
) []uint64 {
	if contents.AwaitsNeeds {
		return last.Keepers
	}
	present := slices.Concat(former, last.Keepers)
	var fit []Node
	var unfit []uint64
	for _, id := range sortedSet(slices.Concat(present, p.hopefuls)) {
		node, known := contents.node(id)
		c := p.contact(id)
		isPresent := slices.Contains(present, id)
		hasFailed := c.isFailing && now-c.failingSince >= replaceAfter
		hasJustAnswered := c.hasAnswered && !c.isFailing && now-c.endedAt < replaceAfter
		switch {
		case !known || node.IsGone || slices.Contains(last.Excused, id):
			// It cannot be a keeper.
		case !node.IsLeaving && ((isPresent && !hasFailed) || hasJustAnswered):
			node.IsSilent = c.isFailing
			fit = append(fit, node)
			if node.IsInMaintenance && slices.Contains(former, id) {
				unfit = slices.Insert(unfit, 0, id) // It is better than a silent one.
			}
		case slices.Contains(former, id):
			unfit = append(unfit, id)
		}
	}
	chosen := choose(fit, present, contents.Needs)
	unfit = without(unfit, chosen)
	lacking := min(max(MinKeepers-len(chosen), 0), len(unfit))
	return sortedSet(append(chosen, unfit[:lacking]...))
}

func sortedSet(ids []uint64) []uint64 {
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (p *Publisher) isOutdated(last, next Roll, state leadership.State) bool {
	isSame := slices.Equal(last.Keepers, next.Keepers) && slices.Equal(last.Former, next.Former) &&
		slices.Equal(last.Excused, next.Excused) && slices.Equal(last.Members, next.Members) &&
		last.Digest == next.Digest && last.AwaitsWitnesses == next.AwaitsWitnesses &&
		last.Protections == next.Protections
	return !isSame || next.HorizonMillis-last.HorizonMillis >= renewMillis ||
		state.LastID()+spareIDs/2 > last.HorizonID || last.Position.Index < p.wantedIndex
}

// calls offers the latest roll to the keepers that lack it, and asks the hopefuls whether they run.
// It also asks the unread nodes what they hold.
func (p *Publisher) calls(
	now time.Duration, contents Contents, ledger Ledger, isOwn bool, unread []uint64,
) (calls []Call) {
	latest := ledger.Latest
	counted := latest.Counted()
	p.review(now, contents, counted)
	for _, id := range sortedSet(slices.Concat(counted, p.hopefuls, unread)) {
		node, known := contents.node(id)
		call := Call{Node: node}
		c := p.contact(id)
		var offered Version
		mustShow := p.mustShow(c, contents)
		if mustShow {
			call.ShowAfter = beforeAnyRoll
		} else if isOwn && slices.Contains(counted, id) {
			offered = latest.Version
			call.Offer = &latest
		}
		if call.Offer != nil && c.hasAnswered && c.holding.Digest != latest.Digest {
			call.Records = p.records
		}
		isStored := call.Offer != nil && c.holding.Version == offered
		isTooSoon := c.offered == offered && c.isShowing == mustShow && now < c.nextCallAt
		if !known || c.isCalled || isStored || isTooSoon {
			continue
		}
		c.isCalled = true
		c.offered = offered
		c.isShowing = mustShow
		c.nextCallAt = now + retryEvery
		if call.Offer == nil && !mustShow {
			c.nextCallAt = now + replaceAfter/2
		}
		calls = append(calls, call)
	}
	return calls
}

func (p *Publisher) review(now time.Duration, contents Contents, present []uint64) {
	isRecent := contents.Digest == p.reviewedDigest && now-p.reviewedAt < reviewEvery
	if isRecent || contents.AwaitsNeeds {
		return
	}
	p.reviewedAt = now
	p.reviewedDigest = contents.Digest
	var hopeful []Node
	for _, n := range contents.Nodes {
		c := p.contacts[n.ID]
		hasFailed := c != nil && c.isFailing && now-c.endedAt < replaceAfter
		if !n.IsGone && !n.IsLeaving && !n.IsSilent && !n.IsForeign && !hasFailed {
			hopeful = append(hopeful, n)
		}
	}
	p.hopefuls = choose(hopeful, present, contents.Needs)
}

// Answered ends a Call. The answer is nil if the call failed.
func (p *Publisher) Answered(now time.Duration, node uint64, answer *Answer) {
	c := p.contact(node)
	c.isCalled = false
	c.endedAt = now
	if answer == nil {
		c.fail(now)
		return
	}
	if !c.hasAnswered && c.offered != (Version{}) {
		c.nextCallAt = now // The first offer came without the records, which it may lack.
	}
	if p.proof != nil {
		p.proof.hear(now, node, *answer)
	}
	if c.isShowing {
		c.hasShown = true
		p.shown[node] = *answer
	}
	c.hasAnswered = true
	holding := answer.Holding
	c.holding = holding
	c.wallOffsetMillis = answer.WallMillis - now.Milliseconds()
	isRefused := c.offered != (Version{}) && holding.Version != c.offered
	if isRefused || holding.Promised > p.fence.Generation {
		c.fail(now)
	} else {
		c.isFailing = false
	}
}

func (c *contact) fail(now time.Duration) {
	if !c.isFailing {
		c.isFailing = true
		c.failingSince = now
	}
}
