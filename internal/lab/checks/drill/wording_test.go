package drill

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

func TestAStorageNodeThatIsStartingDoesNotSayThatItIsStopping(t *testing.T) {
	t.Parallel()
	n := labtest.New(t, cluster.Config{Stores: 1}).Stores[0]
	labtest.Must(t, n.Start())
	labtest.Await(t, func() error {
		_, err := labtest.Run(t, "ready", n.Addr)
		if !strings.Contains(fmt.Sprint(err), "is starting") {
			return fmt.Errorf("ready gives: %v", err)
		}
		return nil
	})
}

func TestTheHolderOfARevokedCertificateIsToldToReplaceIt(t *testing.T) {
	t.Parallel()
	const advice = "the certificate of this process is refused"
	c := labtest.Start(t, cluster.Config{TLS: true, Relays: 1})
	relay := c.Relays[0]
	relay.Kill()
	for _, certs := range []string{relay.Flag("--certs"), c.Certs(trust.Gateway)} {
		_, err := labtest.Run(t, "cert", "revoke", certs, "--yes",
			"--addr", c.AddrFlag(), "--certs", c.Certs(trust.Admin))
		labtest.Must(t, err)
	}
	for _, command := range []string{"status", "timestamp"} {
		labtest.Await(t, func() error {
			_, err := labtest.Run(t,
				command, "--addr", c.AddrFlag(), "--certs", c.Certs(trust.Gateway))
			if !strings.Contains(fmt.Sprint(err), advice) {
				return fmt.Errorf("%s gives: %v", command, err)
			}
			return nil
		})
	}
	labtest.Must(t, relay.Start())
	labtest.Await(t, func() error {
		if log := relay.LogTail(20); !strings.Contains(log, advice) {
			return fmt.Errorf("the relay says: %s", log)
		}
		return nil
	})
}
