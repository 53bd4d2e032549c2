package fastlane

import (
	"reflect"
	"unsafe"
)

const cacheLineBytes = 64

// memoryOf returns the bytes that a cipher consists of, or nil if it is not a pointer to them.
func memoryOf(cipher any) []byte {
	value := reflect.ValueOf(cipher)
	if value.Kind() != reflect.Pointer || value.IsNil() {
		return nil
	}
	return unsafe.Slice((*byte)(value.UnsafePointer()), value.Type().Elem().Size())
}

// Warm brings the session's ciphers into the processor's cache, by reading a byte of each line. The
// result means nothing, but must be stored, or the compiler would leave the reads out.
func (s *Session) Warm() (sum byte) {
	for _, memory := range [...][]byte{s.in.memory, s.out.memory} {
		for i := 0; i < len(memory); i += cacheLineBytes {
			sum |= memory[i]
		}
	}
	return sum
}
