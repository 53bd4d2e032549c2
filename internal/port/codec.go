package port

import (
	"context"
	"fmt"
	"reflect"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/meridian/internal/protolimit"
)

// A codec is told neither whose request it decodes, nor whether the caller is still there. And
// grpc-go runs the interceptors of a unary call only once the caller has ended its stream, which
// it need never do. So the codec neither waits, nor lets a request grow far beyond what the meter
// saw arrive. It puts such a request off, and the meter's interceptor finishes decoding it.

const (
	// A request can be charged for what it has grown to only once it is decoded. So that thousands
	// cannot grow at the same moment, those with an overhead above costlyBytes need permits, as do
	// those that unpack to over smallUnpackedBytes.
	costlyBytes      = 256 << 10
	maxCostlyDecodes = 2
	// putOffMark begins the unknown fields of a request that was put off, and the encoded request
	// follows it. No decoder leaves it there, since protocol buffers have no wire type 7.
	putOffMark = 0x0f
)

// limitedCodec is gRPC's own codec, but refuses a request that would be dangerous to decode.
type limitedCodec struct {
	encoding.CodecV2
	permits chan struct{}
}

func newLimitedCodec() limitedCodec {
	return limitedCodec{encoding.GetCodecV2(protocodec.Name), make(chan struct{}, maxCostlyDecodes)}
}

func (c limitedCodec) Unmarshal(data mem.BufferSlice, request any) error {
	whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer whole.Free()
	encoded := whole.ReadOnlyData()
	if isPacked(encoded) {
		return putOff(encoded, request)
	}
	overheadBytes, err := protolimit.Check(encoded, request)
	if err != nil {
		return err
	}
	if overheadBytes > min(costlyBytes, streamBytes+protolimit.UsualExpansion*len(encoded)) {
		return putOff(encoded, request)
	}
	return c.CodecV2.Unmarshal(mem.BufferSlice{whole}, request)
}

// putOff keeps the encoded request in the message itself, so that it is freed with it.
func putOff(encoded []byte, request any) error {
	marked := append([]byte{putOffMark}, encoded...)
	if message, ok := request.(proto.Message); ok {
		message.ProtoReflect().SetUnknown(marked)
	} else if field := gogoUnknownFields(request); field.IsValid() {
		field.SetBytes(marked)
	} else {
		return fmt.Errorf("a %T must be small and not compressed", request)
	}
	return nil
}

func gogoUnknownFields(request any) reflect.Value {
	return reflect.ValueOf(request).Elem().FieldByName("XXX_unrecognized")
}

// whatWasPutOff returns nil for a request that is decoded.
func whatWasPutOff(request any) (encoded []byte) {
	var unknown []byte
	if message, ok := request.(proto.Message); ok {
		unknown = message.ProtoReflect().GetUnknown()
	} else if field := gogoUnknownFields(request); field.IsValid() {
		unknown = field.Bytes()
	}
	if len(unknown) == 0 || unknown[0] != putOffMark {
		return nil
	}
	return unknown[1:]
}

// finish decodes a request if it was put off, and charges it before its turn ends.
func (c limitedCodec) finish(ctx context.Context, call meteredCall, request any) (err error) {
	encoded := whatWasPutOff(request)
	if encoded == nil {
		call.decoded(request, 0)
		return nil
	}
	var endPermit func()
	defer func() {
		if endPermit != nil {
			endPermit()
		}
	}()
	if isPacked(encoded) {
		if unpackedSize(encoded) > smallUnpackedBytes {
			endPermit, err = c.takePermit(ctx)
			if err != nil {
				return err
			}
		}
		encoded, err = unpack(encoded)
		if err != nil {
			return undecodable(err)
		}
	}
	overheadBytes, err := protolimit.Check(encoded, request)
	if err != nil {
		return undecodable(err)
	}
	if endPermit == nil && overheadBytes > costlyBytes {
		endPermit, err = c.takePermit(ctx)
		if err != nil {
			return err
		}
	}
	if err := c.CodecV2.Unmarshal(mem.BufferSlice{mem.SliceBuffer(encoded)}, request); err != nil {
		return undecodable(err)
	}
	call.decoded(request, len(encoded))
	return nil
}

// undecodable is what grpc-go makes of a codec's error.
func undecodable(err error) error {
	return status.Errorf(codes.Internal, "grpc: failed to unmarshal the received message: %v", err)
}

// takePermit lets only a few calls of each identity into the queue, so that none can make it long.
func (c limitedCodec) takePermit(ctx context.Context) (end func(), err error) {
	done, err := AcquireSlot(ctx, "decoding", maxCostlyDecodes)
	if err != nil {
		return nil, err
	}
	select {
	case c.permits <- struct{}{}:
		return func() { <-c.permits; done() }, nil
	case <-ctx.Done():
		done()
		return nil, status.FromContextError(ctx.Err()).Err()
	}
}
