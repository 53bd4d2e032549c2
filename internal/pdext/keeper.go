package pdext

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/coord"
	"github.com/ledgerline/meridian/nodekit/protocol"
	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

// These are the calls to a keeper of the roll (package roll). Each is an HTTP PUT of JSON to a
// storage node, which answers with a roll.Answer once its disk has that.
const (
	OfferPath   = "/api/roll"
	PromisePath = "/api/roll/promise"
)

// MaxOfferBytes is several times a roll of as many nodes as a cluster may have.
const MaxOfferBytes = 256 << 20

const (
	onlyBoundField    protowire.Number = 7801
	knownRebuildField protowire.Number = 7802
)

// Addressee is the node that a call is meant for. Another may have its address by now.
type Addressee struct {
	Cluster uint64 `json:"cluster,string"`
	// Founding is NoFounding for a node that has no fence yet, and in a call of release 0.3.0.
	Founding protocol.Founding `json:"founding,string,omitempty"`
	Node     uint64            `json:"node"`
}

// MayBe says that nothing tells two nodes apart.
func (a Addressee) MayBe(b Addressee) bool {
	return a.Cluster == b.Cluster && a.Node == b.Node &&
		!leadership.FoundingsDiffer(a.Founding, b.Founding)
}

// SignedRoll is a roll as it travels, and as a keeper stores it.
type SignedRoll struct {
	// Signed is the roll's Statement, signed by a member.
	Signed  []byte            `json:"signed,omitempty"`
	Records map[string][]byte `json:"records,omitempty"`
}

// OpenRoll reads a roll that a member has signed.
func OpenRoll(identity *trust.Identity, signed []byte) (roll.Roll, error) {
	return parseVerifiedRoll(identity.Verify(signed))
}

// OpenRollEvenIfExpired also reads one whose signer's certificate has expired.
func OpenRollEvenIfExpired(identity *trust.Identity, signed []byte) (roll.Roll, error) {
	return parseVerifiedRoll(identity.VerifyEvenIfExpired(signed))
}

func parseVerifiedRoll(statement []byte, signer trust.Caller, err error) (roll.Roll, error) {
	if err == nil && !signer.Is(trust.Member) {
		err = fmt.Errorf("%s has signed a roll, which only a member may do", signer)
	}
	if err != nil {
		return roll.Roll{}, err
	}
	return roll.Parse(statement)
}

// Offer asks a keeper to store a roll, if it has one. It may leave out records that the keeper has.
// Only a member may make it.
type Offer struct {
	Addressee
	SignedRoll
	// ShowAfter is as in roll.Call.
	ShowAfter roll.Version `json:"show_after,omitzero"`
}

// Promise asks a keeper to store no more rolls of earlier generations. An admin may ask that too.
type Promise struct {
	Addressee
	Generation uint64 `json:"generation"`
}

// KeptRoll is what a keeper tells a recovery.
type KeptRoll struct {
	SignedRoll
	Promised uint64 `json:"promised,omitempty"`
	// Age is a time for which it has had the roll at least.
	Age time.Duration `json:"age_ns"`
	// HasOldDisk is as in roll.Answer.
	HasOldDisk bool `json:"has_old_disk,omitempty"`
}

// AskForBound marks a request for an ID as one for a number that later IDs are above. Since that
// names nothing, it is answered even beyond the roll's horizon.
func AskForBound(h *pdpb.RequestHeader) {
	h.XXX_unrecognized = append(h.XXX_unrecognized, tuple.Field(onlyBoundField)...)
}

// AsksForBound says whether AskForBound was applied.
func AsksForBound(h *pdpb.RequestHeader) bool {
	return h != nil && tuple.Read(h.XXX_unrecognized, onlyBoundField)
}

// AppendKnownRebuild says, in the answer to GetStore, that the generation began from a roll, and
// knows of no rebuild with a higher ballot than this.
func AppendKnownRebuild(unknown []byte, ballot uint64) []byte {
	return append(unknown, tuple.Field(knownRebuildField, ballot)...)
}

// KnownRebuildIn returns false unless AppendKnownRebuild was applied.
func KnownRebuildIn(unknown []byte) (ballot uint64, ok bool) {
	ok = tuple.Read(unknown, knownRebuildField, &ballot)
	return ballot, ok
}

// HasForgottenRebuild asks a leader whether its generation began from a roll that lacks the rebuild
// with this ballot, which is 0 for none. A leader that has no range yet does not say.
func HasForgottenRebuild(ctx context.Context, c *coord.Leader, node, ballot uint64) (bool, error) {
	if ballot == 0 || c.Fence.Generation <= 1 {
		return false, nil
	}
	request := &pdpb.GetStoreRequest{Header: c.Header(), StoreId: node}
	answer, err := coord.Call(ctx, c.PD.GetStore, request)
	if isUnlisted := errors.Is(err, coord.ErrRefused); err != nil && !isUnlisted {
		return false, err
	}
	known, says := KnownRebuildIn(answer.XXX_unrecognized)
	return says && known < ballot, nil
}
