package routefeed

import "encoding/binary"

// reader reads varints, and strings of bytes that follow their lengths. Once it has failed, it has
// nothing left, and all fields are zero.
type reader struct {
	rest      []byte
	hasFailed bool
}

func (r *reader) number() uint64 {
	number, size := binary.Uvarint(r.rest)
	if size <= 0 {
		*r = reader{hasFailed: true}
		return 0
	}
	r.rest = r.rest[size:]
	return number
}

// bytes has a shortcut for a length of one byte, since parsing a page calls it 500 times.
func (r *reader) bytes() []byte {
	if rest := r.rest; len(rest) > 0 && rest[0] < 0x80 && int(rest[0]) < len(rest) {
		end := 1 + int(rest[0])
		r.rest = rest[end:]
		return rest[1:end:end]
	}
	return r.take(r.number())
}

func (r *reader) take(size uint64) []byte {
	if size > uint64(len(r.rest)) {
		*r = reader{hasFailed: true}
		return nil
	}
	taken := r.rest[:size:size]
	r.rest = r.rest[size:]
	return taken
}

func (r *reader) hash() (hash Hash) {
	copy(hash[:], r.take(uint64(len(hash))))
	return hash
}

// hasEnded says that all was read, and no more.
func (r *reader) hasEnded() bool { return !r.hasFailed && len(r.rest) == 0 }

func appendNumber[N ~int | ~uint8 | ~uint64](b []byte, n N) []byte {
	return binary.AppendUvarint(b, uint64(n))
}

func appendBytes(b, field []byte) []byte { return append(appendNumber(b, len(field)), field...) }
