package port

import (
	"bufio"
	"bytes"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/ledgerline/meridian/internal/protolimit"
)

// decodeBatch decodes a batch as the tail of a long message would be, which is always checked.
func decodeBatch(encoded []byte) (batch *tikvpb.BatchCommandsRequest, ok bool) {
	unknownFields := bytes.Repeat([]byte{0x78, 0}, 200)
	encoded = slices.Concat(unknownFields, encoded)
	batch = new(tikvpb.BatchCommandsRequest)
	if _, err := protolimit.Check(encoded, batch); err != nil {
		return nil, false
	}
	return batch, batch.Unmarshal(encoded) == nil
}

// The input is the rest of a message whose earlier requests have left room for so many bytes. A
// request that was kept must be unchanged and keep its ID, or another would be answered for it.
func FuzzAListKeepsOrOmitsEachElementInItsPlace(f *testing.F) {
	seed := &tikvpb.BatchCommandsRequest{RequestIds: []uint64{7, 8, 300}}
	for _, size := range []int{1, 200, 2} {
		put := &kvrpcpb.RawPutRequest{Key: []byte("k"), Value: make([]byte, size)}
		seed.Requests = append(seed.Requests, &tikvpb.BatchCommandsRequest_Request{
			Cmd: &tikvpb.BatchCommandsRequest_Request_RawPut{RawPut: put},
		})
	}
	encoded, _ := seed.Marshal()
	for _, room := range []uint8{0, 50, 255} {
		f.Add(encoded, room)
		f.Add(encoded[:len(encoded)/2], room)
	}
	memory := make([]byte, maxMessageBytes)
	f.Fuzz(func(t *testing.T, message []byte, room uint8) {
		earlier := maxKeptBytes - int(room)
		body := bufio.NewReaderSize(iotest.HalfReader(bytes.NewReader(message)), listChunkBytes)
		r := listReader{body: body, kept: memory[:earlier]}
		err := r.readAll()
		if len(r.kept)-earlier > 2*len(message) {
			t.Fatalf("%d bytes are kept of %d", len(r.kept)-earlier, len(message))
		}
		if err != nil {
			if bytes.Equal(message, encoded) {
				t.Fatalf("a plain batch is refused: %v", err)
			}
			return
		}
		kept, ok := decodeBatch(r.kept[earlier:])
		if ok && len(kept.Requests) != r.elements {
			t.Fatalf("%d requests were counted as %d", len(kept.Requests), r.elements)
		}
		sent, wasValid := decodeBatch(message)
		if !wasValid {
			if ok && len(r.omitted) == 0 {
				t.Fatal("a malformed message has become a batch")
			}
			return
		}
		if !ok || !slices.Equal(kept.RequestIds, sent.RequestIds) {
			t.Fatalf("%v has become %v", sent, kept)
		}
		for i, request := range kept.Requests {
			isThis := func(o Omission) bool { return o.Index == i }
			got, _ := request.Marshal()
			want, _ := sent.Requests[i].Marshal()
			if !slices.ContainsFunc(r.omitted, isThis) && !bytes.Equal(got, want) {
				t.Fatalf("request %d has changed from %v to %v", i, sent.Requests[i], request)
			}
		}
	})
}
