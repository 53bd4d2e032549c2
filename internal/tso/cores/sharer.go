package cores

import (
	"io"
	"slices"
)

// These are shares of a core, or counts of reviews. See journal/own-cores.md.
const (
	// maxSeats is the most frontends that count each other.
	maxSeats = 16
	// Loops are pinned once each has waited for pinAtWait of its time. Pinned loops that wait
	// for crowdedWait have strangers on their cores. Both were chosen, not measured.
	pinAtWait   = 0.02
	crowdedWait = 0.2
	// The spare cores are short when each is idle for less than shortIdle, and full at fullIdle. A
	// frontend whose threads had them all would give up a loop after one review of the first, and
	// stop pinning after fullReviews of the second, which outlasts a collection.
	shortIdle   = 0.25
	fullIdle    = 0.1
	fullReviews = 4
	// It takes a loop back once the rest would not be short on average, over about calmReviews. A
	// leader of many storage nodes collects garbage so often that they always are at times.
	calmReviews = 10
	// Pinning that has failed rests for firstRest reviews, and twice as long each further time.
	firstRest   = 20
	longestRest = 2400
)

// host is the machine, as a Sharer sees it.
type host interface {
	// allowed lists the cores that the first loop may run on.
	allowed() []int
	// isTogether says that the calling thread may run on the same.
	isTogether() bool
	// take holds a name until the result is closed. It fails if the name is taken.
	take(name string) (io.Closer, error)
	isTaken(name string) bool
	// measure covers the time since its last call.
	measure() (usage, error)
	// arrange pins the first loops to a core each, and keeps all other threads on the spare cores.
	arrange(pinned, spare []int)
	// limitProcessors lowers GOMAXPROCS, or puts it back if given zero. It stops the world.
	limitProcessors(most int)
}

// usage is in cores, as means over a period.
type usage struct {
	// loopsWaited is for how long the loops were ready to run without running.
	loopsRan, loopsWaited, othersRan float64
	// idle is by core, and lastCores has the core on which each loop last ran.
	idle      map[int]float64
	lastCores []int
}

// Sharer decides how many loops serve gateways, and where threads run. It is not safe for
// concurrent use.
type Sharer struct {
	host host
	// loops is how many could serve gateways. quota is the cores' worth of time that the process
	// may use.
	loops, quota int
	peak
}

// peak is a Sharer's state from the start of a peak to its end.
type peak struct {
	// cores are those that the process was given.
	cores []int
	// seat is nil unless the frontend holds the one with the number seatNumber.
	seat       io.Closer
	seatNumber int
	// pinned has the core of each pinned loop, and claims their names.
	pinned []int
	claims []io.Closer
	// spare is where the other threads are confined to, or nil. arranged is what pinned was then.
	spare, arranged []int
	// lent counts the loops that were given up for the other threads.
	lent   int
	hunger float64
	// slack is an EWMA of the idle time that the spare cores would have beyond shortIdle, if they
	// were one fewer. It starts below zero whenever they change.
	slack float64
	// resting counts down the reviews of a rest, which began with lastRest.
	resting, lastRest int
	// processors is what the host was last given for limitProcessors.
	processors int
}

// NewSharer takes the IDs of all loops' threads, of which the first so many can serve gateways, and
// the cores' worth of time that the process may use.
func NewSharer(threads []int, loops, quota int) *Sharer {
	return &Sharer{host: &linux{threads: threads}, loops: loops, quota: quota}
}

// Review must be called a few times a second, and with false before the frontend closes. It returns
// how many loops should serve gateways, and whether those are pinned.
func (s *Sharer) Review(isNearPeak bool) (loops int, arePinned bool) {
	s.followOperator()
	if !isNearPeak {
		s.leave()
		return s.loops, false
	}
	isFirst := s.cores == nil
	if isFirst {
		s.cores = s.host.allowed()
	}
	// Under a quota the cores belong to others too, and the kernel knows best which are free.
	if len(s.cores) == 0 || len(s.cores) > s.quota {
		s.cores = nil
		return s.loops, false
	}
	share := s.share()
	// Any process of this machine could take names, so at most half of the loops are given up.
	fewest := (s.loops + 1) / 2
	loops = min(max(share, fewest), s.loops)
	u, err := s.host.measure()
	s.resting = max(s.resting-1, 0)
	if isFirst || err != nil {
		return loops, len(s.pinned) > 0
	}
	if len(s.pinned) > 0 {
		s.giveWay(u, loops-fewest)
	} else {
		s.lent = min(int(u.othersRan/(1-shortIdle)), loops-fewest)
	}
	// Threads that have more to do than the loops would not fit on the spare cores.
	isForLoops := s.resting == 0 && (s.spare != nil || u.loopsRan > u.othersRan)
	wantsPins := len(s.pinned) > 0 || u.loopsWaited > pinAtWait*float64(loops)
	if isForLoops && wantsPins && loops <= share {
		loops = max(loops-s.lent, fewest)
		s.pin(loops, u.lastCores)
	} else {
		s.pin(0, nil)
	}
	s.arrange(isForLoops)
	if len(s.pinned) == 0 {
		s.setProcessors(0)
		return loops, false
	}
	// Each core gets a processor, and so does the loop for polls. Even if every loop is busy, one
	// must be left for Raft.
	s.setProcessors(max(len(s.pinned)+len(s.spare)+1, s.loops+2))
	return len(s.pinned), true
}

// followOperator starts afresh if somebody else has given the process other cores, as `taskset -a`
// does. The old ones would otherwise be restored at the end of the peak.
func (s *Sharer) followOperator() {
	isConfined := s.spare != nil
	if s.cores == nil || (isConfined && !s.host.isTogether()) {
		return
	}
	if cores := s.host.allowed(); len(cores) > 0 && (isConfined || !slices.Equal(cores, s.cores)) {
		s.cores = cores
		s.leave()
	}
}

// MakeRoom gives the other threads every core at once, and for a rest. They get Go's processors
// only at the next Review, since that stops the world, and an election must not wait for it.
func (s *Sharer) MakeRoom() {
	s.resting = max(s.resting, firstRest)
	s.arrange(false)
}

func (s *Sharer) setProcessors(most int) {
	if most != s.processors {
		s.processors = most
		s.host.limitProcessors(most)
	}
}

// share takes a seat, and returns this frontend's part of all the cores but one.
func (s *Sharer) share() int {
	for number := 0; s.seat == nil && number < maxSeats; number++ {
		if seat, err := s.host.take(seatName(s.cores, number)); err == nil {
			s.seat = seat
			s.seatNumber = number
		}
	}
	if s.seat == nil {
		return 0
	}
	var before, after int
	for number := range maxSeats {
		switch {
		case number == s.seatNumber || !s.host.isTaken(seatName(s.cores, number)):
			// No other frontend sits here.
		case number < s.seatNumber:
			before++
		default:
			after++
		}
	}
	return (len(s.cores) - 1 + after) / (before + 1 + after)
}

// giveWay lends a loop's core to the other threads, takes one back, or starts a rest.
func (s *Sharer) giveWay(u usage, mostLent int) {
	var idle float64
	for _, core := range s.spare {
		idle += u.idle[core]
	}
	spare := float64(len(s.spare))
	mayLend := s.lent < mostLent
	if idle < fullIdle*spare || (mayLend && idle < shortIdle*spare) {
		s.hunger += min(u.othersRan/spare, 1)
	} else {
		s.hunger = 0
	}
	// Of frontends that share the spare cores, the one that needs them least should be first.
	s.slack += (idle - 1 - shortIdle*(spare-1) - s.slack) / (calmReviews * (1 + u.othersRan))
	switch {
	case u.loopsWaited > crowdedWait*float64(len(s.pinned)) || s.hunger >= fullReviews:
		s.lastRest = min(max(2*s.lastRest, firstRest), longestRest)
		s.resting = s.lastRest
		s.hunger = 0
	case mayLend && s.hunger >= 1:
		s.lent++
		s.hunger = 0
	case s.slack > 0 && s.lent > 0 && slices.Equal(s.freeCores(), s.spare):
		s.lent--
	}
}

// pin claims or frees cores until so many loops have one, or only one core is left. It prefers
// those on which the loops last ran, since the kernel has spread them around any strangers.
func (s *Sharer) pin(loops int, preferred []int) {
	for len(s.pinned) > loops {
		last := len(s.pinned) - 1
		_ = s.claims[last].Close()
		s.pinned = s.pinned[:last]
		s.claims = s.claims[:last]
	}
	if len(s.pinned) == loops {
		return
	}
	free := s.freeCores()
	for _, core := range slices.Concat(preferred, s.cores) {
		i := slices.Index(free, core)
		if i < 0 || len(free) == 1 || len(s.pinned) == loops {
			continue
		}
		free = slices.Delete(free, i, i+1)
		if claim, err := s.host.take(coreName(core)); err == nil {
			s.pinned = append(s.pinned, core)
			s.claims = append(s.claims, claim)
		}
	}
	if len(s.pinned) < (s.loops+1)/2 {
		s.pin(0, nil) // The others have yet to free this frontend's share.
	}
}

func (s *Sharer) freeCores() []int {
	isTaken := func(core int) bool { return s.host.isTaken(coreName(core)) }
	return slices.DeleteFunc(slices.Clone(s.cores), isTaken)
}

// arrange moves the threads if anything has changed.
func (s *Sharer) arrange(mayConfine bool) {
	var free []int
	if mayConfine {
		free = s.freeCores()
	}
	// Loops that are not pinned need more than the spare cores.
	if len(s.pinned) > 0 && len(free) > 0 {
		if !slices.Equal(free, s.spare) || !slices.Equal(s.pinned, s.arranged) {
			s.spare = free
			s.slack = -shortIdle
			s.arranged = slices.Clone(s.pinned)
			s.host.arrange(s.pinned, free)
		}
		return
	}
	s.pin(0, nil)
	if s.spare != nil {
		s.spare = nil
		s.host.arrange(nil, s.cores)
	}
}

// leave undoes everything.
func (s *Sharer) leave() {
	s.arrange(false)
	s.setProcessors(0)
	if s.seat != nil {
		_ = s.seat.Close()
	}
	s.peak = peak{}
}
