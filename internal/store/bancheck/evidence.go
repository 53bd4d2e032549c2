package bancheck

// evidence is how far one source has answered. The gate's mutex guards it.
type evidence struct {
	serial uint64
	// raised is closed when serial next rises. It is nil while nobody waits.
	raised chan struct{}
}

func (e *evidence) raise(serial uint64) {
	if serial <= e.serial {
		return
	}
	e.serial = serial
	if e.raised != nil {
		close(e.raised)
		e.raised = nil
	}
}

func (e *evidence) covers(arrival uint64) bool { return e.serial > arrival }

func (e *evidence) whenRaised() <-chan struct{} {
	if e.raised == nil {
		e.raised = make(chan struct{})
	}
	return e.raised
}

// ProbeSoon has a node probed at the end of the iteration. It is for the loop.
func (g *Gate) ProbeSoon(node uint64) { g.due[node] = true }

// SendProbes sends each node one probe for all the requests of the iteration. It is for the loop.
func (g *Gate) SendProbes() {
	if len(g.due) == 0 {
		return
	}
	number := g.nextProbe()
	for node := range g.due {
		g.send(node, number)
	}
	clear(g.due)
}

func (g *Gate) probe(node uint64) { g.send(node, g.nextProbe()) }

func (g *Gate) nextProbe() uint64 { return g.probes.Draw(g.serial.Add(1), g.now()) }

// NoteProbed takes a node's answer to a probe.
func (g *Gate) NoteProbed(from, number uint64) {
	serial := g.probes.SerialOf(number)
	if serial == 0 {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.peer(from).raise(serial)
	g.anyPeer.raise(g.anyPeer.serial + 1)
}

// peer needs g.mu to be held.
func (g *Gate) peer(node uint64) *evidence {
	if g.peers[node] == nil {
		g.peers[node] = new(evidence)
	}
	return g.peers[node]
}

func (g *Gate) wantCoordinator(arrival uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.wantedAbove = max(g.wantedAbove, arrival)
	select {
	case g.callWanted <- struct{}{}:
	default: // A call is due already.
	}
}

// CallWanted has a value whenever a request may want the coordinator's word.
func (g *Gate) CallWanted() <-chan struct{} { return g.callWanted }

// Call has ask put the question to the coordinator, if some request waits for that, and says
// whether it did. ask returns true if this node is not given up. One call serves all the requests
// that arrived before it. If it fails, those that still wait ask again.
func (g *Gate) Call(ask func() (isLetIn bool)) (hasCalled bool) {
	g.mu.Lock()
	isWanted := g.wantedAbove != 0 && !g.coordinator.covers(g.wantedAbove)
	g.mu.Unlock()
	if !isWanted {
		return false
	}
	serial := g.serial.Add(1)
	if ask() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.coordinator.raise(serial)
	}
	return true
}

// LastSerial is the number of the last probe or call.
func (g *Gate) LastSerial() uint64 { return g.serial.Load() }

// HasAnsweredSince says whether a node has answered a probe with a higher number.
func (g *Gate) HasAnsweredSince(node, serial uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.peer(node).covers(serial)
}
