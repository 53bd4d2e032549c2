package safety

import (
	"context"
	"net"
	"sync/atomic"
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

// forgettableConn loses what is written to it once its flag is set.
type forgettableConn struct {
	net.Conn
	isForgotten *atomic.Bool
}

func (c forgettableConn) Write(data []byte) (int, error) {
	if c.isForgotten.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// P8: a firewall forgets the client's connections for good, and lets new ones pass.
func TestAStockClientLeavesForgottenConnections(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{})
	var isForgotten atomic.Bool
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil || isForgotten.Load() {
			return conn, err
		}
		return forgettableConn{conn, &isForgotten}, nil
	}
	stock.Hush()
	client, err := stockclient.Dial(t.Context(), c.Addrs(),
		pd.SecurityOption{}, opt.WithGRPCDialOptions(grpc.WithContextDialer(dial)))
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	awaitTimestamp := func(when string) {
		ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
		defer cancel()
		for {
			_, _, err := client.GetTS(ctx)
			if err == nil {
				return
			}
			if ctx.Err() != nil {
				t.Fatalf("no timestamp %s: %v", when, err)
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
	awaitTimestamp("at first")
	time.Sleep(3 * time.Second) // By now it has connected to every member.
	isForgotten.Store(true)
	awaitTimestamp("after the firewall forgot the connections")
}
