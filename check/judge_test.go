package main

import (
	"fmt"
	"testing"
	"time"
)

// cleanRecord is what a correct cluster could have answered, with one write of unknown outcome
// that takes effect late.
func cleanRecord() record {
	r := record{Began: time.UnixMilli(1_800_000_000_000), Ops: []op{{}}}
	for n := uint64(1); n <= 3; n++ {
		r.plant(op{Kind: kindTimestamp, Value: uint64(r.Began.UnixMilli())<<18 + 2*n, Count: 2})
		r.plant(op{Kind: kindID, Value: n})
		r.plant(op{Kind: kindRoute, Key: "k0", Value: n})
		r.plant(op{Kind: kindWrite, Key: registerKey(0), Value: n})
		r.plant(op{Kind: kindRead, Key: registerKey(0), Value: n})
		r.plant(op{Kind: kindInsert, Key: fmt.Sprint(n)})
		r.plant(op{Kind: kindReadBack, Key: fmt.Sprint(n), Value: 1})
		r.plant(op{Kind: kindTransfer, Key: "teller", Value: n})
		r.plant(op{Kind: kindCounter, Key: "teller", Value: n})
		r.plant(op{Kind: kindAudit, Value: bankTotal})
		r.plant(op{Kind: kindStatus, Claim: &claim{Timestamps: "served", Keys: "served"}})
	}
	r.Ops = append(r.Ops, op{Kind: kindWrite, Key: registerKey(0), Value: 9})
	r.plant(op{Kind: kindRead, Key: registerKey(0), Value: 9})
	r.Ops[len(r.Ops)-1].Sent = time.Second
	r.Ops[len(r.Ops)-1].Got = 2 * time.Second
	return r
}

func TestEachJudgePassesACleanRecordAndCatchesItsControl(t *testing.T) {
	for _, j := range judges {
		t.Run(j.promise, func(t *testing.T) {
			r := cleanRecord()
			if found := j.run(&r); len(found) > 0 {
				t.Errorf("a clean record has findings: %+v", found)
			}
			if !j.catchesControl(r, 0) {
				t.Error("the planted violation was missed")
			}
		})
	}
}

func TestOverlappingBatchesAreDuplicates(t *testing.T) {
	r := cleanRecord()
	o := r.last(kindTimestamp)
	o.Value++
	r.plant(o)
	if len(judge{"", judgeUnique(kindTimestamp)}.run(&r)) == 0 {
		t.Error("two batches that share one timestamp were accepted")
	}
}

func TestAReadOfAValueThatASwapHadReplacedIsCaught(t *testing.T) {
	r := cleanRecord()
	r.plant(op{Kind: kindSwap, Key: "k", Count: 1, Value: 2})
	r.plant(op{Kind: kindGet, Key: "k", Value: 1})
	if len(judge{"", judgeSwaps}.run(&r)) == 0 {
		t.Error("the stale read was accepted")
	}
}

func TestALossExcusesOnlyItsOwnKeysAndPeriod(t *testing.T) {
	const (
		from = 10 * time.Second
		to   = 20 * time.Second
	)
	for name, c := range map[string]struct {
		key      string
		at       time.Duration
		findings int
	}{
		"inside":       {"k3/insert", from + time.Second, 0},
		"earlier":      {"k3/insert", from - time.Second, 1},
		"later":        {"k3/insert", to + time.Second, 1},
		"a lower key":  {"k2/insert", from + time.Second, 1},
		"a higher key": {"k4/insert", from + time.Second, 1},
	} {
		r := record{Losses: []loss{{[]span{{"k3", "k4"}}, from, to, to, 0}}}
		r.Ops = []op{{Kind: kindInsert, Key: c.key, Sent: c.at, Got: c.at, OK: true}}
		r.plant(op{Kind: kindReadBack, Key: c.key})
		if found := (judge{"P4/inserts", judgeInserts}).run(&r); len(found) != c.findings {
			t.Errorf("%s: the findings are %+v", name, found)
		}
	}
}

func TestARivalIsALostNodeThatAnswersAfterItsSuccessor(t *testing.T) {
	lost := []*machine{{ip: subnet + "10"}, {ip: subnet + "11"}, {ip: subnet + "12"}}
	successor := &machine{ip: subnet + "13"}
	for name, c := range map[string]struct {
		order    []*machine
		findings int
	}{
		"before": {[]*machine{lost[2], successor}, 0},
		"after":  {[]*machine{successor, lost[2]}, 1},
	} {
		l := &lab{}
		for _, m := range c.order {
			l.record.plant(op{Kind: kindWrite, Via: m.addr(), Key: registerKey(0)})
		}
		l.findRivals(victims{lost: lost}, 0)
		if len(l.record.Observed) != c.findings {
			t.Errorf("%s: the findings are %+v", name, l.record.Observed)
		}
	}
}

func TestAWindowJudgesOnlyItsOwnKeysAndNode(t *testing.T) {
	for name, c := range map[string]struct {
		window   window
		findings int
	}{
		"stopped keys":       {window{Fact: keysStopped, Keys: lastKeys}, 1},
		"other stopped keys": {window{Fact: keysStopped, Keys: lowerKeys}, 0},
		"a stopped node":     {window{Fact: keysStopped, Via: "a"}, 1},
		"another node":       {window{Fact: keysStopped, Via: "b"}, 0},
		"served keys":        {window{Fact: keysServed, Keys: lastKeys}, 0},
		"three stalled keys": {window{Fact: keysServed, Keys: upperKeys}, 3},
		"all keys":           {window{Fact: keysServed}, registers - 1},
	} {
		c.window.To = 2 * longestStall
		// A loss excuses what was written, but not that it was answered.
		r := record{Windows: []window{c.window}, Losses: []loss{{Spans: []span{{}}, To: never}}}
		r.Ops = []op{{Kind: kindWrite, Via: "a", Key: registerKey(registers - 1),
			Sent: longestStall, Got: longestStall, OK: true}}
		found := judge{"P4/lease", judgeLease}.run(&r)
		found = append(found, judge{"live/outage", judgeOutage}.run(&r)...)
		if len(found) != c.findings {
			t.Errorf("%s: the findings are %+v", name, found)
		}
	}
}
