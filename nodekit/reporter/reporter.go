// Package reporter decides what a storage node tells the coordinator about its ranges, and when.
//
// A range reports when it changes, and rarely otherwise. A new leader of the coordinator is sent
// one digest of all ranges, and then only those on which it differs (digest.go). One that has lost
// its routes demands a quorum check of each range first (checks.go).
//
// A [Reporter] has no I/O, lock, goroutine or clock. It is called by whatever owns the node's
// replicas, and calls that back through [Node]. Package uplink sends what it yields.
package reporter

import (
	"iter"
	"log/slog"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
	"github.com/ledgerline/meridian/nodekit/reportqueue"
)

// Tick counts the node's timer, which fires every TickInterval.
type Tick int64

const (
	// TickInterval is how often Reporter.Tick must be called.
	TickInterval   = 100 * time.Millisecond
	ticksPerSecond = Tick(time.Second / TickInterval)

	// RetryTicks is how often a report that could not be made, or was rejected, is tried again.
	RetryTicks = 2 * ticksPerSecond
	// An unchanged range reports this rarely. PD, which has no fence to ask for reports with,
	// expects them more often. A share of the ranges takes its turn every refreshShareTicks.
	refreshTicks      = 1800 * ticksPerSecond
	pdRefreshTicks    = 60 * ticksPerSecond
	refreshShareTicks = 5 * ticksPerSecond

	// maxAnswers bounds the answers that wait to be sent. The coordinator asks again for those that
	// are dropped.
	maxAnswers = 64 * protocol.PackSize
)

// Node is the storage node as a Reporter sees it. An R stands for one of its replicas. The Reporter
// asks about a replica only right after Led has yielded it, or Leads has been true of it, so those
// two may take a snapshot. Marks and IsMoving are the exceptions.
type Node[R comparable] interface {
	// Now counts the node's ticks.
	Now() Tick
	// Fence is the highest that the node has stored. It is zero under PD.
	Fence() model.Fence
	// FormatLevel is the cluster's active one.
	FormatLevel() int

	// Led yields the replicas that believe that they lead, with the IDs of their ranges. The
	// coordinator takes their first reports fastest if they come in the order of their keys.
	Led() iter.Seq2[uint64, R]
	// Find returns the replica of a range, whether or not it leads.
	Find(id uint64) (_ R, isHere bool)
	// Leads says that the replica still exists, and believes that it leads.
	Leads(R) bool
	// Busiest names up to so many of the ranges that have the most traffic.
	Busiest(count int) []uint64
	// Marks returns the place where the Reporter keeps its notes on a replica.
	Marks(R) *Marks

	// IsMoving says that the range has a replica without a vote.
	IsMoving(R) bool
	// MayReport is false for a leader that may have been deposed, because the coordinator would
	// take its stale report for fresh.
	MayReport(R) bool
	// PassesCheck says whether a majority has confirmed the leader in its term, since the node
	// stored its present fence. If not, it begins such a check, and the node calls
	// Reporter.NoteChecked once that has passed.
	PassesCheck(R) bool
	// HasOwnDownTime says that one of the range's replicas is down although its node is alive.
	HasOwnDownTime(R) bool
	// Describe returns the range as a report made now would describe it.
	Describe(R) model.Range
	// Report makes that report.
	Report(R) Report
}

// Marks is what a Reporter remembers of one replica.
type Marks struct {
	// ReportedTo is the last coordinator to which the replica may have reported.
	ReportedTo model.Fence
	// InPack is the serial number of the pack with its last report.
	InPack uint64
	// HadOwnDownTime is what Node.HasOwnDownTime said when that report was made.
	HadOwnDownTime bool
}

// Report is a range's report, without its header.
type Report struct {
	*pdpb.RegionHeartbeatRequest
	// MoreBytes, unless it is nil, is added to the range's size. It is called by the goroutine that
	// sends, and so may read the disk.
	MoreBytes func() uint64
}

// Reporter is what waits to be sent on the stream to the coordinator.
type Reporter[R comparable] struct {
	node Node[R]
	id   uint64
	// queue postpones the replicas whose report could not be made or was rejected, which are tried
	// again every RetryTicks.
	queue *reportqueue.Queue[R]
	// answers are to the coordinator's questions about other nodes' reports.
	answers []protocol.Answer
	// confirmations are other nodes' signed answers about this node's reports, by node.
	confirmations map[uint64][]byte
	// checksFor is the last coordinator that has demanded a quorum check before each report.
	checksFor model.Fence
	progress  progress[R]
	unheard   unheardPeers
	due       chan struct{}
}

// New returns the Reporter of the node with an ID.
func New[R comparable](id uint64, node Node[R]) *Reporter[R] {
	return &Reporter[R]{
		node:          node,
		id:            id,
		queue:         reportqueue.New[R](),
		confirmations: map[uint64][]byte{},
		due:           make(chan struct{}, 1),
	}
}

// Due wakes the goroutine that calls TakeBatch. Due and Wake are safe for concurrent use.
func (p *Reporter[R]) Due() <-chan struct{} { return p.due }

// Wake has a batch taken. The node calls it when it raises its fence, and whenever an iteration of
// its work ends with HasReports true.
func (p *Reporter[R]) Wake() {
	select {
	case p.due <- struct{}{}:
	default:
	}
}

// HasReports says that some range is due, and need not wait for a receipt.
func (p *Reporter[R]) HasReports() bool { return p.queue.IsReady() }

// Add is for a range that has news of its own. If it has a learner, the news is probably that of a
// move, which holds its share of the copy budgets until the coordinator hears of it.
func (p *Reporter[R]) Add(r R) {
	if p.node.IsMoving(r) {
		p.queue.Add(r, reportqueue.Awaited)
	} else {
		p.queue.Add(r, reportqueue.Changed)
	}
}

// AddInBulk is for a range that reports for the same reason as thousands of others.
func (p *Reporter[R]) AddInBulk(r R) { p.queue.Add(r, reportqueue.Bulk) }

// Retry is for when the ranges that could not report may now be able to.
func (p *Reporter[R]) Retry() { p.queue.Retry() }

func (p *Reporter[R]) addAll() {
	for _, r := range p.node.Led() {
		p.AddInBulk(r)
	}
}

// NoteWanted takes the ranges for which the coordinator has refused lookups.
func (p *Reporter[R]) NoteWanted(ids []uint64) {
	for _, id := range ids {
		if r, isHere := p.node.Find(id); isHere && p.node.Leads(r) {
			p.queue.Add(r, reportqueue.Awaited)
		}
	}
}

// NoteRejected takes the coordinator's refusal of a range's report.
func (p *Reporter[R]) NoteRejected(id uint64, why string) {
	slog.Debug("report rejected", "node", p.id, "range", id, "why", why)
	if r, isHere := p.node.Find(id); isHere {
		p.queue.Postpone(r, reportqueue.Changed)
	}
}

// NoteReceipt takes the coordinator's word that it has dealt with the packs up to a serial number.
func (p *Reporter[R]) NoteReceipt(serial uint64) { p.queue.NoteReceipt(serial) }

// AwaitsReceipt says that the coordinator has yet to deal with a replica's last report.
func (p *Reporter[R]) AwaitsReceipt(r R) bool {
	return p.queue.AwaitsReceipt(p.node.Marks(r).InPack)
}

// Answer queues the verdicts on each of the coordinator's questions about other nodes' reports.
func (p *Reporter[R]) Answer(
	questions []protocol.CorroborationRequest, judge func(claimed *model.Range) []protocol.Verdict,
) {
	for _, q := range questions {
		if len(p.answers) >= maxAnswers {
			break
		}
		for _, verdict := range judge(&q.Range) {
			p.answers = append(p.answers, protocol.Answer{Number: q.Number, Verdict: verdict})
		}
	}
	p.Wake()
}

// PassOn queues a peer's signed answer about this node's reports, in place of any earlier one.
func (p *Reporter[R]) PassOn(peer uint64, signed []byte) {
	p.confirmations[peer] = signed
	p.Wake()
}

// Tick tries postponed reports again, queues a rotating share of all ranges, and ends waits that
// have lasted too long.
func (p *Reporter[R]) Tick() {
	now := p.node.Now()
	if now%RetryTicks == 0 {
		p.queue.Retry()
	}
	if now%refreshShareTicks == 0 {
		p.refresh(uint64(now / refreshShareTicks))
	}
	p.advanceChecks()
	p.tickDigest(now)
}

func (p *Reporter[R]) refresh(round uint64) {
	shares := uint64(refreshTicks / refreshShareTicks)
	if p.isUnderPD() {
		shares = uint64(pdRefreshTicks / refreshShareTicks)
	}
	for id, r := range p.node.Led() {
		if id%shares == round%shares {
			p.AddInBulk(r)
		}
	}
}

func (p *Reporter[R]) isUnderPD() bool { return p.node.Fence() == model.Fence{} }
