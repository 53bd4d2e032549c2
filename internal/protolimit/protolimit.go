// Package protolimit bounds what it costs to decode a protocol buffer from an untrusted sender.
//
// A limit on a message's length is not enough. The decoders that gogo/protobuf generates for TiKV's
// and etcd's protocols recurse without a limit, and some of those messages contain themselves, so a
// few megabytes overflow the stack. Go cannot recover from that. And an empty element of a list
// takes two bytes to send, but a whole struct to keep.
//
// So Check walks the encoded bytes first, which allocates nothing, and Overhead measures a decoded
// message so that it can be charged to its sender.
package protolimit

import (
	"errors"
	"fmt"
	"reflect"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// MaxDepth is how deeply messages may be nested. No real request has more than ten levels.
	MaxDepth = 32
	// MaxOverheadBytes bounds the structs and lists of one decoded message. It is enough for half a
	// million mutations, and client-go puts at most half as many in one batch of 8-byte keys.
	MaxOverheadBytes = 64 << 20

	// A message of up to smallBytes is too short to do harm, so it is neither walked nor measured.
	// Every request for a timestamp is that short.
	smallBytes = 256
	// UsualExpansion is the ratio of overhead to length that an honest message stays under, unless
	// its keys and values have only a few bytes.
	UsualExpansion = 8
)

var (
	errTooDeep = fmt.Errorf("the message is nested more than %d levels deep", MaxDepth)
	errTooMany = fmt.Errorf("the message would take over %d MiB once decoded: send it in parts",
		MaxOverheadBytes>>20)
	errMalformed = errors.New("the message is not a well-formed protocol buffer")
)

// Check returns an error unless data can safely be decoded into message, which is a pointer to a
// generated struct. It also estimates the overhead: the bytes that the decoded message will take
// apart from the contents of its strings.
func Check(data []byte, message any) (overheadBytes int, err error) {
	if len(data) <= smallBytes {
		return 0, nil
	}
	var w walk
	err = w.message(data, layoutOf(reflect.TypeOf(message).Elem()), 1)
	return w.overheadBytes, err
}

type walk struct{ overheadBytes int }

// message is stricter than the decoders. If it skipped anything that it does not understand, a
// decoder might understand it, and recurse.
func (w *walk) message(data []byte, l *layout, depth int) error {
	if depth > MaxDepth {
		return errTooDeep
	}
	for len(data) > 0 {
		number, kind, n := protowire.ConsumeTag(data)
		if n < 0 || kind == protowire.StartGroupType {
			return errMalformed
		}
		f, isKnown := l.fields[number]
		// Elsewhere a decoder refuses a wrong wire type. In a map's entry it does not look at it.
		if l.isEntry && isKnown && kind != f.kind {
			return errMalformed
		}
		data = data[n:]
		var body []byte
		if kind == protowire.BytesType {
			body, n = protowire.ConsumeBytes(data)
		} else {
			n = protowire.ConsumeFieldValue(number, kind, data)
		}
		if n < 0 {
			return errMalformed
		}
		data = data[n:]
		if err := w.field(f, body, depth); err != nil {
			return err
		}
	}
	return nil
}

func (w *walk) field(f field, body []byte, depth int) error {
	w.overheadBytes += f.bytesEach
	if f.packs {
		w.overheadBytes += f.bytesEach * len(body) // Each number may take a single byte.
	}
	if w.overheadBytes > MaxOverheadBytes {
		return errTooMany
	}
	if f.packs && !holdsWholeNumbers(body, f.kind) {
		return errMalformed
	}
	if f.message == nil {
		return nil
	}
	return w.message(body, f.message, depth+1)
}

// holdsWholeNumbers is false if a packed list ends within a number. A decoder would read on past
// the list's end, and from there find other fields than the walk does.
func holdsWholeNumbers(list []byte, kind protowire.Type) bool {
	switch kind {
	case protowire.Fixed32Type:
		return len(list)%4 == 0
	case protowire.Fixed64Type:
		return len(list)%8 == 0
	}
	const continues = 0x80
	return len(list) == 0 || list[len(list)-1] < continues
}

// Overhead returns what a decoded message takes, apart from the contents of its strings. It is zero
// for a small message, and for a type that cannot tell its length.
func Overhead(message any) int { return overheadBeyond(message, 0) }

// Excess returns the part of the Overhead that is out of proportion to the message's length. It is
// zero for nearly every honest message.
func Excess(message any) int { return overheadBeyond(message, UsualExpansion) }

func overheadBeyond(message any, expansion int) int {
	sized, ok := message.(interface{ Size() int })
	if !ok {
		return 0
	}
	length := sized.Size()
	if length <= smallBytes {
		return 0
	}
	return max(overheadOf(reflect.ValueOf(message))-expansion*length, 0)
}

// overheadOf counts all that v points to, apart from the contents of strings.
func overheadOf(v reflect.Value) (bytes int) {
	switch v.Kind() {
	case reflect.Interface:
		return overheadOf(v.Elem())
	case reflect.Pointer:
		if !v.IsNil() {
			bytes = int(v.Type().Elem().Size()) + overheadOf(v.Elem())
		}
	case reflect.Struct:
		for i := range v.NumField() {
			bytes += overheadOf(v.Field(i))
		}
	case reflect.Slice:
		if v.Len() == 0 || v.Type().Elem().Kind() == reflect.Uint8 {
			return 0
		}
		bytes = v.Len() * int(v.Type().Elem().Size())
		for i := range v.Len() {
			bytes += overheadOf(v.Index(i))
		}
	case reflect.Map:
		bytes = v.Len() * mapEntryBytes
		for _, value := range v.Seq2() {
			bytes += overheadOf(value)
		}
	}
	return bytes
}
