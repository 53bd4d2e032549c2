// Package cmdline has what the command lines of all three programs share: the flags that say where
// the cluster is, and the exit codes. It knows nothing of the coordinator, so that meridian-store
// need not link that.
package cmdline

import (
	"fmt"

	"github.com/ledgerline/meridian/client/address"
	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/trust"
)

// AddrFlag says where the cluster is.
type AddrFlag struct {
	Addr []string `env:"MERIDIAN_ADDR" default:"127.0.0.1:2379" placeholder:"HOST:PORT" help:"One or more members, separated by commas; by default ${default}."`
}

// AfterApply is a kong hook that checks the addresses, and leaves each as HOST:PORT.
func (f *AddrFlag) AfterApply() (err error) {
	f.Addr, err = address.ParseList(f.Addr)
	if err != nil {
		return fmt.Errorf("--addr: %w", err)
	}
	return nil
}

// LoneMemberFlag is taken by every command that believes a member only on a second word.
type LoneMemberFlag struct {
	// LoneMember lets a group of one start under TLS. It is off because the thief of a revoked
	// member's certificate can pose as such a group. Turn it on only if the group has one member,
	// or one certificate name. It gains no speed. See journal/bugs/revoked-member-alone.md.
	LoneMember bool `env:"MERIDIAN_LONE_MEMBER" help:"With TLS, believe a group that has only one member, or one certificate name."`
}

// SeedsAt returns what the process has been told about its members.
func (f LoneMemberFlag) SeedsAt(addrs []string) revoked.Seeds {
	return revoked.Seeds{Addrs: addrs, TrustsLoneMember: f.LoneMember}
}

// CheckAddr refuses a flag's value that is not HOST:PORT.
func CheckAddr(flag, addr string) error {
	if err := address.Check(addr); err != nil {
		return fmt.Errorf("%s %w", flag, err)
	}
	return nil
}

// CertsFlag is taken by every command that makes or accepts connections.
type CertsFlag struct {
	// Certs turns on TLS, and with it the roles that limit what each caller may do. It is off only
	// because the certificates must be made first, and until then a server keeps to loopback. Turn
	// it on for every real cluster. It cost no measurable processor time, and 1.07 to 1.34 times
	// the p99 wait at the peak load. See journal/one-port-and-roles.md and journal/runs/a3ea655.md.
	Certs string `env:"MERIDIAN_CERTS" placeholder:"DIR" help:"Use mutual TLS, with a directory made by 'meridian cert'."`
}

// Identity loads the certificates. It returns nil without --certs.
func (f CertsFlag) Identity() (*trust.Identity, error) {
	if f.Certs == "" {
		return nil, nil
	}
	id, err := trust.Load(f.Certs)
	return id, BadInput(err)
}
