package outage

import (
	"slices"
	"testing"
)

// Machine 2 does not hear machine 3.
func lossOf(down ...uint64) Loss {
	return Loss{
		IsDown: func(machine uint64) bool { return slices.Contains(down, machine) },
		IsCut:  func(machine, peer uint64) bool { return machine == 2 && peer == 3 },
	}
}

func TestWhichLinksAQuorumNeeds(t *testing.T) {
	three := []uint64{1, 2, 3}
	five := []uint64{1, 2, 3, 4, 5}
	notaries := Quorum{Of: Notaries, Owner: 3, Machines: []uint64{1, 2, 4}, Needed: 2}
	for name, c := range map[string]struct {
		quorum Quorum
		loss   Loss
		stops  bool
		spare  int
	}{
		"voters with a hub":        {Quorum{Voters, 0, three, 2}, lossOf(), false, 0},
		"voters without their hub": {Quorum{Voters, 0, three, 2}, lossOf(1), true, 0},
		"voters without one end":   {Quorum{Voters, 0, three, 2}, lossOf(2), false, 0},
		"five voters":              {Quorum{Voters, 0, five, 3}, lossOf(), false, 2},
		"keepers":                  {Quorum{Keepers, 0, three, 2}, lossOf(), false, 1},
		"too few keepers":          {Quorum{Keepers, 0, three, 2}, lossOf(1, 2), true, 0},
		"a notary is cut off":      {notaries, lossOf(), false, 0},
		"and another is down":      {notaries, lossOf(1), true, 0},
		"and so is their owner":    {notaries, lossOf(1, 3), false, 3},
	} {
		stops := c.loss.Stops(c.quorum)
		if spare := c.loss.Spare(3, c.quorum); stops != c.stops || spare != c.spare {
			t.Errorf("%s: stopped is %v, and %d machines are spare", name, stops, spare)
		}
	}
}
