package pdapi

// A stock client cannot verify timestamps, so whoever steals a relay's certificate could give it
// repeated ones. And one that is sent to a relay which it cannot reach never starts. So we send
// such a client to a relay only with --trust-relays, by which the operator says that every client
// reaches the relays, and that their keys are guarded as well as members'. A client that was
// configured with a relay's address stays there.

import (
	"context"
	"slices"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/trust"
)

func (c SteeringConfig) offersRelays() bool { return c.TrustsRelays }

// candidates returns the known frontends to which a client may be sent.
func (s *surveyor) candidates() []fastlane.Frontend {
	return slices.DeleteFunc(s.frontend.Frontends(), func(listed fastlane.Frontend) bool {
		return listed.Flags&fastlane.IsMember == 0 && !s.offersRelays
	})
}

// maxSpareRelays is small, because a client that has lost its frontend tries its addresses in turn.
const maxSpareRelays = 4

// spareRelays returns a few relays besides this frontend, for PD's client to fall back on. It
// replaces its addresses with the last list that it was given, and a gateway may reach no member.
// It asks them only for the members, and checks the cluster of the answer. They are those that
// follow this frontend in the order of addresses, so that the list is steady, and each frontend
// names others.
func (s *Steering) spareRelays(ctx context.Context) []string {
	if s.config.Off || !trust.CallerFrom(ctx).Is(trust.Gateway) {
		return nil
	}
	conn := stockConnOf(ctx)
	var after, before []string
	for _, listed := range s.surveyor.candidates() {
		if listed.Flags&fastlane.IsMember != 0 || !s.maySend(conn, listed.Addr) {
			continue
		}
		switch {
		case listed.Addr > s.config.Addr():
			after = append(after, listed.Addr)
		case listed.Addr < s.config.Addr():
			before = append(before, listed.Addr)
		}
	}
	relays := append(after, before...)
	return relays[:min(len(relays), maxSpareRelays)]
}

// KeptFromRelays counts the stock clients here that would go to any relay, if relays were trusted.
func (s *Steering) KeptFromRelays() int {
	if s.config.Off || s.config.offersRelays() {
		return 0
	}
	return len(s.movable())
}
