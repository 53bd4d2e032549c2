package fastlane

// This file finds out which of a caller's silent seeds a cluster names as its own (cluster.go).

import (
	"context"
	"net"
	"slices"
	"strings"

	"github.com/ledgerline/meridian/client/dial"
)

// FeatureAddresses asks for the addresses that the cluster has had beside those in its roster. They
// follow the cluster's ID in the Welcome, with commas between them.
const FeatureAddresses Features = 1 << 22

// maxNamed bounds the names that one frontend can make a caller look up.
const maxNamed = 256

// AskAddressesBy returns an AskAddresses that opens a session over a connection of its own.
func AskAddressesBy(connect func(ctx context.Context, addr string) (net.Conn, error)) AskAddresses {
	return func(ctx context.Context, addr string, cluster uint64) []string {
		conn, err := connect(ctx, addr)
		if err != nil {
			return nil
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		s, theirs, err := open(conn, "", FeatureAddresses|FeatureTickets)
		if err != nil || theirs != cluster {
			return nil
		}
		named := s.Addresses
		if roster, err := s.Read(); err == nil && roster.Kind == Roster {
			frontends, _ := ParseFrontends(nil, roster.Body)
			for _, frontend := range frontends {
				named = append(named, frontend.Addr)
			}
		}
		return named
	}
}

func splitAddresses(text []byte) []string {
	return strings.FieldsFunc(string(text), func(r rune) bool { return r == ',' })
}

// findAmong reports the seeds that are among the named addresses, or resolve to the same as one of
// them. It reports again after each lookup, so that a name which hangs holds up no other.
func findAmong(ctx context.Context, seeds, named []string, report func(found []string)) {
	type lookup struct {
		addr    string
		targets []string
	}
	toResolve := slices.Concat(seeds, named[:min(len(named), maxNamed)])
	lookups := make(chan lookup, len(toResolve))
	for _, addr := range toResolve {
		go func() { lookups <- lookup{addr, dial.ResolveAll(ctx, addr)} }()
	}
	isNamed := map[string]bool{}
	for _, addr := range named {
		isNamed[addr] = true
	}
	targetsOf := map[string][]string{}
	isUnnamed := func(seed string) bool {
		return !isNamed[seed] &&
			!slices.ContainsFunc(targetsOf[seed], func(t string) bool { return isNamed[t] })
	}
	report(slices.DeleteFunc(slices.Clone(seeds), isUnnamed))
	for range toResolve {
		l := <-lookups
		targetsOf[l.addr] = l.targets
		for _, target := range l.targets {
			isNamed[target] = isNamed[target] || slices.Contains(named, l.addr)
		}
		report(slices.DeleteFunc(slices.Clone(seeds), isUnnamed))
	}
}
