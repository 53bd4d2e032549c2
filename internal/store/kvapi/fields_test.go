package kvapi

import (
	"reflect"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/ledgerline/meridian/internal/pdext/fields"
)

func TestEveryFieldOfEveryRequestHasATreatment(t *testing.T) {
	declinedWhole := []reflect.Type{
		reflect.TypeFor[*kvrpcpb.RawPutRequest](),
		reflect.TypeFor[*kvrpcpb.RawBatchPutRequest](),
		reflect.TypeFor[*kvrpcpb.RawDeleteRequest](),
		reflect.TypeFor[*kvrpcpb.RawDeleteRangeRequest](),
		reflect.TypeFor[*kvrpcpb.RawCASRequest](),
		reflect.TypeFor[*kvrpcpb.DeleteRangeRequest](),
		reflect.TypeFor[*kvrpcpb.RawGetKeyTTLRequest](),
		reflect.TypeFor[*kvrpcpb.PessimisticLockRequest](),
		reflect.TypeFor[*coprocessor.Request](),
	}
	served := slices.DeleteFunc(fields.Served[tikvpb.TikvServer](new(server)),
		func(request reflect.Type) bool { return slices.Contains(declinedWhole, request) })
	if len(served)+len(declinedWhole) < 28 {
		t.Errorf("only %d calls were found", len(served))
	}
	for _, problem := range treatments.Audit(served) {
		t.Error(problem)
	}
}
