package reporter

import (
	"slices"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// Batch is what a Reporter gives the stream to send at one time. It shares nothing that the
// Reporter will change, so another goroutine may encode it.
type Batch struct {
	node model.NodeID
	// known is the fence that the node had stored before it described the ranges.
	known model.Fence
	// ReportsAreChecked and DigestIsChecked say that their ranges have passed quorum checks since.
	ReportsAreChecked, DigestIsChecked bool

	Answers       []protocol.Answer
	Confirmations [][]byte
	Unheard       *model.Unheard
	Digest        *model.Digest
	Items         *model.Itemized
	Reports       []Report
	// These are the serial numbers of the packs with the node's name, with the digest or else its
	// items, and with the reports. Each is 0 if there is no such pack.
	NameSerial, DigestSerial, ReportsSerial uint64
}

// TakeBatch returns what is due. Unless the stream has named its node already, the batch does so as
// soon as the coordinator is known not to be PD.
func (p *Reporter[R]) TakeBatch(isNamed bool) Batch {
	b := Batch{
		node:              model.NodeID(p.id),
		known:             p.node.Fence(),
		ReportsAreChecked: p.checksFor == p.node.Fence(),
		DigestIsChecked:   p.checksDigest(),
		Answers:           p.answers,
	}
	p.answers = nil
	for _, signed := range p.confirmations {
		b.Confirmations = append(b.Confirmations, signed)
	}
	clear(p.confirmations)
	if !isNamed && !p.isUnderPD() {
		b.NameSerial = p.queue.Seal()
	}
	if !p.isUnderPD() {
		b.Unheard = p.unheard.take()
	}
	b.Digest = p.takeDigest()
	b.Items = p.takeItems()
	if b.Digest != nil || b.Items != nil {
		b.DigestSerial = p.queue.Seal()
		p.progress.serial = b.DigestSerial
	}
	b.Reports = p.takeReports()
	if len(b.Reports) > 0 {
		b.ReportsSerial = p.queue.Seal()
	}
	return b
}

// takeReports describes some of the ranges that are due. It looks at one pack's worth, so that a
// demand for quorum checks does not send thousands of them in one iteration.
func (p *Reporter[R]) takeReports() (reports []Report) {
	taken := 0
	for r, urgency := range p.queue.Take() {
		switch {
		case !p.node.Leads(r):
			continue
		case !p.mayReport(r):
			p.queue.Postpone(r, urgency)
		default:
			reports = append(reports, p.node.Report(r))
			*p.node.Marks(r) = Marks{
				ReportedTo:     p.node.Fence(),
				InPack:         p.queue.Include(urgency),
				HadOwnDownTime: p.node.HasOwnDownTime(r),
			}
		}
		taken++
		if taken == protocol.PackSize {
			break
		}
	}
	return reports
}

// Messages encodes the batch for the stream to a cluster's leader.
func (b Batch) Messages(cluster uint64) (messages []*pdpb.RegionHeartbeatRequest) {
	header := b.header(cluster, true)
	if b.NameSerial != 0 {
		name := protocol.PackAnswers(header, uint64(b.node), nil)
		messages = append(messages, protocol.AskForReceipt(name, b.NameSerial))
	}
	for answers := range slices.Chunk(b.Answers, protocol.PackSize) {
		messages = append(messages, protocol.PackAnswers(header, uint64(b.node), answers))
	}
	for _, signed := range b.Confirmations {
		messages = append(messages, protocol.PackConfirmation(header, signed))
	}
	if b.Unheard != nil {
		messages = append(messages, protocol.PackUnheard(header, b.node, *b.Unheard))
	}
	header = b.header(cluster, b.DigestIsChecked)
	if b.Digest != nil {
		digest := protocol.PackDigest(header, b.node, b.Digest)
		messages = append(messages, protocol.AskForReceipt(digest, b.DigestSerial))
	}
	if b.Items != nil {
		items := protocol.PackItems(header, b.node, b.Items)
		messages = append(messages, protocol.AskForReceipt(items, b.DigestSerial))
	}
	return append(messages, b.encodeReports(b.header(cluster, b.ReportsAreChecked))...)
}

// encodeReports returns one pack, or for PD one message for each range.
func (b Batch) encodeReports(header *pdpb.RequestHeader) []*pdpb.RegionHeartbeatRequest {
	var reports []*pdpb.RegionHeartbeatRequest
	for _, report := range b.Reports {
		report.Header = header
		if report.MoreBytes != nil {
			report.ApproximateSize += report.MoreBytes()
		}
		reports = append(reports, report.RegionHeartbeatRequest)
	}
	if len(reports) == 0 || b.known == (model.Fence{}) {
		return reports
	}
	pack := protocol.AskForReceipt(protocol.Pack(header, reports), b.ReportsSerial)
	return []*pdpb.RegionHeartbeatRequest{pack}
}

func (b Batch) header(cluster uint64, isChecked bool) *pdpb.RequestHeader {
	header := &pdpb.RequestHeader{ClusterId: cluster}
	protocol.SetKnownFence(header, b.known)
	if !isChecked {
		protocol.MarkUnchecked(header)
	}
	return header
}
