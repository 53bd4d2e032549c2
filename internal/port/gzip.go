package port

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"
)

// A request of 16 KiB can unpack to 16 MiB. Left to itself, grpc-go would unpack those of all
// streams at once, before any could be charged. So it is made to hand them to the codec as they
// are. They then need permits, and each is charged at its full size (limitedCodec.finish).

const (
	// gzipMagic begins every gzip file. No protocol buffer begins so, since it has no wire type 7.
	gzipMagic = "\x1f\x8b"
	// gzipSizeBytes end every gzip file, and say how long it is unpacked.
	gzipSizeBytes = 4
	// A request that unpacks to at most smallUnpackedBytes takes no permit. That is less than the
	// state of the decompressor.
	smallUnpackedBytes = 32 << 10
)

// leavePacked is a grpc.Decompressor that leaves the work to the codec.
type leavePacked struct{}

func (leavePacked) Type() string { return gzip.Name }

func (leavePacked) Do(message io.Reader) ([]byte, error) {
	packed, err := io.ReadAll(message)
	if err == nil && !isPacked(packed) {
		err = errors.New("the message is not in gzip's format")
	}
	return packed, err
}

func isPacked(message []byte) bool {
	return len(message) > gzipSizeBytes && bytes.HasPrefix(message, []byte(gzipMagic))
}

// unpackedSize is the sender's claim, to which unpack holds it.
func unpackedSize(packed []byte) int64 {
	return int64(binary.LittleEndian.Uint32(packed[len(packed)-gzipSizeBytes:]))
}

func unpack(packed []byte) ([]byte, error) {
	size := unpackedSize(packed)
	if size > maxMessageBytes {
		return nil, fmt.Errorf("the message unpacks to %d bytes, which is larger than max %d",
			size, maxMessageBytes)
	}
	reader, err := encoding.GetCompressor(gzip.Name).Decompress(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	if closer, ok := reader.(io.Closer); ok {
		defer closer.Close() // This returns it to gRPC's pool.
	}
	unpacked := make([]byte, size)
	if _, err := io.ReadFull(reader, unpacked); err != nil {
		return nil, err
	}
	// The checksum is verified only at the end.
	if more, err := io.ReadFull(reader, make([]byte, 1)); more > 0 || !errors.Is(err, io.EOF) {
		return nil, errors.New("the message is damaged, or unpacks to more than it says")
	}
	return unpacked, nil
}

// answerUnpacked keeps grpc-go from compressing the answers to a compressed request. The meter
// charges an answer at its full size, and gives back only the bytes that it sees leave.
func answerUnpacked(ctx context.Context) {
	stream, ok := grpc.ServerTransportStreamFromContext(ctx).(interface{ RecvCompress() string })
	if ok && stream.RecvCompress() != "" {
		_ = grpc.SetSendCompressor(ctx, encoding.Identity) // It fails only for an ended call.
	}
}
