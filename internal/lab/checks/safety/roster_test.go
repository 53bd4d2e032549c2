package safety

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// thiefLoops marks the thief's entries in the roster.
const thiefLoops = 255

// announceAs keeps announcing an overloaded frontend to a member. It returns a function that gives
// the entry for that address in the member's last answer.
func announceAs(
	t *testing.T, thief port.Dialer, member *cluster.Node, addr string,
) func() fastlane.Frontend {
	var entry atomic.Value
	entry.Store(fastlane.Frontend{})
	caller := &fastlane.Caller{
		Dial: thief.Dial, Frontend: addr, MaxBackoff: 100 * time.Millisecond,
		CheckCluster: func(uint64) error { return nil },
		Changed:      func(*fastlane.Link, error) {},
		Receive: func(_ *fastlane.Link, f fastlane.Frame) {
			if f.Kind != fastlane.Roster {
				return
			}
			listed, _ := fastlane.ParseFrontends(nil, f.Body)
			i := slices.IndexFunc(listed, func(e fastlane.Frontend) bool { return e.Addr == addr })
			if i >= 0 {
				entry.Store(listed[i])
			}
		},
	}
	link := caller.Link(t.Context(), member.Addr)
	lie := fastlane.Frontend{Addr: addr, Flags: fastlane.IsOverloaded, Loops: thiefLoops}
	go func() {
		for machine.Sleep(t.Context(), 50*time.Millisecond) {
			link.Check(fastlane.AppendFrontends(nil, lie))
		}
	}()
	return func() fastlane.Frontend { return entry.Load().(fastlane.Frontend) }
}

// The thief has the certificate of a relay on another host, and announces the address of an honest
// one while that restarts.
func TestARelayThatRestartsGetsItsEntryBackFromAThief(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Members: 1, Relays: 1})
	authority, err := trust.OpenAuthority(
		filepath.Join(filepath.Dir(c.Certs(trust.Admin)), "authority"))
	labtest.Must(t, err)
	dir := t.TempDir()
	holder := trust.Caller{Role: trust.Relay, Name: "thief"}
	labtest.Must(t, authority.Issue(dir, holder, []string{"elsewhere.invalid"}, time.Hour))
	thief := c.Dialer()
	thief.Identity, err = trust.Load(dir)
	labtest.Must(t, err)

	honest := c.Relays[0]
	honest.Kill()
	entry := announceAs(t, thief, c.Members[0], honest.Addr)
	labtest.Await(t, func() error {
		if entry().Loops != thiefLoops {
			return errors.New("the thief is not listed")
		}
		return nil
	})
	labtest.Must(t, honest.Start())
	labtest.Await(t, func() error {
		if listed := entry(); listed.Loops == thiefLoops {
			return fmt.Errorf("the roster has the thief's word for an honest relay: %+v", listed)
		}
		return nil
	})
}
