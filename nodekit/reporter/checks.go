package reporter

import "github.com/ledgerline/meridian/nodekit/model"

// A coordinator that has lost routes has nothing to compare a report with, so a leader that was
// deposed a moment ago could make it give out an older epoch. Such a coordinator demands a quorum
// check before each range's first report. The check is the one that a read makes, and involves no
// clock. It shows that the range had no later leader at some moment in the coordinator's term, and
// so that no earlier term can have given out a later route.
//
// The checks pass between storage nodes, and cost the coordinator nothing. So a node makes them all
// first, and then sends a digest as usual. Millions of reports would take minutes, and would begin
// again in each term until one had lasted that long.

const (
	checkedDigestLevel = 2
	// checksPerTick spreads the checks of 8,000 ranges over 0.4 s.
	checksPerTick = 2048
	// CheckWaitTicks is how long the digest waits after the last check was sent or passed. The
	// ranges whose checks are still open then report by themselves.
	CheckWaitTicks = ticksPerSecond
)

// checkPass is the checks that come before a digest.
type checkPass[R comparable] struct {
	unsent []R
	open   map[R]bool
	endsAt Tick
}

// NoteChecksDemanded takes a coordinator's demand, which lasts until the node learns of a later
// one.
func (p *Reporter[R]) NoteChecksDemanded(by model.Fence) {
	if by != p.node.Fence() {
		return
	}
	p.checksFor = by
	if p.checksDigest() {
		p.beginDigest()
	} else {
		p.progress = progress[R]{doneFor: by}
		p.addAll()
	}
}

// NoteChecked takes the news that a check which Node.PassesCheck began has passed.
func (p *Reporter[R]) NoteChecked(r R) {
	p.queue.Resume(r)
	if pass := &p.progress.checks; pass.open[r] {
		delete(pass.open, r)
		pass.endsAt = p.node.Now() + CheckWaitTicks
		p.endChecksIfOver()
	}
}

// mayReport also begins any quorum check that the coordinator demands.
func (p *Reporter[R]) mayReport(r R) bool { return p.node.MayReport(r) && p.passesCheck(r) }

func (p *Reporter[R]) passesCheck(r R) bool { return !p.owesChecks() || p.node.PassesCheck(r) }

// owesChecks is false under PD, which has no fence and cannot demand any.
func (p *Reporter[R]) owesChecks() bool { return p.checksFor == p.node.Fence() && !p.isUnderPD() }

// checksDigest says that a digest comes after quorum checks, and says so. Release 0.1.1 would take
// such a digest even from a node that has been given up.
func (p *Reporter[R]) checksDigest() bool {
	return p.owesChecks() && p.node.FormatLevel() >= checkedDigestLevel
}

func (p *Reporter[R]) beginChecks() {
	pass := &p.progress.checks
	pass.open = map[R]bool{}
	for _, r := range p.node.Led() {
		pass.unsent = append(pass.unsent, r)
	}
	p.advanceChecks()
}

func (p *Reporter[R]) isChecking() bool { return p.owesChecks() && p.progress.checks.open != nil }

func (p *Reporter[R]) advanceChecks() {
	if !p.isChecking() {
		return
	}
	pass := &p.progress.checks
	count := min(len(pass.unsent), checksPerTick)
	for _, r := range pass.unsent[:count] {
		if p.node.Leads(r) && p.node.MayReport(r) && !p.passesCheck(r) {
			pass.open[r] = true
			pass.endsAt = p.node.Now() + CheckWaitTicks
		}
	}
	pass.unsent = pass.unsent[count:]
	p.endChecksIfOver()
}

func (p *Reporter[R]) endChecksIfOver() {
	pass := &p.progress.checks
	if len(pass.unsent) == 0 && (len(pass.open) == 0 || p.node.Now() >= pass.endsAt) {
		*pass = checkPass[R]{}
		p.Wake()
	}
}
