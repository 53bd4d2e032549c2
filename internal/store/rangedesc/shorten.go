package rangedesc

import (
	"bytes"
	"errors"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// maxBoundKeyBytes is the longest key whose position fits into a route. An encoding takes 9 bytes
// for each 8, and has at least one of padding.
const maxBoundKeyBytes = rangemap.MaxBoundBytes/9*8 - 1

// shortened moves a bound that no route can hold down to one that it can. It keeps the order of
// bounds, though two may become equal. No stored key lies between a bound and the result, since
// such keys are far shorter than what the two have in common.
func shortened(bound []byte) []byte {
	if len(bound) <= rangemap.MaxBoundBytes {
		return bound
	}
	if key, _, ok := keycodec.Decode(bound); ok && len(key) > maxBoundKeyBytes {
		return keycodec.Encode(key[:maxBoundKeyBytes])
	}
	return bytes.Clone(bound[:rangemap.MaxBoundBytes])
}

// HasHugeBound says that the range can have no route. Only release 0.1.0 split at such keys.
func (s Descriptor) HasHugeBound() bool {
	return max(len(s.Region.StartKey), len(s.Region.EndKey)) > rangemap.MaxBoundBytes
}

// IsSliver says that the range's neighbours meet once their bounds are shortened.
func (s Descriptor) IsSliver() bool {
	return s.HasHugeBound() && bytes.Equal(shortened(s.Region.StartKey), shortened(s.Region.EndKey))
}

// shorten leaves the epoch as it is, since the range holds the same keys as before.
func (s *Descriptor) shorten() error {
	if s.Merge != nil || !s.HasHugeBound() {
		return errors.New("the range has no bound that can be shortened")
	}
	s.Region.StartKey = shortened(s.Region.StartKey)
	s.Region.EndKey = shortened(s.Region.EndKey)
	return nil
}
