package protocol

import (
	"encoding/binary"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

// These fields turn GetGCSafePoint into the search for locks that comes before a collection.
// placement/clearance.go explains it.
const (
	lockReportField protowire.Number = 7701 + iota
	oldLockKeyField
	clearanceField
	resolvesField
	searchGenerationField
)

// These fields of the same call say which outcomes of transactions a collection must keep.
const (
	needsFromField protowire.Number = 7711 + iota
	keepFromField
	stalledField
)

const (
	// MaxSearched is how many ranges one LockReport may list.
	MaxSearched = 4096
	// maxLockKeyBytes is how much of a locked key is reported. It is only shown to operators.
	maxLockKeyBytes = 256
)

// LockReport is what a storage node has found in its search for locks below a safe point.
type LockReport struct {
	Node, SafePoint uint64
	// Generation is that of the coordinator which asked for the search, or 0 if that is not told.
	Generation uint64
	// Clear are ranges that had no such lock.
	Clear []Searched
	// Oldest is the oldest such lock in the ranges that the node leads, or is zero.
	Oldest OldLock
	// NeedsFrom says that no replica on the node, leading or not, has the lock of a transaction
	// that began earlier. It is 0 if that is not known.
	NeedsFrom uint64
}

// Searched names a span of keys: that of a range, at one version of its epoch.
type Searched struct{ Range, Version uint64 }

// OldLock is a lock of a transaction that began below the safe point.
type OldLock struct {
	Range, StartTS uint64
	Key            []byte
}

// Clearance answers a LockReport.
type Clearance struct {
	// Cleared is the safe point at which the nodes may collect, or 0.
	Cleared uint64
	// KeepFrom is the start timestamp from which they must keep transactions' outcomes, or 0.
	KeepFrom uint64
	// Stalled is the safe point while the search gets nowhere, or 0. The nodes may drop old values
	// below it, but no version.
	Stalled uint64
	// Searching is the safe point below which they must now search for locks, or 0.
	Searching uint64
	// Unmatched are the ranges of the report that did not count, and must be reported again.
	Unmatched []uint64
	// Resolves says that the safe point moves by itself, so the nodes must resolve the locks that
	// they find. Otherwise that is left to whoever has moved it, as under PD.
	Resolves bool
}

// SetLockReport adds a report to a request for the safe point.
func SetLockReport(request *pdpb.GetGCSafePointRequest, r LockReport) {
	values := []uint64{r.Node, r.SafePoint, r.Oldest.Range, r.Oldest.StartTS}
	for _, searched := range r.Clear {
		values = append(values, searched.Range, searched.Version)
	}
	extras := tuple.Field(lockReportField, values...)
	extras = append(extras, tuple.Field(needsFromField, r.NeedsFrom)...)
	extras = append(extras, tuple.Field(searchGenerationField, r.Generation)...)
	extras = protowire.AppendTag(extras, oldLockKeyField, protowire.BytesType)
	request.XXX_unrecognized = protowire.AppendBytes(extras, shortened(r.Oldest.Key))
}

// LockReportOf returns a request's report, or false if it has none.
func LockReportOf(request *pdpb.GetGCSafePointRequest) (r LockReport, ok bool) {
	const fixed = 4
	values := list(request.XXX_unrecognized, lockReportField, fixed+2*MaxSearched)
	if len(values) < fixed {
		return r, false
	}
	key, _ := tuple.Find(request.XXX_unrecognized, oldLockKeyField)
	r = LockReport{
		Node:      values[0],
		SafePoint: values[1],
		Oldest:    OldLock{Range: values[2], StartTS: values[3], Key: shortened(key)},
	}
	r.NeedsFrom = single(request.XXX_unrecognized, needsFromField)
	r.Generation = single(request.XXX_unrecognized, searchGenerationField)
	for pairs := values[fixed:]; len(pairs) >= 2; pairs = pairs[2:] {
		r.Clear = append(r.Clear, Searched{Range: pairs[0], Version: pairs[1]})
	}
	return r, true
}

// SetClearance adds a clearance to the answer to a report.
func SetClearance(answer *pdpb.GetGCSafePointResponse, c Clearance) {
	values := append([]uint64{c.Cleared, c.Searching}, c.Unmatched...)
	answer.XXX_unrecognized = tuple.Field(clearanceField, values...)
	answer.XXX_unrecognized = append(answer.XXX_unrecognized,
		tuple.Field(keepFromField, c.KeepFrom)...)
	answer.XXX_unrecognized = append(answer.XXX_unrecognized,
		tuple.Field(stalledField, c.Stalled)...)
	if c.Resolves {
		answer.XXX_unrecognized = append(answer.XXX_unrecognized, tuple.Field(resolvesField, 1)...)
	}
}

// ClearanceOf returns an answer's clearance. If it has none, that is zero, which clears nothing.
func ClearanceOf(answer *pdpb.GetGCSafePointResponse) Clearance {
	const fixed = 2
	values := list(answer.XXX_unrecognized, clearanceField, fixed+MaxSearched)
	if len(values) < fixed {
		return Clearance{}
	}
	return Clearance{
		Cleared: values[0], Searching: values[1], Unmatched: values[fixed:],
		Resolves: len(list(answer.XXX_unrecognized, resolvesField, 1)) > 0,
		KeepFrom: single(answer.XXX_unrecognized, keepFromField),
		Stalled:  single(answer.XXX_unrecognized, stalledField),
	}
}

// shortened copies the part of a key that is reported.
func shortened(key []byte) []byte {
	return append([]byte(nil), key[:min(len(key), maxLockKeyBytes)]...)
}

// single decodes a field of one uvarint, and gives 0 if it is absent.
func single(unknown []byte, number protowire.Number) uint64 {
	return append(list(unknown, number, 1), 0)[0]
}

// list decodes up to limit of a field's uvarints.
func list(unknown []byte, number protowire.Number, limit int) (values []uint64) {
	body, _ := tuple.Find(unknown, number)
	for len(values) < limit {
		value, size := binary.Uvarint(body)
		if size <= 0 {
			break
		}
		values = append(values, value)
		body = body[size:]
	}
	return values
}
