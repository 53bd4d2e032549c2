package kvapi

import (
	"cmp"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	noPessimism   = "pessimistic locks; use an optimistic transaction"
	noCoprocessor = "the coprocessor; this storage node serves keys and values only"
	noExpiry      = "keys with a time to live"
	noFamilies    = "column families other than the default"
)

// unsupported names what a request needs that this node lacks, if anything. To ignore it would be a wrong answer.
func unsupported(request any) string {
	if r, ok := request.(interface{ GetCf() string }); ok && r.GetCf() != "" && r.GetCf() != "default" {
		return noFamilies
	}
	if r, ok := request.(interface{ GetTtl() uint64 }); ok && r.GetTtl() != 0 {
		return noExpiry
	}
	switch r := request.(type) {
	case *kvrpcpb.RawBatchPutRequest:
		if slices.ContainsFunc(r.Ttls, func(ttl uint64) bool { return ttl != 0 }) {
			return noExpiry
		}
	case *kvrpcpb.PrewriteRequest:
		if r.ForUpdateTs != 0 {
			return noPessimism
		}
	}
	return ""
}

// decline says what is lacking inside the reply where that has room for it: a client shows such
// an error at once, but takes a failed call for a sick node and keeps trying.
func decline[Reply any](lack string) (*Reply, error) {
	message := "unimplemented: " + lack
	abort := &kvrpcpb.KeyError{Abort: message}
	if reply := cmp.Or(
		replyWith[Reply]("Error", message),
		replyWith[Reply]("OtherError", message),
		replyWith[Reply]("Error", abort),
		replyWith[Reply]("Errors", []*kvrpcpb.KeyError{abort}),
	); reply != nil {
		return reply, nil
	}
	return nil, status.Error(codes.Unimplemented, message)
}
