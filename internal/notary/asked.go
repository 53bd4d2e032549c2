package notary

// maxAsked is how many of its latest probes a process recognises. An answer to an earlier one is
// as good as lost. A node would have to make 20,000 probes a second to forget one within 3 s.
const maxAsked = 1 << 16

// asked remembers which round each of the latest probes began, by the probe's number.
type asked struct {
	rounds map[uint64]uint64
	// numbers has the keys of rounds, oldest first.
	numbers []uint64
}

func (a *asked) add(number, round uint64) {
	if len(a.numbers) == maxAsked {
		delete(a.rounds, a.numbers[0])
		a.numbers = a.numbers[1:]
	}
	a.rounds[number] = round
	a.numbers = append(a.numbers, number)
}
