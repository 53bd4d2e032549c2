package main

import (
	"fmt"
	"strings"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
)

// The scenario in this file sets each option on which an answer depends, and compares the answer
// with what TiKV's protocol defines. Most are tried both with the option and without.

// optionTrial makes single requests to the leader of the last range. Its keys have one prefix.
type optionTrial struct {
	lab    *lab
	node   tikvpb.TikvClient
	route  *kvrpcpb.Context
	prefix string
	// answers has a question, its answer, and the right answer.
	answers [][3]string
	// isDisturbed is set if the leader has moved, after which the trial shows nothing.
	isDisturbed bool
}

func (t *optionTrial) key(name string) []byte { return []byte(t.prefix + name) }

func (t *optionTrial) expect(question string, saw any, want string) {
	t.answers = append(t.answers, [3]string{question, fmt.Sprint(saw), want})
}

// outcome sums an answer up as "refused", the kind of its error, or else the text.
func (t *optionTrial) outcome(
	answer any, err error, failure *kvrpcpb.KeyError, text string,
) string {
	printed := fmt.Sprint(answer)
	if strings.Contains(printed, "not_leader") || strings.Contains(printed, "is unknown") {
		t.isDisturbed = true
	}
	switch {
	case err != nil || strings.HasPrefix(printed, "region_error"):
		t.lab.note("refused: %v %v", err, printed)
		return "refused"
	case failure.GetAbort() != "":
		t.lab.note("refused: %v", printed)
		return "refused"
	case failure != nil:
		kind, _, _ := strings.Cut(failure.String(), ":")
		return kind
	case strings.HasPrefix(printed, "error"):
		return "refused"
	}
	return text
}

func (t *optionTrial) pairs(pairs []*kvrpcpb.KvPair) (text string) {
	for _, p := range pairs {
		text += fmt.Sprintf("%s=%s;", strings.TrimPrefix(string(p.Key), t.prefix), p.Value)
	}
	return text
}

func (t *optionTrial) lock(name string, ts uint64, change func(*kvrpcpb.PrewriteRequest)) string {
	request := prewrite(t.route, t.prefix+name, ts)
	request.LockTtl = 60_000
	if change != nil {
		change(request)
	}
	answer, err := t.node.KvPrewrite(t.lab.load, request)
	return t.outcome(answer, err, append(answer.GetErrors(), nil)[0], "ok")
}

func (t *optionTrial) commit(name string, start, commit uint64) string {
	answer, err := t.node.KvCommit(t.lab.load, &kvrpcpb.CommitRequest{Context: t.route,
		Keys: [][]byte{t.key(name)}, StartVersion: start, CommitVersion: commit})
	return t.outcome(answer, err, answer.GetError(), "ok")
}

func (t *optionTrial) get(name string, ts uint64, change func(*kvrpcpb.Context)) string {
	route := *t.route
	if change != nil {
		change(&route)
	}
	answer, err := t.node.KvGet(t.lab.load,
		&kvrpcpb.GetRequest{Context: &route, Key: t.key(name), Version: ts})
	return t.outcome(answer, err, answer.GetError(), string(answer.GetValue()))
}

func (t *optionTrial) tryReads(now func() uint64) {
	before := now()
	var committed uint64
	for _, name := range []string{"a", "b", "c", "d"} {
		start := now()
		t.lock(name, start, nil)
		committed = now()
		t.expect("a commit", t.commit(name, start, committed), "ok")
	}
	t.expect("a read just before a commit", t.get("d", committed-1, nil), "")
	t.expect("a read at a commit", t.get("d", committed, nil), "1")
	dated, err := t.node.KvGet(t.lab.load, &kvrpcpb.GetRequest{
		Context: t.route, Key: t.key("d"), Version: now(), NeedCommitTs: true})
	t.expect("need_commit_ts", t.outcome(dated, err, nil, fmt.Sprint(dated.GetCommitTs())),
		fmt.Sprint(committed))
	for _, c := range []struct {
		request kvrpcpb.ScanRequest
		want    string
	}{
		{kvrpcpb.ScanRequest{Limit: 9, Version: committed}, "a=1;b=1;c=1;"},
		{kvrpcpb.ScanRequest{Limit: 9, Version: before}, ""},
		{kvrpcpb.ScanRequest{Limit: 2, Version: committed}, "a=1;b=1;"},
		{kvrpcpb.ScanRequest{Limit: 2, Version: committed, KeyOnly: true}, "a=;b=;"},
		{kvrpcpb.ScanRequest{Limit: 2, Version: committed, Reverse: true}, "c=1;b=1;"},
		{kvrpcpb.ScanRequest{Limit: 9, Version: committed, SampleStep: 2}, "a=1;c=1;"},
	} {
		question := "a scan with " + c.request.String()
		c.request.Context = t.route
		c.request.StartKey, c.request.EndKey = t.bounds(c.request.Reverse)
		answer, err := t.node.KvScan(t.lab.load, &c.request)
		t.expect(question, t.outcome(answer, err, answer.GetError(), t.pairs(answer.GetPairs())),
			c.want)
	}
	noted, err := t.node.KvDeleteRange(t.lab.load, &kvrpcpb.DeleteRangeRequest{
		Context: t.route, StartKey: t.key("a"), EndKey: t.key("d"), NotifyOnly: true})
	t.expect("a DeleteRange with notify_only", t.outcome(noted, err, nil, "ok"), "refused")
	t.expect("a read after a DeleteRange with notify_only", t.get("a", now(), nil), "1")
	t.expect("another API version", t.get("a", now(), func(c *kvrpcpb.Context) {
		c.ApiVersion = kvrpcpb.APIVersion_V2
	}), "refused")
	t.expect("another cluster", t.get("a", now(), func(c *kvrpcpb.Context) { c.ClusterId = 1 }),
		"refused")
}

// bounds returns those of a scan of the keys a to c.
func (t *optionTrial) bounds(isReverse bool) (start, end []byte) {
	if isReverse {
		return t.key("d"), t.key("a")
	}
	return t.key("a"), t.key("d")
}

// tryLocks needs the keys of tryReads.
func (t *optionTrial) tryLocks(now func() uint64) {
	as := func(op kvrpcpb.Op, assertion kvrpcpb.Assertion) func(*kvrpcpb.PrewriteRequest) {
		return func(r *kvrpcpb.PrewriteRequest) {
			r.Mutations[0].Op = op
			r.Mutations[0].Assertion = assertion
			r.AssertionLevel = kvrpcpb.AssertionLevel_Strict
		}
	}
	for _, c := range []struct {
		name      string
		op        kvrpcpb.Op
		assertion kvrpcpb.Assertion
		want      string
	}{
		{"a", kvrpcpb.Op_Insert, kvrpcpb.Assertion_None, "already_exist"},
		{"a", kvrpcpb.Op_CheckNotExists, kvrpcpb.Assertion_None, "already_exist"},
		{"a", kvrpcpb.Op_Put, kvrpcpb.Assertion_NotExist, "assertion_failed"},
		{"e", kvrpcpb.Op_Put, kvrpcpb.Assertion_Exist, "assertion_failed"},
		{"e", kvrpcpb.Op_CheckNotExists, kvrpcpb.Assertion_None, "ok"},
		{"e", kvrpcpb.Op_Insert, kvrpcpb.Assertion_NotExist, "ok"},
	} {
		t.expect(fmt.Sprint("a prewrite ", c), t.lock(c.name, now(), as(c.op, c.assertion)), c.want)
	}
	for name, c := range map[string]struct {
		op   kvrpcpb.Op
		want string
	}{"b": {kvrpcpb.Op_Lock, "1"}, "c": {kvrpcpb.Op_Del, ""}} {
		start := now()
		t.lock(name, start, func(r *kvrpcpb.PrewriteRequest) {
			r.Mutations[0].Op = c.op
			r.Mutations[0].Value = []byte("2")
		})
		t.commit(name, start, now())
		t.expect(fmt.Sprint("a read after a commit of ", c.op), t.get(name, now(), nil), c.want)
	}
	t.expect("a pessimistic prewrite", t.lock("f", now(), func(r *kvrpcpb.PrewriteRequest) {
		r.ForUpdateTs = r.StartVersion
	}), "refused")

	start := now()
	early := now()
	least := now()
	t.lock("d", start, func(r *kvrpcpb.PrewriteRequest) {
		r.Mutations[0].Value = []byte("2")
		r.MinCommitTs = least
	})
	t.expect("a commit below min_commit_ts", t.commit("d", start, early), "commit_ts_expired")
	t.expect("a read at a lock", t.get("d", now(), nil), "locked")
	t.expect("the isolation level RC", t.get("d", now(), func(c *kvrpcpb.Context) {
		c.IsolationLevel = kvrpcpb.IsolationLevel_RC
	}), "1")
	early = now()
	reader := now()
	t.expect("the status of a live lock", t.status("d", start, reader, false), "MinCommitTSPushed")
	t.expect("resolved_locks", t.get("d", reader, func(c *kvrpcpb.Context) {
		c.ResolvedLocks = []uint64{start}
	}), "1")
	t.expect("a commit below caller_start_ts", t.commit("d", start, early), "commit_ts_expired")
	t.expect("a commit above both", t.commit("d", start, now()), "ok")

	start = now()
	t.expect("the status of no lock", t.status("g", start, now(), false), "txn_not_found")
	t.expect("rollback_if_not_exist", t.status("g", start, now(), true), "LockNotExistRollback")
	t.expect("whether a prewrite follows its rollback", t.lock("g", start, nil) == "ok", "false")
}

func (t *optionTrial) status(name string, start, caller uint64, rollsBack bool) string {
	answer, err := t.node.KvCheckTxnStatus(t.lab.load, &kvrpcpb.CheckTxnStatusRequest{
		Context: t.route, PrimaryKey: t.key(name), LockTs: start, CallerStartTs: caller,
		CurrentTs: caller, RollbackIfNotExist: rollsBack})
	return t.outcome(answer, err, answer.GetError(), answer.GetAction().String())
}

// tryOptions makes one trial at each node, as the leader.
func tryOptions(l *lab) {
	l.insist("pause")
	c := l.newDB()
	now := func() uint64 { return l.timestamp(c) }
	for _, m := range l.stores {
		l.operate(5*second, "range transfer --key z --to %d", l.nodeID(m))
		l.await("a trial under one leader", func() string {
			addr, route := l.lastRange()
			t := optionTrial{lab: l, node: l.direct.node(addr), route: route}
			t.prefix = fmt.Sprintf("z%d/", l.nonces.Add(1))
			l.fault("try every option at %s", addr)
			sent := l.now()
			t.tryReads(now)
			t.tryLocks(now)
			if t.isDisturbed {
				return "the leader keeps changing"
			}
			for _, a := range t.answers {
				l.compare(kindLimit, sent, a[0], a[1], a[2])
			}
			return ""
		})
	}
	l.insist("resume")
	l.settle()
}
