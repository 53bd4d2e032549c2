package availability

// Safety sums up the assessments of all ranges.
type Safety struct {
	// Each range is in exactly one of these three counts. The package comment defines them.
	Served      int `json:"served"`
	Unavailable int `json:"unavailable"`
	Unknown     int `json:"unknown"`
	// Unchecked counts those Unknown ranges that show no sign of trouble, but whose leaders are on
	// nodes that never report what they serve, such as TiKV's.
	Unchecked int `json:"unchecked"`
	// NoMajority is an older name for Unavailable.
	NoMajority int `json:"no_majority"`
	// Short ranges are not known to be unavailable, but have a replica that is away or behind.
	Short int `json:"short"`
	// SpareVoters is how many voters every served range is known to be able to lose.
	SpareVoters int `json:"spare_voters"`
	// RackBound ranges are served, but might stop if the wrong rack failed.
	RackBound int `json:"rack_bound"`
	// OnOneMachine counts the ranges that have several voters, and most of them on one machine.
	OnOneMachine int `json:"on_one_machine,omitempty"`
}

// Add counts a range.
func (s *Safety) Add(r Assessment) {
	if r.Short && r.Availability != Unavailable {
		s.Short++
	}
	if r.onOneMachine {
		s.OnOneMachine++
	}
	switch r.Availability {
	case Unavailable:
		s.Unavailable++
		s.NoMajority++
	case Unknown:
		s.Unknown++
		if r.unchecked {
			s.Unchecked++
		}
	case Served:
		if s.Served == 0 || r.spare < s.SpareVoters {
			s.SpareVoters = r.spare
		}
		s.Served++
		if r.IsRackBound() {
			s.RackBound++
		}
	}
}
