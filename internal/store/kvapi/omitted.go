package kvapi

import (
	"errors"
	"reflect"

	"github.com/pingcap/kvproto/pkg/errorpb"

	"github.com/ledgerline/meridian/internal/port"
)

// refuseOmitted answers a request that did not fit in its batch, and of which only the kind is
// known (port.RecvList). A kind whose reply has no region error gets an empty reply.
func refuseOmitted(request *batchRequest, omission port.Omission) *batchReply {
	// After this error client-go sends the request again at once.
	reason := &errorpb.Error{
		Message:       "the batch was too large: send this request again",
		EpochNotMatch: new(errorpb.EpochNotMatch),
	}
	if omission.IsTooLarge {
		reason = tooLarge(nil, errors.New("a request may hold at most 15 MiB")).(*Refusal).Reason
	}
	reply := new(batchReply)
	if request.GetCmd() == nil {
		return reply
	}
	// The protocol's unions of requests and of replies agree on the names of their fields.
	kind := reflect.TypeOf(request.Cmd).Elem().Field(0).Name
	for _, variant := range reply.XXX_OneofWrappers() {
		wrapper := reflect.New(reflect.TypeOf(variant).Elem())
		field := wrapper.Type().Elem().Field(0)
		if field.Name != kind {
			continue
		}
		inner := reflect.New(field.Type.Elem())
		if regionError := inner.Elem().FieldByName("RegionError"); regionError.IsValid() {
			regionError.Set(reflect.ValueOf(reason))
			wrapper.Elem().Field(0).Set(inner)
			reflect.ValueOf(reply).Elem().FieldByName("Cmd").Set(wrapper)
		}
	}
	return reply
}
