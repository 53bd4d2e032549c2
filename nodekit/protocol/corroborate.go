package protocol

import (
	"fmt"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

// One faulty or hostile node must not be able to change a route. So before the coordinator accepts
// a report that would, it asks the nodes of the other replicas about it. A node that can answer
// says so when it registers. Requests and answers travel on the node's report stream. The node
// begins that stream with an empty list of answers, which tells the coordinator whose stream it is.
const (
	questionNumbersField protowire.Number = 7102 + iota
	questionRangesField
	answersField
)

// CorroborationRequest asks a node how a range that another node has reported compares with its own
// replicas.
type CorroborationRequest struct {
	Number uint64
	Range  model.Range
}

// Verdict is a node's finding about a reported range.
type Verdict uint64

const (
	// Contradicts means that the report would displace one of the node's replicas. The report may
	// be false, or the replica may not have applied the change yet.
	Contradicts Verdict = iota
	// Holds means that one of the node's replicas has exactly this descriptor, term and leader.
	Holds
	// Unaffected means that the node has no replica that the report would displace.
	Unaffected
	// Left means that the node once had a replica of the range, which was removed. It comes just
	// before the verdict Unaffected, since an older coordinator knows only that.
	Left
)

// Answer is a node's verdict on the request with the same number.
type Answer struct {
	Number  uint64
	Verdict Verdict
}

// SetCorroborationRequests makes a message to a node carry requests instead of a command.
func SetCorroborationRequests(
	message *pdpb.RegionHeartbeatResponse, requests []CorroborationRequest,
) {
	var numbers []uint64
	var ranges []byte
	for _, q := range requests {
		numbers = append(numbers, q.Number)
		ranges = q.Range.Append(ranges)
	}
	encoded := tuple.Field(questionNumbersField, numbers...)
	encoded = protowire.AppendTag(encoded, questionRangesField, protowire.BytesType)
	message.XXX_unrecognized = protowire.AppendBytes(encoded, ranges)
}

// CorroborationRequestsOf returns the requests in a message to a node, up to the first that is
// malformed.
func CorroborationRequestsOf(
	message *pdpb.RegionHeartbeatResponse,
) (requests []CorroborationRequest) {
	body, _ := tuple.Find(message.XXX_unrecognized, questionNumbersField)
	numbers := tuple.Uvarints(body)
	ranges, _ := tuple.Find(message.XXX_unrecognized, questionRangesField)
	_ = model.Decode(ranges, func(r model.Range) {
		if len(requests) < len(numbers) {
			requests = append(requests, CorroborationRequest{numbers[len(requests)], r.Clone()})
		}
	})
	return requests
}

// PackAnswers puts a node's answers in a pack that has no reports.
func PackAnswers(
	h *pdpb.RequestHeader, node uint64, answers []Answer,
) *pdpb.RegionHeartbeatRequest {
	numbers := []uint64{node}
	for _, a := range answers {
		numbers = append(numbers, a.Number, uint64(a.Verdict))
	}
	message := Pack(h, nil)
	message.XXX_unrecognized = append(message.XXX_unrecognized,
		tuple.Field(answersField, numbers...)...)
	return message
}

// AnswersOf returns the answers in a message from a node, and that node. The node is 0 if the
// message is not from PackAnswers.
func AnswersOf(message *pdpb.RegionHeartbeatRequest) (node model.NodeID, _ []Answer, _ error) {
	body, ok := tuple.Find(message.XXX_unrecognized, answersField)
	if !ok {
		return 0, nil, nil
	}
	numbers := tuple.Uvarints(body)
	if len(numbers)%2 != 1 {
		return 0, nil, fmt.Errorf("%w: a list of answers is cut short", model.ErrMalformed)
	}
	var answers []Answer
	for i := 1; i < len(numbers); i += 2 {
		answers = append(answers, Answer{numbers[i], Verdict(numbers[i+1])})
	}
	return model.NodeID(numbers[0]), answers, nil
}

const confirmationField protowire.Number = 7105

// PackConfirmation puts a peer's signed verdicts in a pack that has no reports.
func PackConfirmation(h *pdpb.RequestHeader, signed []byte) *pdpb.RegionHeartbeatRequest {
	message := Pack(h, nil)
	tagged := protowire.AppendTag(message.XXX_unrecognized, confirmationField, protowire.BytesType)
	message.XXX_unrecognized = protowire.AppendBytes(tagged, signed)
	return message
}

// SignedConfirmationOf returns what PackConfirmation has put in a message.
func SignedConfirmationOf(message *pdpb.RegionHeartbeatRequest) (signed []byte, found bool) {
	return tuple.Find(message.XXX_unrecognized, confirmationField)
}

// Displaces says whether a claim about a range would take the place of a replica that has its ID or
// overlaps it. One with a higher version is safe, since its own report will replace the claim.
func Displaces(claimed *model.Range, id model.RangeID, version uint64) bool {
	return claimed.ID == id || claimed.Epoch.Version >= version
}
