package wire

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
)

// EncodeJSON is for records that are rare and have structure. Frequent ones are written with
// AppendNumbers.
func EncodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err) // Only the storage node's own plain types come here.
	}
	return data
}

// DecodePeerJSON refuses long lists before it decodes them, since an element of three bytes can
// take a hundred in memory. Keys are in base64, so only a further value brings a comma.
func DecodePeerJSON(data []byte, value any) error {
	if len(data) > MaxBodyBytes || bytes.Count(data, []byte(",")) >= maxJSONValues {
		return errors.New("a record is longer than any node sends")
	}
	return json.Unmarshal(data, value)
}

// AppendNumbers encodes a row of unsigned varints. It takes pointers, so that one list of fields
// serves both it and ReadNumbers.
func AppendNumbers(to []byte, numbers ...*uint64) []byte {
	for _, number := range numbers {
		to = binary.AppendUvarint(to, *number)
	}
	return to
}

func ReadNumbers(data []byte, numbers ...*uint64) (rest []byte, err error) {
	for _, number := range numbers {
		var size int
		*number, size = binary.Uvarint(data)
		if size <= 0 {
			return nil, errors.New("a record is cut short")
		}
		data = data[size:]
	}
	return data, nil
}
