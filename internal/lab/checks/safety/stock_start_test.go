package safety

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/opt"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/stockclient"
)

// P8: a gateway that can reach any member gets timestamps. This one reaches all three, and was
// never given the relay's address. Only its link to that relay is broken.
func TestAStockClientStartsThoughItCannotReachARelay(t *testing.T) {
	t.Parallel()
	for name, broken := range map[string]bool{"control": false, "a broken link": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := labtest.Start(t, cluster.Config{Relays: 1, DistrustsRelays: true})
			time.Sleep(6 * time.Second) // By now the members know the relay.
			dial := func(ctx context.Context, addr string) (net.Conn, error) {
				if broken && addr == c.Relays[0].Addr {
					return nil, errors.New("no route to host")
				}
				return new(net.Dialer).DialContext(ctx, "tcp", addr)
			}
			stock.Hush()
			began := time.Now()
			client, err := stockclient.Dial(labtest.Context(t), c.Addrs(),
				pd.SecurityOption{}, opt.WithGRPCDialOptions(grpc.WithContextDialer(dial)))
			if err == nil {
				defer client.Close()
				_, _, err = client.GetTS(labtest.Context(t))
			}
			if err != nil {
				t.Fatalf("a gateway that reaches every member has no timestamp after %v: %v",
					time.Since(began).Round(time.Second), err)
			}
		})
	}
}
