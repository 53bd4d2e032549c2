package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/ledgerline/meridian/client/txn"
)

// The scenarios in this file cut the power while the resting ranges of a lost zone elect their
// leaders in lists. The registers never rest, so a second bank has a range for each account, and
// only a few payments a second.
//
// A client cannot tell when a vote is cast, nor see most of the votes that a node forgets. So these
// scenarios, unlike the others, read the storage nodes' debug logs.

const restingAccounts = 160

// An account holds its balance, and how many payments it has taken part in.
const restingFormat = "%d after %d"

func restingKey(i int) []byte { return fmt.Appendf(nil, "r%03d", i) }

// restingBank is the name in the record of that bank's client.
const restingBank = "resting bank"

// openRestingBank also gives each storage node a file system that can lose its unsynced writes.
func openRestingBank(l *lab) {
	for _, m := range l.stores {
		m.flags = []string{"--log-level", "debug"}
		l.giveFileSystem(m)
	}
	l.insist("range spread --no-wait --start r000 --end r%03d --parts %[1]d", restingAccounts)
	l.awaitCensus("splitting", func(o overview) int { return restingAccounts - o.Census.Ranges })
	l.hold(20*second, "the ranges are dealt out")
	c := l.newDB()
	var accounts []string
	for i := range restingAccounts {
		opening := fmt.Sprintf(restingFormat, bankTotal/restingAccounts, 0)
		accounts = append(accounts, string(restingKey(i)), opening)
	}
	l.retry("opening the accounts", func() error { return l.commit(c, accounts...) })
	for range tellers {
		l.every(second/2, func() { l.payAtRest(c) })
	}
	l.every(2*second, func() { l.auditAtRest(c) })
	l.awaitRestingBank("it opens")
}

type restingAccount struct{ balance, payments uint64 }

func readResting(ctx context.Context, t *txn.Txn, which []int) ([]restingAccount, error) {
	var keys [][]byte
	for _, i := range which {
		keys = append(keys, restingKey(i))
	}
	values, err := t.BatchGet(ctx, keys)
	accounts := make([]restingAccount, len(keys))
	for i, key := range keys {
		// An account that is missing stays zero, which the judges notice.
		a := &accounts[i]
		_, _ = fmt.Sscanf(string(values[string(key)]), restingFormat, &a.balance, &a.payments)
	}
	return accounts, err
}

func (l *lab) payAtRest(c *txn.DB) {
	sent := l.now()
	t, err := c.Begin(l.load)
	if err != nil {
		return
	}
	defer t.Rollback()
	pair := rand.Perm(restingAccounts)[:2]
	accounts, err := readResting(l.load, t, pair)
	if err != nil {
		return
	}
	amount := rand.N(accounts[0].balance + 1)
	accounts[0].balance -= amount
	accounts[1].balance += amount
	for i, a := range accounts {
		t.Put(restingKey(pair[i]), fmt.Appendf(nil, restingFormat, a.balance, a.payments+1))
	}
	err = t.Commit(l.load)
	for i, a := range accounts {
		l.add(op{Kind: kindTransfer, Via: restingBank, Key: string(restingKey(pair[i])),
			Value: a.payments + 1, Sent: sent, OK: err == nil})
	}
}

func (l *lab) auditAtRest(c *txn.DB) {
	sent := l.now()
	t, err := c.Begin(l.load)
	if err != nil {
		return
	}
	defer t.Rollback()
	all := rand.Perm(restingAccounts)
	accounts, err := readResting(l.load, t, all)
	if err != nil {
		return
	}
	total := uint64(0)
	for i, a := range accounts {
		total += a.balance
		l.add(op{Kind: kindCounter, Key: string(restingKey(all[i])), Value: a.payments,
			Sent: sent, OK: true})
	}
	l.add(op{Kind: kindAudit, Via: restingBank, Value: total, Sent: sent, OK: true})
}

// awaitRestingBank returns once every account has been read anew, and a payment has been made.
func (l *lab) awaitRestingBank(why string) {
	since := l.now()
	l.await("the resting bank, while "+why, func() string {
		served := map[kind]bool{}
		for _, o := range l.snapshot().Ops {
			if o.OK && o.Via == restingBank && o.Sent >= since {
				served[o.Kind] = true
			}
		}
		if !served[kindAudit] || !served[kindTransfer] {
			return fmt.Sprint("it gets only ", served)
		}
		return ""
	})
	l.note("the resting bank was served after %v, while %s", l.now()-since, why)
}

// These begin the lines of a storage node's log that tell of a list.
const (
	sawVote     = `msg="voted in a list"`
	sawTerm     = `msg="a list names a later term"`
	sawWin      = `msg="won an election in a list"`
	sawHandOver = `msg="handing over in a list"`
)

// logTail reads what a server has logged since the last call.
type logTail struct {
	m    *machine
	file *os.File
	rest string
}

func tailLogs(machines []*machine) (tails []*logTail) {
	for _, m := range machines {
		file, err := os.Open(m.logPath())
		must(err)
		_, err = file.Seek(0, io.SeekEnd)
		must(err)
		tails = append(tails, &logTail{m: m, file: file})
	}
	return tails
}

func (t *logTail) wholeLines() string {
	more, err := io.ReadAll(t.file)
	must(err)
	text := t.rest + string(more)
	end := strings.LastIndexByte(text, '\n') + 1
	t.rest = text[end:]
	return text[:end]
}

// awaitLine returns the first machine to log these words, or nil if none does in time.
func (l *lab) awaitLine(tails []*logTail, words string, limit time.Duration) *machine {
	for end := l.now() + limit; l.now() < end; time.Sleep(200 * time.Microsecond) {
		for _, t := range tails {
			if strings.Contains(t.wholeLines(), words) {
				return t.m
			}
		}
	}
	return nil
}

var listLine = regexp.MustCompile(`time=(\S+) level=DEBUG (msg="[^"]+") ` +
	`node=(\d+) range=(\d+) term=(\d+)`)

// recordLists turns logs into operations. While a zone is off, from one time to the other, no
// range has a voter to spare. So each vote for a term that was won then has been counted.
func (l *lab) recordLists(tails []*logTail, from, to time.Duration) (wins int) {
	var ops []op
	wonAt := map[string]time.Duration{}
	election := func(o op) string { return fmt.Sprint(o.Key, " ", o.Value) }
	for _, t := range tails {
		for _, line := range listLine.FindAllStringSubmatch(t.wholeLines(), -1) {
			at, err := time.Parse(time.RFC3339, line[1])
			must(err)
			// The log's times are cut off at the millisecond.
			o := op{Via: line[3], Key: line[4], Value: number([]byte(line[5])), OK: true}
			o.Sent = at.Sub(l.record.Began)
			o.Got = o.Sent + time.Millisecond
			o.Kind = map[string]kind{sawVote: kindVote, sawTerm: kindTerm, sawWin: kindWin}[line[2]]
			if o.Kind == kindWin && o.within(from, to) {
				wonAt[election(o)] = min(o.Got, cmp.Or(wonAt[election(o)], never))
			}
			ops = append(ops, o)
		}
	}
	for _, o := range ops {
		if at, wasWon := wonAt[election(o)]; wasWon && o.Kind == kindVote && o.Sent < at {
			o.Kind = kindCounted
			o.Got = at
			ops = append(ops, o)
		}
	}
	l.update(func(r *record) { r.Ops = append(r.Ops, ops...) })
	return len(wonAt)
}

// judgeVotes requires one winner in each term, and that no node forgets a vote which was counted.
func judgeVotes(r *record, fail failFunc) {
	for _, wins := range byKey(r.answered(kindWin)) {
		winners := map[uint64]string{}
		for _, o := range wins {
			if other, wasWon := winners[o.Value]; wasWon && other != o.Via {
				fail(o.Got, "node %s has won the same term as %+v", other, o)
			}
			winners[o.Value] = o.Via
		}
	}
	byReplica := func(ops []op) map[string][]op {
		for i, o := range ops {
			ops[i].Key = o.Key + " on " + o.Via
		}
		return byKey(ops)
	}
	taken := byReplica(slices.Concat(r.answered(kindVote), r.answered(kindTerm)))
	for replica, counted := range byReplica(r.answered(kindCounted)) {
		eachAfter(counted, taken[replica], func(highest, o op) {
			if o.Value <= highest.Value {
				fail(o.Got, "%+v forgets %+v", o, highest)
			}
		})
	}
}

// busiestZone returns the zone that leads most ranges, of those without which no voter is spare.
func (l *lab) busiestZone() string {
	zoneOf := l.zonesOfNodes()
	led := map[string]int{}
	for _, r := range l.listRanges() {
		counts, total := zoneOf.voters(r)
		if zone := zoneOf[r.Leader]; counts[zone] == total/2 {
			led[zone]++
		}
	}
	return slices.MaxFunc(zones, func(a, b string) int { return led[a] - led[b] })
}

// secondCut is a power cut that follows a zone's, at the first line of a log with these words.
type secondCut struct {
	words string
	// choose picks its victims among the nodes of the other zones.
	choose func(first *machine, others []*machine) []*machine
	// isQuiet keeps the clients from the nodes until then. Otherwise the sync of some write would
	// save a vote within milliseconds, even if the vote had no sync of its own.
	isQuiet bool
}

// cutPowerAmidVotes takes the power from a zone, and then from the victims of a second cut. Those
// start again, and must serve without the zone. When that is back, the first node to take part in a
// list loses its power again.
func cutPowerAmidVotes(cut secondCut) func(*lab) {
	return func(l *lab) {
		if cut.isQuiet {
			l.fault("the clients reach no storage node")
			each(l.stores, func(m *machine) { m.drop("ip saddr " + clientsIP) })
		}
		l.hold(5*second, "the ranges come to rest")
		zone := l.busiestZone()
		lost := inZone(l.machines, zone)
		others := without(l.stores, lost...)
		logs := tailLogs(l.stores)
		watched := tailLogs(others)
		each(lost, func(m *machine) { m.signal(syscall.SIGKILL) })
		from := l.now()
		// A server that is only signalled would be started again after a second.
		var ending sync.WaitGroup
		ending.Go(func() { each(lost, (*machine).kill) })
		first := l.awaitLine(watched, cut.words, stuckAfter)
		if first == nil {
			panic(abandoned{"harness", "no node has logged " + cut.words})
		}
		victims := cut.choose(first, others)
		l.cutPower(victims)
		ending.Wait()
		l.cutPower(inZone(l.stores, zone))
		each(lost, (*machine).powerOff)
		l.heal()
		each(victims, (*machine).start)
		l.awaitRestingBank(zone + " is off")
		l.awaitWrites()
		l.holdServing(8*second, zone+" is off, and power was cut amid its elections")
		to := l.now()

		watched = tailLogs(l.stores)
		each(lost, (*machine).start)
		if m := l.awaitLine(watched, anyOf(sawTerm, sawHandOver), 10*second); m != nil {
			l.cutPower([]*machine{m})
			m.start()
		}
		l.insist("resume")
		l.settleStores()
		l.awaitRestingBank(zone + " is back")
		l.note("%d elections were won in lists without %s", l.recordLists(logs, from, to), zone)
	}
}

func thatNode(first *machine, _ []*machine) []*machine { return []*machine{first} }

func everyNode(_ *machine, others []*machine) []*machine { return others }

// otherZone has the voters, if first is the winner.
func otherZone(first *machine, others []*machine) []*machine {
	return without(others, inZone(others, first.zone)...)
}

func useThreeZones(l *lab) {
	l.setRule("rule set default --zones east=1,west=1,far=1", "1+1+1", 3)
}

var powerCutsAmidVotes = steps(
	cutPowerAmidVotes(secondCut{sawWin, everyNode, true}),
	once(collectEagerly),
	cutPowerAmidVotes(secondCut{sawVote, thatNode, false}),
	cutPowerAmidVotes(secondCut{sawWin, otherZone, false}),
	cutPowerAmidVotes(secondCut{sawVote, everyNode, false}))
