package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
)

// The scenarios in this file lose two of a range's three disks, and run `meridian range recover`.
// P4 then allows the loss of the writes that only those disks had, in the spans that the command
// lists. Each scenario knows which writes those can be, and all others are judged as usual.

// span is keys as the command lists them. An empty End is the end of all keys.
type span struct{ Start, End string }

func (s span) holds(key string) bool {
	start := strings.TrimPrefix(s.Start, "raw:")
	end := strings.TrimPrefix(s.End, "raw:")
	return key >= start && (end == "" || key < end)
}

// loss is a period in which writes to some keys may have reached only disks that were then lost.
type loss struct {
	Spans    []span
	From, To time.Duration
	// GivenUp is when the operator first declared the disks lost.
	GivenUp time.Duration
	// CutOff, if it is set, is when the lost nodes were cut off from all other servers. They may
	// answer nothing that is sent later, so the period in which a write can be lost is a mere
	// moment.
	CutOff time.Duration
}

func (l loss) excuses(o op) bool {
	if o.Got < l.From {
		return false
	}
	switch o.Kind {
	case kindAudit:
		return o.Got >= l.GivenUp // A transfer may have been left half done.
	case kindStatus:
		return o.Got >= l.GivenUp && o.Sent <= l.To // The operator has called running nodes dead.
	case kindTransfer:
		return o.Sent <= l.To
	case kindRead, kindWrite, kindInsert:
		isListed := slices.ContainsFunc(l.Spans, func(s span) bool { return s.holds(o.Key) })
		return isListed && o.Sent <= cmp.Or(l.CutOff, l.To)
	}
	return false
}

// withoutLosses returns a copy of the record in which the outcome of each excused operation is
// unknown.
func (r *record) withoutLosses() *record {
	if len(r.Losses) == 0 {
		return r
	}
	excused := *r
	excused.Ops = slices.Clone(r.Ops)
	for i, o := range r.Ops {
		if slices.ContainsFunc(r.Losses, func(l loss) bool { return l.excuses(o) }) {
			excused.Ops[i].OK = false
		}
	}
	return &excused
}

// victims are nodes that are about to be lost. If they are two, the survivor is the third holder of
// a range of theirs.
type victims struct {
	lost     []*machine
	ids      string
	survivor *machine
}

// chooseVictims also checks that the command refuses to give up nodes that are running.
func (l *lab) chooseVictims() victims {
	var holders []*machine
	ids := map[*machine]uint64{}
	l.await("finding a range with three replicas", func() string {
		var nodes []nodeInfo
		var ranges []rangeInfo
		holders = nil
		if !l.query(&nodes, "node list") || !l.query(&ranges, "range list") || len(ranges) == 0 {
			return "none is listed"
		}
		for _, replica := range ranges[l.rand.IntN(len(ranges))].Replicas {
			for _, n := range nodes {
				i := slices.IndexFunc(l.stores, func(m *machine) bool { return m.addr() == n.Addr })
				if n.ID == replica.Node && i >= 0 {
					holders = append(holders, l.stores[i])
					ids[l.stores[i]] = n.ID
				}
			}
		}
		if len(holders) != 3 {
			return fmt.Sprint("it is on ", holders)
		}
		return ""
	})
	holders = l.shuffled(holders)
	v := victims{holders[:2], fmt.Sprint(ids[holders[0]], ids[holders[1]]), holders[2]}
	if l.operate(30*second, "range recover --yes %s", v.ids) {
		l.observe("P4/refusal", "range recover gave up %v, which were running", v.lost)
	}
	return v
}

// awaitWrites returns once every range has taken a new write. A replica without which a range has
// no majority then holds every write that was acknowledged before the call.
func (l *lab) awaitWrites() {
	since := l.now()
	l.await("writing to every range", func() string { return l.clientsLack(since) })
}

// catchUp returns a time up to which the survivors are sure to hold all acknowledged writes.
func (l *lab) catchUp(v victims) time.Duration {
	v.lost[0].pause()
	caughtUp := l.now()
	l.awaitWrites()
	v.lost[0].resume()
	return caughtUp
}

// rebuild interrupts the command, kills the leader, and runs the command twice at once. It returns
// the spans that the operator was shown.
func (l *lab) rebuild(v victims) (listed []span) {
	line := "range recover --yes --json " + v.ids
	listed = l.listSpans(30*second, line+" --dry-run")
	if len(listed) == 0 {
		panic(abandoned{"P9/rebuild", "the dry run lists no keys, but a range has lost two disks"})
	}
	spans, _ := l.runRebuild(l.between(100*time.Millisecond, 5*second), line)
	listed = append(listed, spans...)
	leader := l.leaderFirst()[0]
	leader.kill()
	leader.start()
	go l.operate(2*stuckAfter, "%s", line)
	return append(listed, l.listSpans(2*stuckAfter, line)...)
}

// runRebuild runs `range recover --json` once, and returns the spans that it printed.
func (l *lab) runRebuild(limit time.Duration, line string) (listed []span, lack string) {
	stdout, stderr, code := l.command(limit, line)
	printed := strings.Join(strings.Fields(string(stdout)), "")
	l.note("meridian %s: exit %d: %s %.400q", line, code, printed, stderr)
	var plan struct{ Spans []span }
	if code != 0 || json.Unmarshal(stdout, &plan) != nil {
		return nil, fmt.Sprintf("exit %d: %s", code, stderr)
	}
	return plan.Spans, ""
}

// listSpans repeats runRebuild until it succeeds. The loss of two nodes must need no word that they
// are off, so the operator gives that only with --accept-total-loss.
func (l *lab) listSpans(limit time.Duration, line string) (listed []span) {
	l.await(line, func() (lack string) {
		listed, lack = l.runRebuild(limit, line)
		if strings.Contains(line, "--accept-total-loss") {
			line = naming(line, lack)
		}
		return lack
	})
	return listed
}

// replaceVictims first lets the lost nodes run on their old disks, while clients still send
// requests along their old routes.
func (l *lab) replaceVictims(v victims) {
	each(v.lost, (*machine).excuse)
	each(v.lost, (*machine).start)
	l.hold(12*second, "the lost nodes run on their old disks", mustServe)
	each(v.lost, (*machine).powerOff)
	each(v.lost, (*machine).wipe)
	each(v.lost, (*machine).start)
	l.settleStores()
}

func (l *lab) admit(lost loss) {
	l.update(func(r *record) { r.Losses = append(r.Losses, lost) })
}

// rebuildFromCurrent loses one disk after the other. Every acknowledged write is therefore on a
// survivor, and nothing is excused.
func rebuildFromCurrent(l *lab) {
	v := l.chooseVictims()
	v.lost[0].powerOff()
	l.awaitWrites()
	l.noteAway(v.lost)
	v.lost[1].powerOff()
	l.hold(15*second, "two disks of a range are lost", keysDown)
	l.rebuild(v)
	l.replaceVictims(v)
}

// rebuildAmidHandovers is the same loss while the leadership moves twice a minute, as it does by
// itself among busy members.
func rebuildAmidHandovers(l *lab) {
	v := l.chooseVictims()
	v.lost[0].powerOff()
	l.awaitWrites()
	l.noteAway(v.lost)
	v.lost[1].powerOff()
	l.hold(15*second, "two disks of a range are lost", keysDown)
	go func() {
		for l.load.Err() == nil {
			time.Sleep(30 * second)
			l.fault("hand over the leadership")
			l.command(5*second, "member handover")
		}
	}()
	l.listSpans(2*stuckAfter, "range recover --yes --json "+v.ids)
	l.replaceVictims(v)
}

// rebuildFromLaggard lets the two go on without the survivor, and then loses both at once.
func rebuildFromLaggard(l *lab) {
	v := l.chooseVictims()
	caughtUp := l.catchUp(v)
	l.isolate(v.survivor)
	l.awaitWrites()
	l.hold(4*second, "two replicas go on without the third")
	l.noteAway(v.lost)
	each(v.lost, (*machine).powerOff)
	died := l.now()
	l.heal()
	l.hold(15*second, "only the laggard is left", keysDown)
	givenUp := l.now()
	l.admit(loss{Spans: l.rebuild(v), From: caughtUp, To: died, GivenUp: givenUp})
	l.replaceVictims(v)
}

// rebuildBesideLivePair has the operator err: the two are only cut off, and clients reach them.
// They must have stopped serving before the new ranges begin.
func rebuildBesideLivePair(l *lab) {
	v := l.chooseVictims()
	caughtUp := l.catchUp(v)
	l.isolate(v.lost...)
	cutOff := l.now()
	l.hold(12*second, "two replicas go on where no other server reaches them")
	givenUp := l.now()
	listed := l.rebuild(v)
	rebuilt := l.now()
	l.admit(loss{Spans: listed, From: caughtUp, To: rebuilt, GivenUp: givenUp, CutOff: cutOff})
	each(v.lost, (*machine).excuse)
	l.hold(10*second, "the pair runs beside the rebuilt ranges", mustServe)
	l.heal()
	l.hold(5*second, "the pair reaches everyone", mustServe)
	l.findRivals(v, givenUp)
	each(v.lost, (*machine).kill)
	l.replaceVictims(v)
}

// findRivals looks for an answer from a lost node to a request that was sent after another node had
// begun to serve the same keys.
func (l *lab) findRivals(v victims, since time.Duration) {
	takenOver := map[string]time.Duration{}
	for _, o := range l.snapshot().Ops {
		isDirect := strings.HasPrefix(o.Via, subnet) && o.Key != ""
		if !o.OK || !isDirect || o.Sent < since {
			continue
		}
		prefix, _, _ := strings.Cut(o.Key, "/")
		at, isTaken := takenOver[prefix]
		isByLost := hasAddr(v.lost, o.Via)
		if isByLost && isTaken && o.Sent > at {
			l.observe("P4/rival", "a node that was given up served %+v", o)
		}
		if !isByLost && !isTaken {
			takenOver[prefix] = o.Got
		}
	}
}
