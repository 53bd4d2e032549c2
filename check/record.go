package main

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client"
)

// kind says what an operation asked for.
type kind string

const (
	kindTimestamp kind = "timestamp" // Value is the last of Count consecutive timestamps.
	kindID        kind = "id"        // Value is the ID.
	kindRoute     kind = "route"     // Value is the version of the range that holds Key.
	kindReplicas  kind = "replicas"  // Value is the conf_ver of the range whose ID is Key.
	kindLookup    kind = "lookup"    // A client.Router found a route.
	kindRead      kind = "read"      // Value is what the register Key held.
	kindWrite     kind = "write"     // Value was offered to the register Key.
	kindInsert    kind = "insert"    // Key was written, once and for all.
	kindReadBack  kind = "read-back" // At the end, Key was there if Value is 1.
	kindTransfer  kind = "transfer"  // A transaction set its teller's counter, Key, to Value.
	kindCounter   kind = "counter"   // A snapshot held Value in the teller's counter Key.
	kindAudit     kind = "audit"     // The accounts of a snapshot added up to Value.
	kindMove      kind = "move"      // `meridian moves` listed a move with the cause Key.
	kindRepair    kind = "repair"    // Value bytes were copied, at a budget of Count a second.
	kindStatus    kind = "status"    // Claim is what `meridian status` said.
)

// These kinds come from clients that only some scenarios run.
const (
	kindGet       kind = "get"        // A client found Value in Key, or 0 if nothing.
	kindPut       kind = "put"        // It put Value in Key, or deleted Key if Value is 0.
	kindSwap      kind = "swap"       // It offered Value in place of Count, and was not refused.
	kindNoSwap    kind = "no-swap"    // It offered Value in place of Count, and was refused.
	kindHasty     kind = "hasty"      // Value is a timestamp from a stock client with deadlines.
	kindSave      kind = "save"       // The coordinator was asked to keep Value under Key.
	kindLoad      kind = "load"       // It had Value under Key.
	kindSafePoint kind = "safe-point" // Value is the GC safe point.
	kindLie       kind = "lie"        // The thief Via answered with the timestamp Value.
	kindHeld      kind = "held"       // The call Key met an election. Saw is its error, if any.
	kindTry       kind = "try"        // Package txn sent the node Via one try of a call.
	kindEdition   kind = "edition"    // A server answered a poll of the route feed.
	kindFed       kind = "fed"        // A Router had a new edition, whose date is Value.
	kindCached    kind = "cached"     // That Router had a Route to Key, whose epoch is Value.
	kindPin       kind = "pin"        // The node Via said that the Route to Key was pinned.
	kindSource    kind = "source"     // A frontend with the role Key answered the gateway Via.
	kindPayment   kind = "payment"    // A contended transaction raised the count of them to Value.
)

// These kinds come from the log of the storage node Via. Key is a range, and Value a term.
const (
	kindVote    kind = "vote"    // It voted in a list.
	kindTerm    kind = "term"    // It learned of the term from a list.
	kindWin     kind = "win"     // It won the term in a list.
	kindCounted kind = "counted" // By Got, the term's winner had counted its vote.
)

// Each of these kinds has only one right answer, which is Want. Key says what was asked.
const (
	kindScan     kind = "scan"     // A scan of keys that never change.
	kindConstant kind = "constant" // A read of a key that was written earlier, and never again.
	kindLasting  kind = "lasting"  // A read of a key after its last write was acknowledged.
	kindSuccess  kind = "success"  // Whether a command claimed to have done what was not done.
	kindOutcome  kind = "outcome"  // The accounts of a transfer, after its gateway failed.
	kindLimit    kind = "limit"    // A request that must be refused, or else honoured in full.
	kindKept     kind = "kept"     // What the operator had set, after a fault.
	kindRefusal  kind = "refusal"  // The same, after a command that says that it changed nothing.
	kindPlaced   kind = "placed"   // Where a key's replicas are, after a rule or a command.
	kindRight    kind = "right"    // Whether a certificate was allowed a call.
	kindTheft    kind = "theft"    // What a thief has changed about others' nodes and ranges.
)

// op is one request and its answer. All times count from the start of the scenario, on one clock.
// Sent is read before the request leaves, and Got after its answer has arrived, so a slow checker
// can only widen the interval, which never turns a right answer into a wrong one.
type op struct {
	Kind      kind
	Via       string `json:",omitempty"`
	Key       string `json:",omitempty"`
	Value     uint64 `json:",omitempty"`
	Count     uint64 `json:",omitempty"`
	Sent, Got time.Duration
	OK        bool
	Claim     *claim        `json:",omitempty"`
	Route     *client.Route `json:",omitempty"`
	Saw, Want string        `json:",omitempty"`
}

// claim holds the verdicts of one run of `meridian status`.
type claim struct {
	Timestamps, Keys          string
	SpareMembers, SpareStores int
	SparesRack                bool
	EvidenceAge               time.Duration
}

// fact names something that a scenario knows to be true, because it has made it so.
type fact string

const (
	noMajority    fact = "no majority"     // No majority of verified members is connected.
	isolated      fact = "isolated"        // The member Via reaches no other server.
	keysDown      fact = "keys down"       // Some range has no connected majority.
	noSpareMember fact = "no spare member" // The loss of one more member would stop the group.
	mustServe     fact = "must serve"      // Timestamps and keys must be served at some time.
	mustResume    fact = "must resume"     // Service must resume within 2 s of From.
	storesWell    fact = "stores well"     // No storage node has failed so far.
	reachable     fact = "reachable"       // P8 applies.
	viaServed     fact = "via served"      // P8 applies to the client Via.
	keysServed    fact = "keys served"     // Every range of Keys must keep taking writes.
	clocksWrong   fact = "clocks wrong"    // Most wall clocks have been stepped.
	keepersAway   fact = "keepers away"    // Over half of the storage nodes are out of reach.
	keysStopped   fact = "keys stopped"    // Nobody may serve Keys, or the node Via may not.
	clientServed  fact = "client served"   // Every range must keep serving the client Via.
	takenOver     fact = "taken over"      // One takeover is all that can move time ahead.
	rebuiltAway   fact = "rebuilt away"    // The ranges of the node Via were rebuilt elsewhere.
	fed           fact = "fed"             // A Router must keep getting editions of the route feed.
	relaysSuffice fact = "relays suffice"  // A large fleet has four relays that work.
	kindServed    fact = "kind served"     // Operations of the kind Via must keep succeeding.
)

// window is a period in which a fact held. It lies strictly inside the fault that caused it.
type window struct {
	Fact     fact
	Via, Why string
	Keys     span
	From, To time.Duration
}

// finding is a broken promise.
type finding struct {
	Promise string
	At      time.Duration
	Text    string
}

// record is all that the judges see.
type record struct {
	Began      time.Time
	Ops        []op
	Windows    []window
	Recoveries []time.Duration // When each recover or restore began.
	Losses     []loss          // What `range recover` was allowed to lose.
	Observed   []finding       // What needs no judge, such as a server's panic.
	Faults     []time.Duration // When each fault was injected.
}

// recorder lets many clients add to a record.
type recorder struct {
	mu     sync.Mutex
	record record
	// pending holds the writes that are on their way. Another client may have read them already.
	pending sync.Map
}

func (r *recorder) now() time.Duration {
	return time.Since(r.record.Began)
}

func (r *recorder) update(change func(*record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.record)
}

// add records an operation whose answer has just arrived.
func (r *recorder) add(o op) {
	o.Got = r.now()
	r.update(func(rec *record) { rec.Ops = append(rec.Ops, o) })
}

// write records a write, whose outcome is unknown unless send returns nil.
func (r *recorder) write(o op, send func() error) {
	o.Sent = r.now()
	r.pending.Store(&o, o)
	o.OK = send() == nil
	o.Got = r.now()
	r.update(func(rec *record) {
		rec.Ops = append(rec.Ops, o)
		r.pending.Delete(&o)
	})
}

// final returns the record, with the writes that are still on their way as of unknown outcome.
func (r *recorder) final() (final record) {
	r.update(func(rec *record) {
		final = *rec
		final.Ops = slices.Clip(rec.Ops)
		for _, o := range r.pending.Range {
			unknown := o.(op)
			unknown.Got = r.now()
			final.Ops = append(final.Ops, unknown)
		}
	})
	return final
}

// compare records an answer to a question that has only one right answer.
func (r *recorder) compare(k kind, sent time.Duration, question string, saw, want any) {
	o := op{Kind: k, Key: question, Sent: sent, OK: true}
	o.Saw = fmt.Sprint(saw)
	o.Want = fmt.Sprint(want)
	r.add(o)
}

func (r *recorder) addWindow(w window) {
	r.update(func(rec *record) { rec.Windows = append(rec.Windows, w) })
}

// snapshot shares the record's slices, which is safe because they are only appended to.
func (r *recorder) snapshot() record {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.record
}

// answered returns copies of the successful operations of one kind.
func (r *record) answered(k kind) []op {
	var ops []op
	for _, o := range r.Ops {
		if o.Kind == k && o.OK {
			ops = append(ops, o)
		}
	}
	return ops
}

func byKey(ops []op) map[string][]op {
	groups := map[string][]op{}
	for _, o := range ops {
		groups[o.Key] = append(groups[o.Key], o)
	}
	return groups
}

// firstAnswer returns the earliest answer to those of ops that were sent at since or later.
func firstAnswer(ops []op, since time.Duration) (got time.Duration, found bool) {
	for _, o := range ops {
		if o.Sent >= since && (!found || o.Got < got) {
			got = o.Got
			found = true
		}
	}
	return got, found
}

// within reports whether the operation was both sent and answered in the period.
func (o op) within(from, to time.Duration) bool {
	return o.Sent >= from && o.Got <= to
}

// first returns the lowest value of a batch.
func (o op) first() uint64 {
	return o.Value - max(o.Count, 1) + 1
}
