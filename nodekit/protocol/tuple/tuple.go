// Package tuple reads and writes the protobuf fields by which Meridian extends PD's protocol. Each
// is length-delimited, and most hold a list of uvarints. The generated types keep such fields in
// XXX_unrecognized.
package tuple

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// Field encodes a length-delimited protobuf field that holds a list of uvarints.
func Field(number protowire.Number, values ...uint64) []byte {
	var body []byte
	for _, value := range values {
		body = binary.AppendUvarint(body, value)
	}
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), body)
}

// Read decodes a field's uvarints into values, and says whether the field is present. If the field
// is shorter, the remaining values are left as they are.
func Read(unknown []byte, number protowire.Number, values ...*uint64) bool {
	body, ok := Find(unknown, number)
	for _, value := range values {
		n, size := binary.Uvarint(body)
		if size <= 0 {
			break
		}
		*value = n
		body = body[size:]
	}
	return ok
}

// Find returns the body of the first length-delimited field with a number.
func Find(unknown []byte, want protowire.Number) ([]byte, bool) {
	for len(unknown) > 0 {
		number, kind, size := protowire.ConsumeField(unknown)
		if size < 0 {
			break
		}
		if number == want && kind == protowire.BytesType {
			body, _ := protowire.ConsumeBytes(unknown[protowire.SizeTag(number):])
			return body, true
		}
		unknown = unknown[size:]
	}
	return nil, false
}

// Uvarints decodes the body of a field, as far as it is well formed.
func Uvarints(body []byte) (numbers []uint64) {
	for {
		n, size := binary.Uvarint(body)
		if size <= 0 {
			return numbers
		}
		numbers = append(numbers, n)
		body = body[size:]
	}
}
