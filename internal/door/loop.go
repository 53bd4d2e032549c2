package door

import (
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/batch"
	"github.com/ledgerline/meridian/internal/fastlane"
	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/oracle"
)

// policy asks again soon and often: a poll is cheap, and the next one may find the new leader.
var policy = batch.Policy{
	Capacity: 1 << 16, InFlight: trial("FLIGHT", 2), Stride: 4 * time.Millisecond,
	MinRetry: time.Millisecond, MaxRetry: 250 * time.Millisecond, Backoff: 32,
}

const (
	shortWait = 500 * time.Microsecond
	slice     = 100 * time.Microsecond
	// priority is three times the usual weight, so an overloaded door still leaves Raft its turn.
	priority = -5
)

// asker is where an answer goes: to a Waiter in this process, or to a gateway's session.
type asker struct {
	waiter  Waiter
	session *session
	serial  uint64
	// from is zero if the request came over the session's connection.
	from sockaddr
}

// loop is one core's share of a door: its own sockets, its own sessions with the members, its own queue.
// Only the inbox, the links and the counters are touched by other goroutines.
type loop struct {
	door *Door
	// front takes questions on the door's port, and back polls the members.
	front, back *socket
	links       atomic.Pointer[[]*fastlane.Link]
	caller      fastlane.Caller

	now     time.Duration
	queue   *batch.Queue[asker]
	tallies [batch.Window]leadership.Tally
	// granter is the link that gave the last grant, and grant is that grant.
	granter *fastlane.Link
	grant   leadership.Vouch
	scratch [fastlane.MaxDatagram]byte

	index, thread int
	knobs         *knobs
	_             [64]byte
	visited       atomic.Int64
	_             [64]byte
	inbox         inbox
	counters      counters
}

// inbox brings work from other goroutines.
type inbox struct {
	mu sync.Mutex
	// letters and spare swap at each visit. Whoever makes letters non-empty rings the bell.
	letters, spare []letter
	bell           int
	closed         bool
	rung           atomic.Bool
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

func (in *inbox) ring() {
	in.rung.Store(true)
	_, _ = unix.Write(in.bell, []byte{1, 0, 0, 0, 0, 0, 0, 0})
}

func (in *inbox) take() (letters []letter, closed bool) {
	var rung [8]byte
	in.rung.Store(false)
	_, _ = unix.Read(in.bell, rung[:])
	clear(in.spare)
	in.mu.Lock()
	defer in.mu.Unlock()
	in.letters, in.spare = in.spare[:0], in.letters
	return in.spare, in.closed
}

func (l *loop) run() {
	// A short slice lets this thread run as soon as it wakes. A higher priority needs a privilege, and is welcome.
	waits := []unix.PollFd{
		{Fd: int32(l.back.fd), Events: unix.POLLIN},
		{Fd: int32(l.front.fd), Events: unix.POLLIN},
		{Fd: int32(l.inbox.bell), Events: unix.POLLIN},
	}
	var yielded, workedAt time.Duration
	for {
		l.favour()
		trialSpin, trialYield := l.spin()
		if l.now-workedAt < trialSpin {
			waits[2].Revents = 0
			if l.work() {
				workedAt = l.now
			} else if trialYield {
				unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
			}
		} else {
			l.visited.Store(0)
			waits[1].Fd = int32(l.source())
			l.wait(waits)
			if waits[0].Revents != 0 {
				l.readVouches()
			}
			if waits[1].Revents != 0 {
				l.readQuestions(int(waits[1].Fd))
			}
			l.now = l.door.config.Machine.Now()
			workedAt = l.now
			l.visited.Store(int64(l.now))
		}
		if (waits[2].Revents != 0 || l.inbox.rung.Load()) && !l.readInbox() {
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
		if x := l.knobs.X; x > 0 && l.now-yielded > time.Duration(x)*time.Microsecond {
			yielded = l.now
			unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		}
	}
}

// wait keeps its processor through a short wait, by not telling the runtime. Having to win one back would put
// timestamps behind the collector, and behind every goroutine that absorbs reports.
func (l *loop) wait(waits []unix.PollFd) {
	var timeout *unix.Timespec
	if at, ok := l.queue.RetryAt(); ok {
		timeout = new(unix.NsecToTimespec(int64(max(at-l.now-shortWait, 0))))
	}
	short := unix.NsecToTimespec(int64(shortWait))
	n, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&waits[0])), uintptr(len(waits)), uintptr(unsafe.Pointer(&short)), 0, 0, 0)
	if n == 0 && errno == 0 {
		_, _ = unix.Ppoll(waits, timeout, nil)
	}
}

func (l *loop) readQuestions(fd int) bool {
	n := l.front.receive(fd)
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
	return n > 0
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

func (l *loop) readVouches() bool {
	n := l.back.receive(l.back.fd)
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
	return n > 0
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
