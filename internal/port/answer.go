package port

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/protoadapt"
)

// Encoded is an answer in the form in which it waits to be read. It takes what it is charged,
// whereas its structs may take ten times as much, and a buffer from grpc-go's pool twice or more.
// A server that NewGRPCServer has made sends it as it is.
type Encoded []byte

// Encode encodes an answer. The server does so itself, but a handler that holds a slot while it
// builds a large answer calls Encode before it gives the slot back.
func Encode(message any) (encoded Encoded, err error) {
	switch message := message.(type) {
	case Encoded:
		encoded = message
	case protoadapt.MessageV1:
		encoded, err = proto.Marshal(protoadapt.MessageV2Of(message))
	default:
		return nil, status.Errorf(codes.Internal, "a %T is not a protocol buffer", message)
	}
	if err != nil {
		return nil, status.Errorf(codes.Internal, "cannot encode the answer: %v", err)
	}
	return encoded, nil
}

func (limitedCodec) Marshal(message any) (mem.BufferSlice, error) {
	encoded, err := Encode(message)
	return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
}

// unsentAnswers counts the answers that a stream holds. Each is one allocation, so it is held whole
// until its last byte has left.
type unsentAnswers struct {
	// lengths has the oldest first, and heldBytes is their sum.
	lengths   []int64
	heldBytes int64
	// sentBytes is how much of the oldest has left.
	sentBytes int64
}

func (u *unsentAnswers) add(length int64) {
	u.lengths = append(u.lengths, length)
	u.heldBytes += length
}

func (u *unsentAnswers) leave(bytes int64) {
	u.sentBytes += bytes
	if u.sentBytes >= u.heldBytes {
		*u = unsentAnswers{lengths: u.lengths[:0]} // A stream that keeps up allocates nothing.
		return
	}
	for u.sentBytes >= u.lengths[0] {
		u.sentBytes -= u.lengths[0]
		u.heldBytes -= u.lengths[0]
		u.lengths = u.lengths[1:]
	}
}
