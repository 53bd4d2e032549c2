package rangemap

import "github.com/ledgerline/meridian/client/keycodec"

// CutSuffix removes whatever follows an encoded key in a bound, such as a version. A transactional
// client ignores those bytes. So it would look for that key above the bound, while it lies below.
func CutSuffix(bound []byte) []byte {
	if _, rest, ok := keycodec.Decode(bound); ok {
		return bound[:len(bound)-len(rest)]
	}
	return bound
}

// HasSuffix says whether CutSuffix would change a bound.
func HasSuffix(bound []byte) bool { return len(CutSuffix(bound)) < len(bound) }
