package rangemap

import (
	"fmt"

	"github.com/ledgerline/meridian/client/keycodec"
)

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

// CheckNewBound refuses a place to split that is not the position of a transactional key, because
// client-go's scans and its GC cannot cross it. Ranges of earlier releases may have such bounds.
func CheckNewBound(bound []byte) error {
	_, rest, ok := keycodec.Decode(bound)
	switch {
	case len(bound) > 0 && !ok:
		return fmt.Errorf("the bound %.80q is not an encoded key, so client-go could not cross "+
			"it: split at a transactional key", bound)
	case len(rest) > 0:
		return fmt.Errorf("the bound %X is an encoded key and more, which transactional clients "+
			"would misread: split at the key alone", bound)
	}
	return nil
}
