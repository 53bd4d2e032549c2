package main

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	bankTotal = 8000

	// docs/threat-model.md puts the ceiling about 3 s ahead of the clock, and docs/recovery.md
	// adds 10 s for each recovery.
	clockSlack   = 5 * time.Second
	recoveryLead = 10 * time.Second

	// rollLasts is how long time must go on without most keepers of the roll (docs/recovery.md).
	rollLasts = 25 * time.Second

	// `status` states the age of its evidence as "about" so much. This is allowed on top.
	statusSlack = 2 * time.Second

	resumeWithin = 2 * time.Second // This is issue 12's limit for an ordinary reboot.
	longestStall = 5 * time.Second // This is our reading of P8's "not for long".
)

// judge checks a record against one promise, and calls fail for each violation.
type judge struct {
	promise string
	check   func(r *record, fail failFunc)
}

type failFunc func(at time.Duration, format string, args ...any)

var judges = []judge{
	{"P1/unique", judgeUnique(kindTimestamp)},
	{"P1/order", judgeOrder},
	{"P1/ids", judgeUnique(kindID)},
	{"P1/clock", judgeClock},
	{"P1/jump", judgeJumps},
	{"P2/silence", judgeSilence},
	{"P3/epochs", judgeEpochs},
	{"P3/forged", judgeForgeries},
	{"P3/cache", judgeCache},
	{"P3/pins", judgePins},
	{"live/feed", judgeFeed},
	{"P4/registers", judgeRegisters(kindRead, kindWrite)},
	{"P4/inserts", judgeInserts},
	{"P4/bank", judgeBank},
	{"P4/commits", judgeCommits},
	{"P4/lease", judgeLease},
	{"P4/votes", judgeVotes},
	{"P5/moves", judgeMoves},
	{"P6/budget", judgeBudget},
	{"P9/too-good", judgeOptimism},
	{"P9/too-bad", judgePessimism},
	{"live/service", judgeService},
	{"live/outage", judgeOutage},
	{"live/client-outage", judgeClientService},
	{"live/progress", judgeProgress},
	{"live/fairness", judgeFairness},
	{"live/shield", judgeShield},
	{"P4/payments", judgeUnique(kindPayment)},
	{"P4/idle-rival", judgeIdleRivals},
	{"timing/reboot", judgeResumption},
	{"timing/P8", judgeStalls},
	{"timing/relay", judgeRelayStalls},
	{"P1/deadlines", judgeHastyTimestamps},
	{"P4/swaps", judgeSwaps},
	{"P4/keys", judgeKeys},
	{"P4/scans", judgeAnswers(kindScan)},
	{"P4/constants", judgeAnswers(kindConstant)},
	{"P4/outcomes", judgeAnswers(kindOutcome)},
	{"P4/lasting", judgeAnswers(kindLasting)},
	{"P9/success", judgeAnswers(kindSuccess)},
	{"P6/placed", judgeAnswers(kindPlaced)},
	{"api/limits", judgeAnswers(kindLimit)},
	{"api/refusals", judgeAnswers(kindRefusal)},
	{"api/holds", judgeHolds},
	{"state/kept", judgeAnswers(kindKept)},
	{"state/registers", judgeRegisters(kindLoad, kindSave)},
	{"state/safe-point", judgeSafePoints},
	{"security/rights", judgeAnswers(kindRight)},
	{"security/lies", judgeLies},
	{"security/theft", judgeAnswers(kindTheft)},
}

// isTiming reports whether a promise is about speed, which a busy machine can break by itself.
func isTiming(promise string) bool {
	return strings.HasPrefix(promise, "timing/")
}

func (j judge) allowsLosses() bool {
	isAboutData := strings.HasPrefix(j.promise, "P4/") && j.promise != "P4/lease"
	return isAboutData || j.promise == "P9/too-bad"
}

func (j judge) run(r *record) []finding {
	if j.allowsLosses() {
		r = r.withoutLosses()
	}
	var found []finding
	j.check(r, func(at time.Duration, format string, args ...any) {
		found = append(found, finding{j.promise, at, fmt.Sprintf(format, args...)})
	})
	return found
}

func judgeUnique(k kind) func(*record, failFunc) {
	return func(r *record, fail failFunc) {
		ops := r.answered(k)
		slices.SortFunc(ops, func(a, b op) int { return cmp.Compare(a.Value, b.Value) })
		for i := 1; i < len(ops); i++ {
			if ops[i].first() <= ops[i-1].Value {
				fail(max(ops[i].Got, ops[i-1].Got), "given twice: %+v and %+v", ops[i-1], ops[i])
			}
		}
	}
}

// eachAfter calls visit with each of later, and the highest of earlier that had been answered
// before it was sent.
func eachAfter(earlier, later []op, visit func(highest, o op)) {
	highest := slices.Clone(earlier)
	slices.SortFunc(highest, func(a, b op) int { return cmp.Compare(a.Got, b.Got) })
	got := make([]time.Duration, len(highest))
	for i := range highest {
		got[i] = highest[i].Got
		if i > 0 && highest[i-1].Value > highest[i].Value {
			highest[i] = highest[i-1]
		}
	}
	for _, o := range later {
		n := sort.Search(len(got), func(i int) bool { return got[i] >= o.Sent })
		if n > 0 {
			visit(highest[n-1], o)
		}
	}
}

func judgeOrder(r *record, fail failFunc) {
	ops := r.answered(kindTimestamp)
	eachAfter(ops, ops, func(highest, o op) {
		if o.first() <= highest.Value {
			fail(o.Got, "%+v is not above %+v", o, highest)
		}
	})
}

// judgeClock allows for any one wrong clock. It says nothing of a time when most were wrong.
func judgeClock(r *record, fail failFunc) {
	for _, o := range r.answered(kindTimestamp) {
		isUnknown := func(w window) bool {
			return w.Fact == clocksWrong && o.Got >= w.From && o.Sent <= w.To
		}
		if slices.ContainsFunc(r.Windows, isUnknown) {
			continue
		}
		physical := time.UnixMilli(int64(o.Value >> 18)).Sub(r.Began)
		lead := clockSlack
		for _, began := range r.Recoveries {
			if began < o.Got {
				lead += recoveryLead + clockSlack
			}
		}
		standsStill := func(w window) bool {
			return w.Fact == keepersAway && o.Got >= w.From+rollLasts && o.Sent <= w.To
		}
		isBehind := physical < o.Sent-clockSlack && !slices.ContainsFunc(r.Windows, standsStill)
		if physical > o.Got+lead || isBehind {
			fail(o.Got, "%+v is %v from the clock", o, physical-o.Got)
		}
	}
}

// judgeSilence also covers P7: a scenario declares noMajority where the only majority would have
// to count a member with an old or empty disk.
func judgeSilence(r *record, fail failFunc) {
	for _, w := range r.Windows {
		if w.Fact != noMajority && w.Fact != isolated {
			continue
		}
		for _, o := range r.Ops {
			needsMajority := o.Kind == kindTimestamp || o.Kind == kindID || o.Kind == kindRoute ||
				o.Kind == kindEdition
			applies := w.Fact == noMajority || strings.HasSuffix(o.Via, "@"+w.Via)
			if needsMajority && applies && o.OK && o.within(w.From, w.To) {
				fail(o.Got, "answered %v into %q: %+v", o.Sent-w.From, w.Why, o)
			}
		}
	}
}

func judgeEpochs(r *record, fail failFunc) {
	for _, k := range []kind{kindRoute, kindReplicas} {
		for _, ops := range byKey(r.answered(k)) {
			eachAfter(ops, ops, func(highest, o op) {
				if o.Value < highest.Value {
					fail(o.Got, "%+v went back from %+v", o, highest)
				}
			})
		}
	}
}

var registerModel = porcupine.Model{
	Init: func() any { return uint64(0) },
	Step: func(state, input, _ any) (bool, any) {
		o := input.(op)
		if o.Kind == kindWrite || o.Kind == kindSave || o.Kind == kindPut {
			return true, o.Value
		}
		return o.Value == state, state
	},
}

// judgeRegisters checks linearizability. Every written value is unique, so a write whose outcome
// is unknown either was never read and can be left out, or took effect before its first read ended.
func judgeRegisters(read, write kind) func(*record, failFunc) {
	return func(r *record, fail failFunc) {
		for key, ops := range byKey(r.registerHistory(read, write)) {
			if result := linearize(ops); result != porcupine.Ok {
				fail(0, "the linearizability of register %q is: %s", key, result)
			}
		}
	}
}

// registerHistory returns the reads, and the writes that are known to have taken effect.
func (r *record) registerHistory(read, write kind) []op {
	ops := r.answered(read)
	firstRead := map[uint64]time.Duration{}
	for _, o := range ops {
		if at, seen := firstRead[o.Value]; !seen || o.Got < at {
			firstRead[o.Value] = o.Got
		}
	}
	for _, o := range r.Ops {
		at, wasRead := firstRead[o.Value]
		if o.Kind != write || (!o.OK && !wasRead) {
			continue
		}
		if !o.OK {
			o.Got = max(at, o.Sent)
		}
		ops = append(ops, o)
	}
	return ops
}

func linearize(ops []op) porcupine.CheckResult {
	var history []porcupine.Operation
	for _, o := range ops {
		call := porcupine.Operation{Input: o, Call: int64(o.Sent), Return: int64(o.Got)}
		history = append(history, call)
	}
	return porcupine.CheckOperationsTimeout(registerModel, history, time.Minute)
}

func judgeInserts(r *record, fail failFunc) {
	readBack := byKey(r.answered(kindReadBack))
	isAbsent := func(o op) bool { return o.Value == 0 }
	for _, o := range r.answered(kindInsert) {
		if slices.ContainsFunc(readBack[o.Key], isAbsent) {
			fail(o.Got, "acknowledged and lost: %+v", o)
		}
	}
}

// judgeAnswers judges a kind of question that has only one right answer.
func judgeAnswers(k kind) func(*record, failFunc) {
	return func(r *record, fail failFunc) {
		for _, o := range r.answered(k) {
			if o.Saw != o.Want {
				fail(o.Got, "%s: got %q, want %q", o.Key, o.Saw, o.Want)
			}
		}
	}
}

func judgeBank(r *record, fail failFunc) {
	for _, o := range r.answered(kindAudit) {
		if o.Value != bankTotal {
			fail(o.Got, "the accounts add up to %d instead of %d", o.Value, bankTotal)
		}
	}
}

// judgeCommits checks that a snapshot holds every transaction that was acknowledged before it.
func judgeCommits(r *record, fail failFunc) {
	counters := byKey(r.answered(kindCounter))
	for teller, transfers := range byKey(r.answered(kindTransfer)) {
		eachAfter(transfers, counters[teller], func(highest, o op) {
			if o.Value < highest.Value {
				fail(o.Got, "%+v misses the commit %+v", o, highest)
			}
		})
	}
}

// judgeLease refuses an answer to a request that was sent when no ban check could pass.
func judgeLease(r *record, fail failFunc) {
	for _, w := range r.Windows {
		if w.Fact != keysStopped {
			continue
		}
		for _, o := range r.Ops {
			needsLease := o.Kind == kindRead || o.Kind == kindWrite || o.Kind == kindInsert
			applies := w.Keys.holds(o.Key) && (w.Via == "" || w.Via == o.Via)
			if needsLease && applies && o.OK && o.within(w.From, w.To) {
				fail(o.Got, "answered %v into %q: %+v", o.Sent-w.From, w.Why, o)
			}
		}
	}
}

// judgeMoves refuses a repair where nothing was broken, which only a stale view can cause.
func judgeMoves(r *record, fail failFunc) {
	repairs := []string{"replica-lost", "last-copies"}
	for _, o := range r.answered(kindMove) {
		for _, w := range r.Windows {
			if w.Fact == storesWell && o.within(w.From, w.To) && slices.Contains(repairs, o.Key) {
				fail(o.Got, "a move had the cause %s in %q", o.Key, w.Why)
			}
		}
	}
}

func judgeBudget(r *record, fail failFunc) {
	for _, o := range r.answered(kindRepair) {
		if took := o.Got - o.Sent; float64(o.Value) > float64(o.Count)*took.Seconds() {
			fail(o.Got, "%d bytes took only %v, at a budget of %d a second", o.Value, took, o.Count)
		}
	}
}

func judgeOptimism(r *record, fail failFunc) {
	for _, o := range r.answered(kindStatus) {
		c := o.Claim
		for _, w := range r.Windows {
			age := time.Duration(0)
			isFalse := false
			switch w.Fact {
			case noMajority:
				isFalse = c.Timestamps == "served"
			case noSpareMember:
				isFalse = c.SpareMembers > 0
			case keysDown:
				age = c.EvidenceAge
				isFalse = c.Keys == "served" || c.SpareStores > 0 || c.SparesRack
			}
			if isFalse && o.within(w.From+age+statusSlack, w.To) {
				fail(o.Got, "%v into %q, status said %+v", o.Sent-w.From, w.Why, *c)
			}
		}
	}
}

// longestGap returns the longest part of a period in which none of ops was answered. The
// operations must be in the order of the record.
func longestGap(ops []op, from, to time.Duration) time.Duration {
	longest := time.Duration(0)
	last := from
	for _, o := range ops {
		if o.within(from, to) && o.Got > last {
			longest = max(longest, o.Got-last)
			last = o.Got
		}
	}
	return max(longest, to-last)
}

// longestKeyGap returns the longest gap of any register. Each range holds at least one.
func longestKeyGap(writes map[string][]op, from, to time.Duration) time.Duration {
	longest := time.Duration(0)
	for i := range registers {
		longest = max(longest, longestGap(writes[registerKey(i)], from, to))
	}
	return longest
}

// judgePessimism refutes "unavailable" where clients were served throughout the evidence's age.
func judgePessimism(r *record, fail failFunc) {
	timestamps := r.answered(kindTimestamp)
	writes := byKey(r.answered(kindWrite))
	for _, o := range r.answered(kindStatus) {
		from := o.Sent - o.Claim.EvidenceAge - statusSlack
		wereServed := longestKeyGap(writes, from, o.Got) < time.Second
		if o.Claim.Keys == "unavailable" && wereServed && !r.hasBriefOutage(from, o.Got) {
			fail(o.Got, "status called keys unavailable while every range took writes")
		}
		if o.Claim.Timestamps != "unavailable" {
			continue
		}
		if longestGap(timestamps, o.Sent-statusSlack, o.Got) < 20*time.Millisecond {
			fail(o.Got, "status called timestamps unavailable while they flowed")
		}
	}
}

// hasBriefOutage reports whether a fault in the period was followed by a failed write. Such an
// outage is real, even if it is too short to show as a gap.
func (r *record) hasBriefOutage(from, to time.Duration) bool {
	i := slices.IndexFunc(r.Faults, func(at time.Duration) bool { return at >= from })
	if i < 0 || r.Faults[i] > to {
		return false
	}
	return slices.ContainsFunc(r.Ops, func(o op) bool {
		return o.Kind == kindWrite && !o.OK && o.Got >= r.Faults[i] && o.Sent <= to
	})
}

func judgeService(r *record, fail failFunc) {
	timestamps := r.answered(kindTimestamp)
	writes := byKey(r.answered(kindWrite))
	for _, w := range r.Windows {
		if w.Fact != mustServe && w.Fact != mustResume {
			continue
		}
		if longestGap(timestamps, w.From, w.To) == w.To-w.From {
			fail(w.From, "no timestamp in the %v of %q", w.To-w.From, w.Why)
		}
		if longestKeyGap(writes, w.From, w.To) == w.To-w.From {
			fail(w.From, "some range took no write in the %v of %q", w.To-w.From, w.Why)
		}
	}
}

// judgeOutage asks for no timestamp, unlike judgeService, but for writes throughout the window.
func judgeOutage(r *record, fail failFunc) {
	writes := byKey(r.answered(kindWrite))
	for _, w := range r.Windows {
		if w.Fact != keysServed {
			continue
		}
		for i := range registers {
			key := registerKey(i)
			gap := longestGap(writes[key], w.From, w.To)
			if w.Keys.holds(key) && gap > longestStall {
				fail(w.From, "%s took no write for %v in %q", key, gap, w.Why)
			}
		}
	}
}

func judgeProgress(r *record, fail failFunc) {
	for _, w := range r.Windows {
		if w.Fact != kindServed {
			continue
		}
		if gap := longestGap(r.answered(kind(w.Via)), w.From, w.To); gap > longestStall {
			fail(w.From, "no %s succeeded for %v in %q", w.Via, gap, w.Why)
		}
	}
}

func judgeResumption(r *record, fail failFunc) {
	groups := byKey(r.answered(kindWrite))
	groups["timestamps"] = r.answered(kindTimestamp)
	for _, w := range r.Windows {
		if w.Fact != mustResume {
			continue
		}
		slowest := time.Duration(0)
		for _, ops := range groups {
			i := slices.IndexFunc(ops, func(o op) bool { return o.Got >= w.From })
			if i >= 0 {
				slowest = max(slowest, ops[i].Got-w.From)
			}
		}
		if slowest > resumeWithin {
			fail(w.From, "service resumed %v after %q", slowest, w.Why)
		}
	}
}

func judgeStalls(r *record, fail failFunc) {
	byClient := map[string][]op{"gateway": nil, "stock": nil, "router": r.answered(kindLookup)}
	for _, o := range r.answered(kindTimestamp) {
		if o.Via == "gateway" || o.Via == "stock" {
			byClient[o.Via] = append(byClient[o.Via], o)
		}
	}
	for _, w := range r.Windows {
		if w.Fact != reachable {
			continue
		}
		for via, ops := range byClient {
			if gap := longestGap(ops, w.From, w.To); gap > longestStall {
				fail(w.From, "the %s client got nothing for %v in %q", via, gap, w.Why)
			}
		}
	}
}

func judgeRelayStalls(r *record, fail failFunc) {
	for _, w := range r.Windows {
		if w.Fact != viaServed {
			continue
		}
		isOther := func(o op) bool { return o.Via != w.Via }
		ops := append(r.answered(kindTimestamp), r.answered(kindLookup)...)
		ops = slices.DeleteFunc(ops, isOther)
		if gap := longestGap(ops, w.From, w.To); gap > longestStall {
			fail(w.From, "the client %s got nothing for %v in %q", w.Via, gap, w.Why)
		}
	}
}
