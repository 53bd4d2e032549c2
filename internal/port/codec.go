package port

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	"github.com/ledgerline/meridian/internal/protolimit"
)

const (
	// A request can be charged for what it has grown to only once it is decoded. So that thousands
	// cannot grow at the same moment, those with an overhead above costlyBytes take turns.
	costlyBytes      = 256 << 10
	maxCostlyDecodes = 2
)

// limitedCodec is gRPC's own codec, but refuses a request that would be dangerous to decode.
type limitedCodec struct {
	encoding.CodecV2
	// unpacking is taken before turns. See gzip.go.
	turns, unpacking chan struct{}
}

func newLimitedCodec() limitedCodec {
	return limitedCodec{
		CodecV2:   encoding.GetCodecV2(proto.Name),
		turns:     make(chan struct{}, maxCostlyDecodes),
		unpacking: make(chan struct{}, maxUnpacking),
	}
}

func (c limitedCodec) Unmarshal(data mem.BufferSlice, request any) error {
	whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer whole.Free()
	encoded := whole.ReadOnlyData()
	if !isPacked(encoded) {
		return c.decode(whole, request)
	}
	if unpackedSize(encoded) > smallUnpackedBytes {
		c.unpacking <- struct{}{}
		defer func() { <-c.unpacking }()
	}
	unpacked, err := unpack(encoded)
	if err != nil {
		return err
	}
	return c.decode(mem.SliceBuffer(unpacked), request)
}

func (c limitedCodec) decode(whole mem.Buffer, request any) error {
	overheadBytes, err := protolimit.Check(whole.ReadOnlyData(), request)
	if err != nil {
		return err
	}
	if overheadBytes > costlyBytes {
		c.turns <- struct{}{}
		defer func() { <-c.turns }()
	}
	return c.CodecV2.Unmarshal(mem.BufferSlice{whole}, request)
}
