package main

import "time"

// The scenarios in this file overlap random faults that damage no disk.

// storm overlaps faults that damage no disk, without waiting for the cluster to get over them.
func storm(l *lab) {
	for range 5 {
		victims := l.shuffled(l.machines)[:1+l.rand.IntN(4)]
		var undos []func()
		for _, m := range victims {
			undos = append(undos, l.injectFault(m))
			time.Sleep(l.between(0, 500*time.Millisecond))
		}
		holds := []time.Duration{second / 5, second, second, 3 * second, 4 * second, 12 * second}
		l.hold(holds[l.rand.IntN(len(holds))], "a storm")
		for _, undo := range undos {
			undo()
		}
	}
	l.settle()
}

func (l *lab) injectFault(m *machine) (undo func()) {
	others := l.shuffled(without(l.machines, m))
	switch l.rand.IntN(7) {
	case 0:
		m.kill()
	case 1:
		m.powerOff()
	case 2:
		m.stop()
		m.powerOff()
	case 3:
		m.pause()
		return m.resume
	case 4:
		l.cut([]*machine{m}, others[:1+l.rand.IntN(len(others))])
		return l.heal
	case 5:
		l.fault("%s goes deaf", m)
		m.drop(fromAny(others))
		return l.heal
	case 6:
		l.fault("%s loses 30%% of its packets", m)
		m.drop("numgen random mod 100 < 30")
		return l.heal
	}
	return m.start
}
