package cli

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/trust"
)

type certCmd struct {
	CA    certCACmd    `cmd:"" name:"ca" help:"Make the cluster's certificate authority."`
	Issue certIssueCmd `cmd:"" help:"Make or renew a certificate directory for one process or person."`
	Show  certShowCmd  `cmd:"" help:"Check a certificate directory, and say whose it is."`

	Revoke  certRevokeCmd  `cmd:"" help:"Make the cluster refuse a certificate, and disconnect it."`
	Revoked certRevokedCmd `cmd:"" help:"List the revoked certificates."`
}

func (certCmd) Help() string {
	return `Each process and person gets a directory of their own, and passes it as --certs.

    meridian cert ca
    meridian cert issue --role member --name a --host 10.0.0.1
    meridian cert issue --role admin --name ann
    meridian cert issue --role observer --name prometheus
    meridian status --addr 10.0.0.1:2379 --certs certs/ann

To renew, issue again into the same directory. A running process notices by itself.`
}

type authorityFlag struct {
	CA string `name:"ca" default:"certs/ca" placeholder:"DIR" help:"The authority's directory (default: ${default})."`
}

type certCACmd struct{ authorityFlag }

func (c certCACmd) Run() error {
	if _, err := trust.NewAuthority(c.CA); err != nil {
		return cmdline.BadInput(err)
	}
	fmt.Printf("Made a certificate authority in %s. Whoever has %s can issue a certificate for "+
		"any role, so keep it off the cluster's machines.\n", c.CA, trust.CAKeyFile)
	return nil
}

type certIssueCmd struct {
	Role trust.Role `required:"" enum:"member,relay,store,gateway,admin,observer" placeholder:"ROLE" help:"One of ${enum}. Give Prometheus and browsers an observer's, since a gateway's can write."`
	Name string     `required:"" placeholder:"NAME" help:"Who holds it. Give each storage node a name of its own."`
	Host []string   `placeholder:"HOST" help:"Names and IP addresses at which others reach this member, relay or storage node."`
	Days int        `default:"365" help:"How long it is valid."`
	Out  string     `placeholder:"DIR" help:"Where to write it (default: NAME, beside the authority)."`
	authorityFlag
	yesFlag
}

// checkRenewal asks before the key of another holder or cluster is destroyed, and says which hosts
// a renewal drops.
func (c certIssueCmd) checkRenewal(
	ctx context.Context, authority *trust.Authority, dir string, holder trust.Caller,
) error {
	old, oldHolder, err := trust.ReadCertificate(dir)
	if err != nil {
		return nil // There is no certificate to lose.
	}
	if authority.IsForeignTo(dir) {
		return c.confirm(ctx, "%s has the key of %s, and does not trust the authority in %s, so "+
			"its cluster may refuse the new certificate. Check --ca. Replace that key anyway?",
			dir, oldHolder, c.CA)
	}
	if oldHolder != holder {
		return c.confirm(ctx, "%s has the key of %s, and --out chooses another directory. "+
			"Replace that key with one for %s?", dir, oldHolder, holder)
	}
	isKept := func(host string) bool { return slices.Contains(c.Host, host) }
	if dropped := slices.DeleteFunc(hostsOf(old), isKept); len(dropped) > 0 && len(c.Host) > 0 {
		fmt.Printf("The certificate in %s is valid for %s, which --host leaves out.\n",
			dir, strings.Join(dropped, ", "))
	}
	return nil
}

// checkTrust asks before a renewal changes whom a directory trusts. The authority's own file may
// still list a retired authority, or not yet list the next.
func (c certIssueCmd) checkTrust(
	ctx context.Context, authority *trust.Authority, dir string,
) error {
	added, dropped := authority.ChangeOfTrust(dir)
	var changes []string
	if len(added) > 0 {
		changes = append(changes, "would begin to trust "+strings.Join(added, ", "))
	}
	if len(dropped) > 0 {
		changes = append(changes, "would stop trusting "+strings.Join(dropped, ", "))
	}
	if len(changes) == 0 {
		return nil
	}
	return c.confirm(ctx, "%s %s, because it gets a copy of %s. Check --ca, and that file. "+
		"Change whom it trusts?",
		dir, strings.Join(changes, ", and "), filepath.Join(c.CA, trust.CAFile))
}

func hostsOf(cert *x509.Certificate) []string {
	hosts := slices.Clone(cert.DNSNames)
	for _, ip := range cert.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts
}

func (c certIssueCmd) Run(ctx context.Context) error {
	const maxDays = 3650
	if c.Days < 1 || c.Days > maxDays {
		return cmdline.BadInput(fmt.Errorf("--days must be between 1 and %d", maxDays))
	}
	authority, err := trust.OpenAuthority(c.CA)
	if err != nil {
		return cmdline.BadInput(err)
	}
	out := cmp.Or(c.Out, filepath.Join(c.CA, "..", c.Name))
	holder := trust.Caller{Role: c.Role, Name: c.Name}
	if err := c.checkRenewal(ctx, authority, out, holder); err != nil {
		return err
	}
	if err := c.checkTrust(ctx, authority, out); err != nil {
		return err
	}
	lifetime := time.Duration(c.Days) * 24 * time.Hour
	if err := authority.Issue(out, holder, c.Host, lifetime); err != nil {
		return cmdline.BadInput(err)
	}
	if others := authority.AlsoTrusted(); len(others) > 0 {
		fmt.Printf("%s also trusts %s, as %s does. Take a retired authority out of both.\n",
			out, strings.Join(others, ", "), filepath.Join(c.CA, trust.CAFile))
	}
	if expiry := authority.Expiry(); time.Until(expiry) < lifetime {
		fmt.Printf("Made a certificate for %s, valid only until %s, when its authority expires. "+
			"Use it with --certs %s\n", holder, expiry.Format(time.DateOnly), out)
		return nil
	}
	fmt.Printf("Made a certificate for %s, valid for %d days. Use it with --certs %s\n",
		holder, c.Days, out)
	return nil
}

type certShowCmd struct {
	Dir string `arg:"" help:"A certificate directory."`
	JSONFlag
}

func (c certShowCmd) Run() error {
	id, err := trust.Load(c.Dir)
	if err != nil {
		return cmdline.BadInput(err)
	}
	if err := id.UnreadableAuthorities(); err != nil {
		fmt.Fprintf(os.Stderr, "warning: %v\n", err)
	}
	cert := id.Certificate()
	hosts := hostsOf(cert)
	if c.JSON {
		return PrintJSON(map[string]any{
			"role": id.Self().Role, "name": id.Self().Name, "hosts": hosts,
			"expires": id.Expiry().At, "serial": trust.SerialOf(cert),
		})
	}
	fmt.Printf("%s, signed by %s, valid until %s\n",
		id.Self(), cert.Issuer.CommonName, id.Expiry().At.Format(time.DateOnly))
	if authority := id.Expiry().Authority; authority != "" {
		fmt.Printf("the authority %s expires then\n", authority)
	}
	fmt.Println("serial number", trust.SerialOf(cert))
	if len(hosts) > 0 {
		fmt.Println("valid for the hosts", strings.Join(hosts, ", "))
	}
	return nil
}
