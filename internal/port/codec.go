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
	turns chan struct{}
}

func newLimitedCodec() limitedCodec {
	return limitedCodec{encoding.GetCodecV2(proto.Name), make(chan struct{}, maxCostlyDecodes)}
}

func (c limitedCodec) Unmarshal(data mem.BufferSlice, request any) error {
	whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer whole.Free()
	overheadBytes, err := protolimit.Check(whole.ReadOnlyData(), request)
	if err != nil {
		return err
	}
	if overheadBytes > costlyBytes {
		c.turns <- struct{}{}
		defer func() { <-c.turns }()
	}
	if len(data) != 1 {
		data = mem.BufferSlice{whole} // The codec would otherwise join the pieces again.
	}
	return c.CodecV2.Unmarshal(data, request)
}
