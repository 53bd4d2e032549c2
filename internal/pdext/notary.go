package pdext

import (
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/internal/notary"
	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

// Where the coordinator's log is one of a node's notaries, the node's probes travel in GetStore.
// Package notary has the rules.
const (
	notaryProbeField protowire.Number = 7305 + iota
	notaryAnswerField
)

// SetNotaryProbe turns a request for a node into that node's probe.
func SetNotaryProbe(r *pdpb.GetStoreRequest, p notary.Probe) {
	r.XXX_unrecognized = protowire.AppendBytes(
		protowire.AppendTag(nil, notaryProbeField, protowire.BytesType), p.Append(nil))
}

// NotaryProbeOf returns a request's probe, or false if it has none that is well formed.
func NotaryProbeOf(r *pdpb.GetStoreRequest) (notary.Probe, bool) {
	body, _ := tuple.Find(r.XXX_unrecognized, notaryProbeField)
	probe, err := notary.ReadProbe(body)
	return probe, err == nil
}

// SetNotaryAnswer adds the log's answer to a probe.
func SetNotaryAnswer(r *pdpb.GetStoreResponse, a notary.Answer) {
	r.XXX_unrecognized = protowire.AppendBytes(
		protowire.AppendTag(nil, notaryAnswerField, protowire.BytesType), a.Append(nil))
}

// NotaryAnswerOf returns the log's answer, or false if there is none that is well formed.
func NotaryAnswerOf(r *pdpb.GetStoreResponse) (notary.Answer, bool) {
	body, _ := tuple.Find(r.XXX_unrecognized, notaryAnswerField)
	answer, err := notary.ReadAnswer(body)
	return answer, err == nil
}
