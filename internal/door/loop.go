package door

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/batch"
	"github.com/ledgerline/meridian/internal/fastlane"
	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/oracle"
)

// policy asks again soon and often: a poll is cheap, and the next one may find the new leader.
var policy = batch.Policy{
	Capacity: 1 << 16, InFlight: 2, Stride: 4 * time.Millisecond,
	MinRetry: time.Millisecond, MaxRetry: 250 * time.Millisecond, Backoff: 32,
}

// lateBy is how long a loop may be away from its socket before another reads it.
const lateBy = 100 * time.Microsecond

// asker is where an answer goes: to a Waiter in this process, or to a gateway's session.
type asker struct {
	waiter  Waiter
	session *session
	serial  uint64
	// from is zero if the request came over the session's connection.
	from sockaddr
}

// loop is one core's share of a door: its own sockets, its own sessions with the members, its own queue.
// Only the inbox, the links, the counters and lookedAt are touched by other goroutines.
type loop struct {
	door *Door
	// witness marks the loop that a member keeps for other doors' polls.
	witness bool
	// front takes questions on the door's port, and back polls the members.
	front, back *socket
	links       atomic.Pointer[[]*fastlane.Link]
	caller      fastlane.Caller

	pace pace
	// fullBursts counts the reads in a row that left questions waiting.
	fullBursts int
	now        time.Duration
	queue      *batch.Queue[asker]
	tallies    [batch.Window]leadership.Tally
	// granter is the link that gave the last grant, and grant is that grant.
	granter *fastlane.Link
	grant   leadership.Vouch
	scratch [fastlane.MaxDatagram]byte

	inbox    inbox
	counters counters
	// lookedAt is when the loop last looked at its sockets, or zero while it sleeps on them.
	lookedAt atomic.Int64
}

// inbox brings work from other goroutines.
type inbox struct {
	mu sync.Mutex
	// letters and spare swap at each visit. Whoever makes letters non-empty rings the bell.
	letters, spare []letter
	bell           int
	closed         bool
}

// letter is a request, or with a link the vouch that came over its connection.
type letter struct {
	asker asker
	count uint32

	link   *fastlane.Link
	serial uint64
	vouch  *leadership.Vouch
}

func (in *inbox) post(l letter) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.closed || len(in.letters) >= int(policy.Capacity) {
		return false
	}
	if in.letters = append(in.letters, l); len(in.letters) == 1 {
		in.ring()
	}
	return true
}

func (in *inbox) ring() { _, _ = unix.Write(in.bell, []byte{1, 0, 0, 0, 0, 0, 0, 0}) }

func (in *inbox) take() (letters []letter, closed bool) {
	var rung [8]byte
	_, _ = unix.Read(in.bell, rung[:])
	clear(in.spare)
	in.mu.Lock()
	defer in.mu.Unlock()
	in.letters, in.spare = in.spare[:0], in.letters
	return in.spare, in.closed
}

func (l *loop) run() {
	takeThread()
	waits := []unix.PollFd{
		{Fd: int32(l.back.fd), Events: unix.POLLIN},
		{Fd: int32(l.front.fd), Events: unix.POLLIN},
		{Fd: int32(l.inbox.bell), Events: unix.POLLIN},
	}
	for {
		l.wait(waits)
		vouches, questions, letters := waits[0].Revents != 0, waits[1].Revents != 0, waits[2].Revents != 0
		if vouches {
			l.readVouches()
		}
		read := 0
		if questions {
			read = l.readQuestions(l)
			l.noteBacklog(read)
		}
		if read < burst/2 {
			read += l.helpSibling()
		}
		if letters && !l.readInbox() {
			l.queue.Expire(1<<62, l.refuse)
			return
		}
		l.now = l.door.config.Machine.Now()
		l.queue.Expire(l.now-l.door.config.Hold, l.refuse)
		for question, ok := l.queue.Next(l.now); ok; question, ok = l.queue.Next(l.now) {
			l.poll(question)
		}
		l.back.flush()
		l.front.flush()
		if vouches || read > 0 {
			l.pace.worked()
		}
	}
}

func (l *loop) wait(waits []unix.PollFd) {
	if l.pace.maySpin() && l.door.nearPeak.Load() {
		l.pace.glance(waits)
	} else {
		l.lookedAt.Store(0)
		retryAt, asking := l.queue.RetryAt()
		l.pace.sleep(waits, retryAt-l.now, asking)
	}
	l.lookedAt.Store(int64(l.pace.wokeAt))
}

func (l *loop) noteBacklog(read int) {
	if l.fullBursts > 0 && !l.witness {
		l.counters.queued.Add(uint64(read))
	}
	if l.fullBursts++; read < burst {
		l.fullBursts = 0
	} else if l.fullBursts >= backlog {
		l.door.steering.widen(l.witness)
	}
}

// helpSibling reads for a loop that has fallen behind, or lost its core. Cores differ in speed from moment to moment,
// and the slowest would otherwise set the p99.
func (l *loop) helpSibling() (read int) {
	if l.witness {
		return 0
	}
	for _, other := range l.door.loops[:loopCount] {
		if at := other.lookedAt.Load(); at != 0 && l.pace.wokeAt-time.Duration(at) > lateBy {
			if read = l.readQuestions(other); read > 0 {
				break
			}
		}
	}
	return read
}

// readQuestions takes a burst from a loop's front socket, and returns its size.
func (l *loop) readQuestions(of *loop) int {
	n := l.front.receive(of.front)
	l.now = l.door.config.Machine.Now()
	for i := range n {
		packet, f, ok := l.front.received(i)
		s := l.door.sessions.find(f.Session)
		if !ok || s == nil || !s.Open(packet, &f) {
			l.counters.refused.Add(1)
			continue
		}
		from := &l.front.in.addrs[i]
		if f.Kind == fastlane.Ping {
			l.front.send(s.Session, fastlane.Frame{Kind: fastlane.Pong, Serial: f.Serial}, from)
			continue
		}
		count, err := s.check(f)
		switch {
		case err != nil || !s.admit(l.now, f, count, true):
			l.counters.refused.Add(1)
		case f.Kind == fastlane.Ask:
			l.add(count, asker{session: s, serial: f.Serial, from: *from})
		default:
			if body := l.door.vouchFor(s, l.now, count, l.scratch[:0]); body != nil {
				l.front.send(s.Session, fastlane.Frame{Kind: fastlane.Vouch, Serial: f.Serial, Body: body}, from)
			}
		}
	}
	return n
}

func (l *loop) readInbox() (open bool) {
	letters, closed := l.inbox.take()
	l.now = l.door.config.Machine.Now()
	for i := range letters {
		if in := &letters[i]; in.link != nil {
			l.hear(in.link, in.serial, in.vouch)
		} else {
			l.add(in.count, in.asker)
		}
	}
	return !closed
}

func (l *loop) add(count uint32, who asker) {
	if _, ok := l.queue.Add(l.now, count, who); !ok {
		l.refuse(&who)
	}
}

// refuse leaves a gateway without an answer. It has already asked elsewhere.
func (l *loop) refuse(who *asker) {
	l.counters.refused.Add(1)
	if who.waiter != nil {
		who.waiter.Answer(0, leadership.Fence{}, ErrNoLeader)
	}
}

// poll asks every member for its term, and whichever leads for the timestamps too. So a door need not know who
// leads. But a follower in a group of three is itself the second witness, and then asks only the leader.
func (l *loop) poll(q batch.Question) {
	l.tallies[q.Serial%batch.Window].Reset()
	links := *l.links.Load()
	if member := l.door.config.Member; member != nil {
		own := member.Stance().Vouch(l.now, q.Count)
		if l.hear(nil, q.Serial, &own) {
			return
		}
		if q.Retries == 0 && l.granter != nil && own.Fence == l.grant.Fence && l.grant.Voters.NeedsOnly(l.grant.From, own.From) {
			links = []*fastlane.Link{l.granter}
		}
	}
	f := fastlane.Frame{Kind: fastlane.Poll, Serial: q.Serial, Body: le.AppendUint32(l.scratch[:0], q.Count)}
	for _, link := range links {
		if line := link.Line(); line != nil && line.Datagrams() {
			l.back.send(line.Session, f, new(l.back.sockaddr(line.To)))
		} else if line != nil {
			line.Send(f)
		}
	}
}

func (l *loop) readVouches() {
	n := l.back.receive(l.back)
	l.now = l.door.config.Machine.Now()
	for i := range n {
		packet, f, ok := l.back.received(i)
		for _, link := range *l.links.Load() {
			if line := link.Line(); ok && line != nil && line.Open(packet, &f) {
				if v, ok := parseVouch(f.Body); ok && f.Kind == fastlane.Vouch {
					l.hear(link, f.Serial, &v)
				}
				break
			}
		}
	}
}

// hear counts a vouch, from the door's own member if link is nil, and reports whether it settled the question.
func (l *loop) hear(link *fastlane.Link, serial uint64, v *leadership.Vouch) bool {
	if !l.queue.Open(serial) || link != nil && !l.door.config.Machine.Hears(link.Addr) {
		return false
	}
	if !l.door.believes(v) {
		return false
	}
	if v.Granted {
		l.granter = link
	}
	grant, witnessed := l.tallies[serial%batch.Window].Add(v)
	if !witnessed {
		return false
	}
	l.grant = *grant
	var answers uint64
	waited := l.queue.Answer(l.now, serial, grant.Last, func(who *asker, last oracle.Timestamp) {
		answers++
		l.answer(who, last)
	})
	l.counters.record(answers, uint64(l.queue.Count(serial)), waited)
	l.door.waits.Observe(waited.Seconds())
	return true
}

func (l *loop) answer(who *asker, last oracle.Timestamp) {
	if who.waiter != nil {
		who.waiter.Answer(last, l.grant.Fence, nil)
		return
	}
	f := fastlane.Frame{Kind: fastlane.Answer, Serial: who.serial, Body: le.AppendUint64(l.scratch[:0], uint64(last))}
	if who.from.Family == 0 {
		who.session.Send(f)
	} else {
		l.front.send(who.session.Session, f, &who.from)
	}
}
