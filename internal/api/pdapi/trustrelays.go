package pdapi

// A stock client cannot verify timestamps, so whoever steals a relay's certificate could give it
// repeated ones. With TLS, we therefore send such a client to a relay only with --trust-relays, by
// which the operator says that relays' keys are guarded as well as members'. A client that was
// configured with a relay's address stays there. Without TLS there is nothing to protect, since
// anyone may act as a member.

import (
	"slices"

	"github.com/ledgerline/meridian/client/fastlane"
)

func (c SteeringConfig) offersRelays() bool { return c.TrustsRelays || c.Dialer.Identity == nil }

// candidates returns the known frontends to which a client may be sent.
func (s *surveyor) candidates() []fastlane.Frontend {
	return slices.DeleteFunc(s.frontend.Frontends(), func(listed fastlane.Frontend) bool {
		return listed.Flags&fastlane.IsMember == 0 && !s.offersRelays
	})
}

// KeptFromRelays counts the stock clients here that would go to any relay, if relays were trusted.
func (s *Steering) KeptFromRelays() int {
	if s.config.Off || s.config.offersRelays() {
		return 0
	}
	return len(s.movable())
}
