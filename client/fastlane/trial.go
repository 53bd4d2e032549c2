package fastlane

import "unsafe"

// Touch reads the session's keys, so that their cache misses overlap.
func (s *Session) Touch() (sum uint64) {
	for _, seal := range [2]*seal{&s.in, &s.out} {
		if seal.aead != nil {
			b := (*[760]byte)((*[2]unsafe.Pointer)(unsafe.Pointer(&seal.aead))[1])
			sum += uint64(b[0] + b[64] + b[128] + b[192] + b[488] + b[512] + b[576] + b[640] + b[704])
		}
	}
	return sum
}

// Key is where one of the session's keys lies.
func (s *Session) Key() unsafe.Pointer { return (*[2]unsafe.Pointer)(unsafe.Pointer(&s.in.aead))[1] }
