package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/revocation"
	"github.com/ledgerline/meridian/internal/trust"
)

type certRevokeCmd struct {
	Path string `arg:"" optional:"" help:"A certificate directory, or its tls.crt."`

	Serial string     `placeholder:"HEX" help:"The certificate's serial number."`
	Role   trust.Role `placeholder:"ROLE" help:"With --name: the holder's role."`
	Name   string     `placeholder:"NAME" help:"Revoke all certificates of this name, for good."`
	yesFlag
	operatorFlags
}

func (certRevokeCmd) Help() string {
	return `Members, relays and storage nodes close the certificate's connections, and refuse it from
then on. This cannot be undone. If one of your own processes still uses the certificate, first keep
a copy of its tls.crt and issue the process a new one. Then revoke the copy.

    meridian cert revoke certs/gw7 --addr 10.0.0.1:2379 --certs certs/ann
    meridian cert revoke --serial 5f3a09c1 --addr 10.0.0.1:2379 --certs certs/ann
    meridian cert revoke --role gateway --name gw7 --addr 10.0.0.1:2379 --certs certs/ann`
}

// request returns the request to send, and a description of what it revokes.
func (c *certRevokeCmd) request() (request admin.Revoke, what string, err error) {
	byHolder := c.Role != "" || c.Name != ""
	switch {
	case c.Path != "" && c.Serial == "" && !byHolder:
		cert, holder, err := trust.ReadCertificate(c.Path)
		if err != nil {
			return request, "", err
		}
		request = admin.Revoke{Serial: trust.SerialOf(cert), Role: holder.Role, Name: holder.Name}
		return request, fmt.Sprintf("the certificate %s of %s", request.Serial, holder), nil
	case c.Path == "" && c.Serial != "" && !byHolder:
		return admin.Revoke{Serial: c.Serial}, "the certificate " + c.Serial, nil
	case c.Path == "" && c.Serial == "" && byHolder:
		what = fmt.Sprintf("every certificate of %s %s, future ones too", c.Role, c.Name)
		return admin.Revoke{Role: c.Role, Name: c.Name}, what, nil
	}
	return request, "", errors.New("give a path, or --serial, or --role with --name")
}

func (c *certRevokeCmd) Run(ctx context.Context) error {
	request, what, err := c.request()
	if err != nil {
		return BadInput(err)
	}
	revoked, err := request.Revocation()
	if err != nil {
		return BadInput(err)
	}
	own, err := c.Identity()
	if err != nil {
		return err
	}
	if own != nil && revoked.Covers(own.Certificate()) {
		return Refused(errors.New("that would lock you out: use another admin's certificate"))
	}
	if err := c.confirm(ctx, "Revoke %s? This cannot be undone.", what); err != nil {
		return err
	}
	return act(ctx, c.operatorFlags, "/api/revoke", request, say(
		"Revoked %s. Each server closes its connections as soon as it hears from a member.", what))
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
