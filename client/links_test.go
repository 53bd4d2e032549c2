package client

import (
	"testing"

	"github.com/ledgerline/meridian/client/fastlane"
)

func TestARelayThatGoesByThisMachinesNameIsLocal(t *testing.T) {
	frontends := []fastlane.Frontend{{Addr: "elsewhere.invalid:1"}, {Addr: hostname + ":1"}}
	listings := new(links).parseRoster("", fastlane.AppendFrontends(nil, frontends...))
	if len(listings) != 2 || listings[0].Local || !listings[1].Local {
		t.Fatalf("the roster was read as %+v", listings)
	}
}
