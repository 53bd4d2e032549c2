package protolimit

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/meta_storagepb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// within puts a message into a field of another, for each field from the last to the first.
func within(inner []byte, fields ...protowire.Number) []byte {
	for _, field := range slices.Backward(fields) {
		inner = protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), inner)
	}
	return inner
}

func TestHarmfulMessagesAreRefused(t *testing.T) {
	locks := within(nil, slices.Repeat([]protowire.Number{12}, 200)...)
	put := within(locks, 2, 1, 1) // pairs, error, locked
	// A generated decoder drops the high bits of a field's number.
	alias := protowire.AppendBytes(protowire.AppendVarint(nil, (1<<32+12)<<3|2), locks)
	group := protowire.AppendTag(nil, 99, protowire.StartGroupType)
	for name, c := range map[string]struct {
		data []byte
		into any
		want error
	}{
		"nested locks":   {put, new(kvrpcpb.RawBatchPutRequest), errTooDeep},
		"within a oneof": {within(put, 1, 16), new(tikvpb.BatchCommandsRequest), errTooDeep},
		"nested transactions": {
			within(nil, slices.Repeat([]protowire.Number{2, 4}, 100)...),
			new(etcdserverpb.TxnRequest), errTooDeep,
		},
		"a number that wraps": {alias, new(kvrpcpb.LockInfo), errMalformed},
		"nested groups":       {bytes.Repeat(group, 1000), new(kvrpcpb.LockInfo), errMalformed},
		"empty elements": {
			bytes.Repeat(within(nil, 2), 1<<20), new(pdpb.ReportBatchSplitRequest), errTooMany,
		},
		"empty keys": {
			bytes.Repeat(within(nil, 2), 4<<20), new(kvrpcpb.BatchGetRequest), errTooMany,
		},
		"packed numbers": {
			within(make([]byte, 15<<20), 2), new(tikvpb.BatchCommandsRequest), errTooMany,
		},
	} {
		if _, err := Check(c.data, c.into); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

// A generated decoder reads a packed number to its end, even past the end of its list. It then
// takes for fields what the walk has skipped as the contents of an unknown one.
func TestNothingCanBeHiddenBehindAPackedNumber(t *testing.T) {
	locks := within(nil, slices.Repeat([]protowire.Number{12}, 200)...)
	hidden := within(locks, 1, 16, 2, 1, 1) // requests, raw_batch_put, pairs, error, locked
	// The decoder takes the unknown field's length for the tag of a number, and 0 for that number.
	contents := append([]byte{0}, hidden...)
	for len(contents)%8 != 0 {
		contents = append(contents, within([]byte{0}, 15)...)
	}
	data := slices.Concat(within([]byte{0x80}, 2), within(contents, 15))
	batch := new(tikvpb.BatchCommandsRequest)
	if err := batch.Unmarshal(data); err != nil || len(batch.Requests) != 1 {
		t.Fatalf("control: the decoder found %d requests: %v", len(batch.Requests), err)
	}
	if _, err := Check(data, batch); !errors.Is(err, errMalformed) {
		t.Errorf("got %v for a request that hides 200 levels", err)
	}
}

// Within a map's entry a generated decoder ignores wire types, and may take a number for a length.
func TestAMapsEntryMustHaveItsWireTypes(t *testing.T) {
	type message struct {
		M map[string]uint64 `protobuf:"bytes,1" protobuf_key:"bytes,1" protobuf_val:"varint,2"`
	}
	number := func(field protowire.Number) []byte {
		return append(protowire.AppendTag(nil, field, protowire.VarintType), 1)
	}
	long := make([]byte, smallBytes)
	for name, c := range map[string]struct {
		key, value []byte
		want       error
	}{
		"control":                 {within(long, 1), number(2), nil},
		"a number for a string":   {number(1), within(long, 3), errMalformed},
		"some bytes for a number": {within(long, 1), within(nil, 2), errMalformed},
	} {
		_, err := Check(within(slices.Concat(c.key, c.value), 1), new(message))
		if !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

// client-go puts up to 128 requests in a batch, each with up to 16 KiB of keys and values.
func TestTheLargestBatchOfTheStockClientIsTakenAndCostsNothingExtra(t *testing.T) {
	prewrite := new(kvrpcpb.PrewriteRequest)
	for i := range 16 << 10 / 9 {
		mutation := &kvrpcpb.Mutation{Key: fmt.Appendf(nil, "%08d", i), Value: []byte("v")}
		prewrite.Mutations = append(prewrite.Mutations, mutation)
	}
	request := &tikvpb.BatchCommandsRequest_Request{
		Cmd: &tikvpb.BatchCommandsRequest_Request_Prewrite{Prewrite: prewrite},
	}
	batch := new(tikvpb.BatchCommandsRequest)
	for range 128 {
		batch.Requests = append(batch.Requests, request)
	}
	data, _ := batch.Marshal()
	estimate, err := Check(data, batch)
	if err != nil {
		t.Fatal(err)
	}
	if measured := overheadOf(reflect.ValueOf(batch)); estimate < measured*99/100 {
		t.Errorf("the overhead is %d bytes, and was estimated at %d", measured, estimate)
	}
	if excess := Excess(batch); excess != 0 {
		t.Errorf("an honest batch is charged %d bytes more than its length", excess)
	}
}

// Check would not look into a oneof whose alternatives it cannot list, as with a type from another
// generator.
func TestEveryOneofOfTheServedProtocolsIsKnown(t *testing.T) {
	b := builder{}
	for _, service := range []reflect.Type{
		reflect.TypeFor[pdpb.PDServer](), reflect.TypeFor[tikvpb.TikvServer](),
		reflect.TypeFor[etcdserverpb.KVServer](), reflect.TypeFor[etcdserverpb.ClusterServer](),
		reflect.TypeFor[meta_storagepb.MetaStorageServer](),
	} {
		for method := range service.Methods() {
			for argument := range method.Type.Ins() {
				if receive, isStream := argument.MethodByName("Recv"); isStream {
					argument = receive.Type.Out(0)
				}
				b.field(argument)
			}
		}
	}
	if b[reflect.TypeFor[kvrpcpb.LockInfo]()] == nil {
		t.Fatal("the search did not reach the messages within requests")
	}
	for message := range b {
		_, listed := reflect.PointerTo(message).MethodByName("XXX_OneofWrappers")
		for member := range message.Fields() {
			if member.Type.Kind() == reflect.Interface && !listed {
				t.Errorf("the alternatives of %v.%s are unknown", message, member.Name)
			}
		}
	}
}

func FuzzTheEstimateCoversWhatIsDecoded(f *testing.F) {
	f.Add(bytes.Repeat(within(nil, 1, 16, 2, 1, 1, 12), 30))
	f.Fuzz(func(t *testing.T, data []byte) {
		batch := new(tikvpb.BatchCommandsRequest)
		estimate, err := Check(data, batch)
		if err != nil || len(data) <= smallBytes || batch.Unmarshal(data) != nil {
			return
		}
		if measured := overheadOf(reflect.ValueOf(*batch)); estimate < measured {
			t.Errorf("the overhead is %d bytes, and was estimated at %d", measured, estimate)
		}
	})
}
