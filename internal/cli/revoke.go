package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	clientrevoked "github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/revocation"
	"github.com/ledgerline/meridian/internal/trust"
)

type certRevokeCmd struct {
	Path string `arg:"" optional:"" help:"A certificate directory, or its tls.crt."`

	Serial string     `placeholder:"HEX" help:"The certificate's serial number."`
	Role   trust.Role `placeholder:"ROLE" help:"With --name: the holder's role."`
	Name   string     `placeholder:"NAME" help:"Revoke all certificates of this name, for good."`
	// AnyIssuer revokes a counted serial number without the certificate's file. It is off because
	// it also shuts out, for good, whoever has that number from another authority. Turn it on if
	// there is only one. See journal/bugs/shared-serial.md.
	AnyIssuer bool `help:"With a short --serial: revoke that number, whichever authority gave it."`
	// Wait lets a script know that the thief is believed nowhere. It is off because that takes over
	// 5 minutes. Turn it on before you declare a theft dealt with. Nothing was measured. See
	// journal/bugs/revoked-member-alone.md.
	Wait bool `help:"Return only once the revocation is in force everywhere, which takes 5 minutes or more."`
	yesFlag
	operatorFlags
}

func (certRevokeCmd) Help() string {
	return `Members, relays and storage nodes close the certificate's connections, and refuse it from
then on. This cannot be undone. If one of your own processes still uses the certificate, first keep
a copy of its tls.crt and issue the process a new one. Then revoke the copy.

A gateway that hears only the thief stops believing it 5 minutes after the last server has
confirmed the revocation. The command says when that is, or which of them it still lacks. Repeating
it is harmless.

    meridian cert revoke certs/gw7 --addr 10.0.0.1:2379 --certs certs/ann
    meridian cert revoke --serial 5f3a09c1d27be48690aa --addr 10.0.0.1:2379 --certs certs/ann
    meridian cert revoke --role gateway --name gw7 --addr 10.0.0.1:2379 --certs certs/ann`
}

// request returns the request to send, and a description of what it revokes.
func (c *certRevokeCmd) request() (request admin.Revoke, what string, err error) {
	byHolder := c.Role != "" || c.Name != ""
	switch {
	case c.AnyIssuer && c.Serial == "":
		return request, "", errors.New("--any-issuer goes with --serial")
	case c.Path != "" && c.Serial == "" && !byHolder:
		cert, holder, err := trust.ReadCertificate(c.Path)
		if err != nil {
			return request, "", err
		}
		request = admin.Revoke{Serial: trust.SerialOf(cert), Role: holder.Role, Name: holder.Name}
		if trust.IsCounted(request.Serial) { // Release 0.1.1 knows no issuers, so avoid them.
			request.Issuer = clientrevoked.IssuerTag(cert.RawIssuer)
		}
		return request, fmt.Sprintf("the certificate %s of %s", request.Serial, holder), nil
	case c.Path == "" && c.Serial != "" && !byHolder:
		if trust.IsCounted(c.Serial) && !c.AnyIssuer {
			return request, "", fmt.Errorf("several authorities may have given a serial number "+
				"as short as %s: give the certificate's file, or add --any-issuer", c.Serial)
		}
		return admin.Revoke{Serial: c.Serial}, "the certificate " + c.Serial, nil
	case c.Path == "" && c.Serial == "" && byHolder:
		if _, _, err := trust.ReadCertificate(c.Name); err == nil && strings.Contains(c.Name, "/") {
			return request, "", fmt.Errorf("%s is a path: give it without --role or --name", c.Name)
		}
		what = fmt.Sprintf("every certificate of %s %q, future ones too", c.Role, c.Name)
		return admin.Revoke{Role: c.Role, Name: c.Name}, what, nil
	}
	return request, "", errors.New("give a path, or --serial, or --role with --name")
}

func (c *certRevokeCmd) Run(ctx context.Context, m *machine.Machine) error {
	request, what, err := c.request()
	if err != nil {
		return cmdline.BadInput(err)
	}
	revoked, err := request.Revocation()
	if err != nil {
		return cmdline.BadInput(err)
	}
	own, err := c.Identity()
	if err != nil {
		return err
	}
	if own != nil && revoked.Covers(own.Certificate()) {
		return cmdline.Refused(
			errors.New("that would lock you out: use another admin's certificate"))
	}
	if err := c.confirm(ctx, "Revoke %s? This cannot be undone.", what); err != nil {
		return err
	}
	var result revocationResult
	if err := c.api.Post(ctx, "/api/revoke", request, &result.Record); err != nil {
		return err
	}
	if !c.JSON {
		fmt.Printf("Revoked %s.\n", what)
	}
	var servers []string
	if err := c.api.Get(ctx, admin.EndorsersPath, &servers); err != nil {
		return fmt.Errorf("it is revoked, but the servers cannot be listed to see whether they "+
			"have heard: repeat the command, once all members are upgraded: %w", err)
	}
	transport := port.Dialer{Machine: m, Identity: own}.HTTP()
	ask := func(addrs []string) []string {
		return c.stillListed(ctx, revocation.Unconfirmed(ctx, transport, revoked, addrs))
	}
	result.Unconfirmed, result.InForceAt = c.followSpread(ctx, servers, ask)
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("it is revoked, but may not be in force everywhere yet: %w", err)
	}
	return present(c.operatorFlags, result, func(result revocationResult) {
		if c.Wait {
			fmt.Println("It is now in force everywhere, except at a relay that hears no member.")
		} else {
			fmt.Println(describeSpread(result.Unconfirmed, result.InForceAt))
		}
	})
}

// stillListed leaves out the servers that have gone since they were listed, such as a relay that
// has stopped, or whose own certificate was revoked. Those would never confirm anything.
func (c *certRevokeCmd) stillListed(ctx context.Context, addrs []string) []string {
	var listed []string
	if len(addrs) == 0 || c.api.Get(ctx, admin.EndorsersPath, &listed) != nil {
		return addrs
	}
	hasGone := func(addr string) bool { return !slices.Contains(listed, addr) }
	return slices.DeleteFunc(addrs, hasGone)
}

// revocationResult is what `cert revoke --json` prints.
type revocationResult struct {
	revocation.Record
	// Unconfirmed has the servers that are not known to have the revocation.
	Unconfirmed []string `json:"unconfirmed,omitempty"`
	// InForceAt is left out while there are any.
	InForceAt time.Time `json:"in_force_at,omitzero"`
}

const (
	// spreadPause is the time between two rounds of questions, with --wait.
	spreadPause = time.Second
	// wordSlack allows for gateways whose clocks run up to 1% slower than this machine's.
	wordSlack = clientrevoked.WordLifetime / 100
)

// followSpread returns the servers that lack the revocation, or else when it is in force
// everywhere. With --wait it returns only at that time, or when ctx ends.
func (c *certRevokeCmd) followSpread(
	ctx context.Context, servers []string, unconfirmedAmong func([]string) []string,
) (unconfirmed []string, inForceAt time.Time) {
	unconfirmed = unconfirmedAmong(servers)
	for told := 0; c.Wait && len(unconfirmed) > 0 && machine.Sleep(ctx, spreadPause); {
		if told != len(unconfirmed) {
			told = len(unconfirmed)
			fmt.Fprintln(os.Stderr, describeSpread(unconfirmed, time.Time{}))
		}
		unconfirmed = unconfirmedAmong(unconfirmed)
	}
	if len(unconfirmed) > 0 {
		return unconfirmed, time.Time{}
	}
	inForceAt = time.Now().Add(clientrevoked.WordLifetime + wordSlack)
	if c.Wait {
		fmt.Fprintln(os.Stderr, describeSpread(nil, inForceAt))
		machine.Sleep(ctx, time.Until(inForceAt))
	}
	return nil, inForceAt.UTC()
}

func describeSpread(unconfirmed []string, inForceAt time.Time) string {
	if len(unconfirmed) > 0 {
		return fmt.Sprintf("It is not in force everywhere: %s did not confirm it. Start, "+
			"upgrade or reconnect each, or remove it and repeat this command.",
			strings.Join(unconfirmed, ", "))
	}
	return fmt.Sprintf("Every member and storage node has confirmed it, and so has every "+
		"relay that the leader lists. From %s it is in force everywhere, also at gateways that "+
		"hear only the thief.",
		inForceAt.UTC().Format(time.RFC3339))
}

type certRevokedCmd struct{ operatorFlags }

func (c *certRevokedCmd) Run(ctx context.Context) error {
	return show(ctx, c.operatorFlags, "/api/revoked", func(records []revocation.Record) {
		if len(records) == 0 {
			fmt.Println("No certificate has been revoked.")
			return
		}
		out := newTable("REVOKED", "HOLDER", "BY", "AT")
		defer out.Flush()
		for _, r := range records {
			var at string
			if !r.At.IsZero() {
				at = r.At.Format(time.RFC3339)
			}
			out.row(r.Revoked, r.Holder, r.By, at)
		}
	})
}
