package cores

import (
	"errors"
	"io"
	"slices"
	"testing"
)

// fakeMachine has the names that its processes share.
type fakeMachine struct {
	names     map[string]bool
	processes []*fakeProcess
}

// fakeProcess is a host whose spare cores have the same idle time each.
type fakeProcess struct {
	machine *fakeMachine
	sharer  *Sharer
	cores   []int
	usage   usage
	idle    float64
	// hasStrangers makes even pinned loops wait.
	hasStrangers, isOffPeak bool
	loops, processors       int
	pinned, spare           []int
}

type heldName func()

func (free heldName) Close() error {
	free()
	return nil
}

func (p *fakeProcess) allowed() []int           { return p.cores }
func (p *fakeProcess) limitProcessors(most int) { p.processors = most }
func (p *fakeProcess) isTogether() bool         { return len(p.pinned) == 0 }
func (p *fakeProcess) isTaken(name string) bool { return p.machine.names[name] }

func (p *fakeProcess) arrange(pinned, spare []int) {
	p.pinned = slices.Clone(pinned)
	p.spare = spare
}

func (p *fakeProcess) take(name string) (io.Closer, error) {
	if p.isTaken(name) {
		return nil, errors.New("taken")
	}
	p.machine.names[name] = true
	return heldName(func() { delete(p.machine.names, name) }), nil
}

func (p *fakeProcess) measure() (usage, error) {
	u := p.usage
	if len(p.pinned) > 0 && !p.hasStrangers {
		u.loopsWaited = 0
	}
	u.idle = map[int]float64{}
	for _, core := range p.spare {
		u.idle[core] = p.idle
	}
	return u, nil
}

func coresFrom(first, count int) (cores []int) {
	for i := range count {
		cores = append(cores, first+i)
	}
	return cores
}

func newMachine(frontends, cores, loops int) *fakeMachine {
	m := &fakeMachine{names: map[string]bool{}}
	for range frontends {
		m.start(coresFrom(0, cores), loops)
	}
	return m
}

// start adds a busy frontend whose loops wait for cores.
func (m *fakeMachine) start(cores []int, loops int) *fakeProcess {
	p := &fakeProcess{machine: m, cores: cores, spare: cores, idle: 0.4}
	p.usage = usage{loopsRan: 2, loopsWaited: 1, othersRan: 0.2}
	p.sharer = &Sharer{host: p, loops: loops, quota: len(cores)}
	m.processes = append(m.processes, p)
	return p
}

func (m *fakeMachine) review(times int) {
	for range times {
		for _, p := range m.processes {
			p.loops, _ = p.sharer.Review(!p.isOffPeak)
		}
	}
}

// expect checks how many loops each frontend has pinned, and that nothing else is on their cores.
func (m *fakeMachine) expect(t *testing.T, when string, want ...int) {
	t.Helper()
	var counts, all []int
	for _, p := range m.processes {
		counts = append(counts, len(p.pinned))
		all = append(all, p.pinned...)
	}
	if !slices.Equal(counts, want) {
		t.Fatalf("%s, the pinned loops are %v, and not %v", when, counts, want)
	}
	if len(slices.Compact(slices.Sorted(slices.Values(all)))) != len(all) {
		t.Fatalf("%s, loops share the cores %v", when, all)
	}
	for _, p := range m.processes {
		spare := p.cores
		if len(p.pinned) > 0 {
			isPinned := func(core int) bool { return slices.Contains(all, core) }
			spare = slices.DeleteFunc(slices.Clone(spare), isPinned)
		}
		if len(spare) == 0 || !slices.Equal(p.spare, spare) {
			t.Fatalf("%s, other threads run on %v, beside loops on %v", when, p.spare, all)
		}
	}
}

func TestFrontendsDivideAllCoresButOne(t *testing.T) {
	for _, c := range []struct {
		cores, loops int
		want         []int
	}{
		{10, 4, []int{3, 3, 3}}, {4, 2, []int{1, 1, 1}}, {20, 8, []int{7, 6, 6}},
		{10, 4, []int{4}}, {1, 1, []int{0}}, {32, 8, []int{8, 8, 8}},
	} {
		m := newMachine(len(c.want), c.cores, c.loops)
		m.review(4)
		m.expect(t, "at the peak", c.want...)
	}
}

func TestFrontendsThatAreKeptApartDoNotCountEachOther(t *testing.T) {
	m := newMachine(1, 10, 4)
	m.start(coresFrom(10, 10), 4)
	m.start(coresFrom(20, 10), 4)
	m.review(4)
	m.expect(t, "on cores of their own", 4, 4, 4)
}

func TestCoresGoToALateFrontendAndAreFreedAfterThePeak(t *testing.T) {
	m := newMachine(2, 10, 4)
	m.review(4)
	m.expect(t, "with two", 4, 4)
	m.start(coresFrom(0, 10), 4)
	m.review(4)
	m.expect(t, "with a third", 3, 3, 3)
	for _, p := range m.processes {
		p.isOffPeak = true
	}
	m.review(1)
	m.expect(t, "after the peak", 0, 0, 0)
	if len(m.names) > 0 {
		t.Errorf("names are still held: %v", m.names)
	}
}

func TestLoopsComeBackWhenANeighbourLeavesDuringThePeak(t *testing.T) {
	m := newMachine(3, 10, 4)
	m.review(4)
	m.expect(t, "with three", 3, 3, 3)
	m.processes[2].sharer.leave() // The kernel frees the names of a process that has ended.
	m.processes = m.processes[:2]
	m.review(4)
	m.expect(t, "with two", 4, 4)
}

func TestNothingIsPinnedWithoutNeed(t *testing.T) {
	for when, change := range map[string]func(*fakeProcess){
		"with cores to spare": func(p *fakeProcess) { p.usage.loopsWaited = 0 },
		"with busier threads": func(p *fakeProcess) { p.usage.othersRan = 3 },
		"under a quota":       func(p *fakeProcess) { p.sharer.quota = 9 },
		"with no known cores": func(p *fakeProcess) { p.sharer.host = &fakeProcess{} },
	} {
		m := newMachine(1, 10, 4)
		change(m.processes[0])
		m.review(10)
		m.expect(t, when, 0)
	}
}

func TestTakenNamesCostAtMostHalfOfTheLoops(t *testing.T) {
	m := newMachine(1, 10, 4)
	for seat := range maxSeats {
		m.names[seatName(coresFrom(0, 10), seat)] = true
	}
	m.review(4)
	m.expect(t, "with no seat", 0)
	if loops := m.processes[0].loops; loops != 2 {
		t.Errorf("a squatter has left %d loops", loops)
	}
}

func TestStarvedThreadsGetMoreCores(t *testing.T) {
	m := newMachine(3, 10, 4)
	m.review(4)
	leader := m.processes[0]
	setLoad := func(othersRan, idle float64) {
		leader.usage.othersRan = othersRan
		for _, p := range m.processes {
			p.idle = idle
		}
	}
	setLoad(1, 0)
	m.review(1)
	setLoad(2, 0)
	m.review(fullReviews - 1)
	m.expect(t, "during a collection", 2, 3, 3)
	setLoad(1.2, 0.3)
	m.review(100)
	m.expect(t, "while the leader needs two cores", 2, 3, 3)
	setLoad(0.3, 0.8)
	m.review(21)
	m.expect(t, "once it does not", 3, 3, 3)
	setLoad(2, 0)
	m.review(fullReviews + 2)
	m.expect(t, "in a storm", 0, 3, 3)
}

func TestANeighboursCollectionsDoNotKeepALoopLent(t *testing.T) {
	m := newMachine(3, 10, 4)
	follower := m.processes[1]
	follower.usage.othersRan = 1 // So much do they burn among loops that are not pinned.
	m.review(4)
	m.expect(t, "at first", 3, 2, 3)
	follower.usage.othersRan = 0.1
	for range 4 {
		follower.idle = 0.2
		m.review(2)
		follower.idle = 0.8
		m.review(10)
	}
	m.expect(t, "between collections", 3, 3, 3)
}

func TestOnlyOneFrontendTakesACoreThatCanBeSpared(t *testing.T) {
	m := newMachine(3, 10, 4)
	m.processes[0].usage.othersRan = 1
	m.processes[1].usage.othersRan = 1
	m.review(4)
	m.expect(t, "at first", 2, 2, 3)
	// The three spare cores have 1.4 cores of work, which two could do.
	for _, p := range m.processes {
		p.usage.othersRan = 0.45
		p.sharer.slack = -shortIdle
	}
	for range 100 {
		for _, p := range m.processes {
			p.idle = max(1-1.4/float64(len(p.spare)), 0)
		}
		m.review(1)
		if len(m.processes[1].pinned) > 2 {
			break
		}
	}
	m.expect(t, "with one core to spare", 3, 2, 3)
}

func TestAnElectionHasEveryCore(t *testing.T) {
	m := newMachine(1, 10, 4)
	m.review(4)
	m.processes[0].sharer.MakeRoom()
	m.expect(t, "at once", 0)
	m.review(firstRest - 1)
	m.expect(t, "while the new leader starts", 0)
	m.review(1)
	m.expect(t, "afterwards", 4)
}

func TestLoopsLeaveCoresThatAStrangerUses(t *testing.T) {
	m := newMachine(1, 10, 4)
	p := m.processes[0]
	p.hasStrangers = true
	pinnedFor := 0
	for range 2000 {
		m.review(1)
		pinnedFor += min(len(p.pinned), 1)
	}
	if pinnedFor == 0 || pinnedFor > 10 {
		t.Errorf("beside a stranger, the loops were pinned in %d reviews of 2000", pinnedFor)
	}
}

func TestGoHasFewerProcessorsOnlyWhileLoopsArePinned(t *testing.T) {
	m := newMachine(3, 10, 4)
	p := m.processes[0]
	expect := func(when string, want int) {
		t.Helper()
		if p.processors != want {
			t.Fatalf("%s, the limit on processors is %d, and not %d", when, p.processors, want)
		}
	}
	m.review(4)
	expect("at the peak", 6)
	p.sharer.MakeRoom()
	expect("during an election", 6)
	m.review(1)
	expect("after an election", 0)
	m.review(firstRest + 4)
	expect("at the peak again", 6)
	p.isOffPeak = true
	m.review(1)
	expect("off peak", 0)
}

func TestEveryLoopAndRaftKeepAProcessor(t *testing.T) {
	for _, c := range []struct{ frontends, cores, loops, want int }{
		{1, 32, 8, 33}, {1, 4, 2, 5}, {3, 4, 2, 4}, {3, 20, 8, 10},
	} {
		m := newMachine(c.frontends, c.cores, c.loops)
		m.review(4)
		if got := m.processes[0].processors; got != c.want {
			t.Errorf("%+v leaves %d processors", c, got)
		}
	}
}

func TestCoresThatAnOperatorGivesAreKept(t *testing.T) {
	m := newMachine(1, 4, 2)
	p := m.processes[0]
	m.review(10)
	p.cores = coresFrom(8, 4)
	p.arrange(nil, p.cores)
	m.review(10)
	m.expect(t, "after taskset", 2)
	p.isOffPeak = true
	m.review(1)
	m.expect(t, "after the peak", 0)
}
