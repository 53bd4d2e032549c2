package calls

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/store/layout"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	manyKeys   = 1000
	smallBytes = 100
	largeBytes = 1 << 20
)

// application makes the calls of a program, and remembers enough to check their answers.
type application struct {
	gateway *client.Client
	router  *client.Router
	db      *txn.DB
	leader  *grpc.ClientConn
	ranges  int

	lastTimestamp client.Timestamp
	lastID        uint64
	// keys are those of the last write, in order, and value is what it gave each.
	keys  [][]byte
	value []byte
	// writes counts the writes so far, each of which has new keys.
	writes int
}

func openApplication(
	ctx context.Context, c *cluster.Cluster, gateway *client.Client, ranges int,
) (*application, error) {
	a := &application{gateway: gateway, router: gateway.NewRouter(), ranges: ranges}
	certs, err := client.LoadCertificates(c.Certs(trust.Gateway))
	if err != nil {
		return nil, err
	}
	leader, err := c.Leader(ctx)
	if err != nil {
		return nil, err
	}
	a.leader, err = c.GRPC(leader)
	if err != nil {
		return nil, err
	}
	a.db, err = txn.Open(ctx, c.Addrs(), txn.WithCertificates(certs))
	if err != nil {
		a.leader.Close()
	}
	return a, err
}

func (a *application) close() {
	a.db.Close()
	a.leader.Close()
}

func (a *application) calls() []call {
	return []call{
		{"timestamp", a.takeTimestamp},
		{"route", a.lookUpRoute},
		{"ID", a.takeID},
		{"write 1 key", a.writer(1, 1, smallBytes)},
		{"  read it", a.read},
		{"write 2 keys in 2 ranges", a.writer(2, 2, smallBytes)},
		{"write 1 MiB", a.writer(1, 1, largeBytes)},
		{"  read it", a.read},
		{"write 1000 keys in 1 range", a.writer(manyKeys, 1, smallBytes)},
		{"  read them", a.read},
		{"  scan them", a.scan},
		{"write 1000 scattered keys", a.writer(manyKeys, manyKeys, smallBytes)},
		{"  read them", a.read},
	}
}

func (a *application) takeTimestamp(ctx context.Context) error {
	ts, err := a.gateway.Timestamp(ctx)
	if err == nil && ts <= a.lastTimestamp {
		err = fmt.Errorf("timestamp %d came after %d", ts, a.lastTimestamp)
	}
	a.lastTimestamp = ts
	return err
}

func (a *application) lookUpRoute(ctx context.Context) error {
	// The planner may split and merge the ranges, so only the key's place can be checked.
	key := keycodec.Encode(layout.Key(mathrand.IntN(a.ranges)))
	route, err := a.router.Refresh(ctx, key)
	if err != nil {
		return err
	}
	endsBefore := len(route.End) > 0 && bytes.Compare(route.End, key) <= 0
	if endsBefore || bytes.Compare(route.Start, key) > 0 {
		return fmt.Errorf("the route of %q was %+v", key, route)
	}
	return nil
}

func (a *application) takeID(ctx context.Context) error {
	request := &pdpb.AllocIDRequest{Header: &pdpb.RequestHeader{ClusterId: a.gateway.Cluster()}}
	answer, err := pdpb.NewPDClient(a.leader).AllocID(ctx, request)
	if err == nil && answer.Id <= a.lastID {
		err = fmt.Errorf("the answer after ID %d was %v", a.lastID, answer)
	}
	a.lastID = answer.GetId()
	return err
}

// writer returns a call that commits one transaction, with new keys that are spread over so many
// places among the ranges.
func (a *application) writer(keys, places, valueBytes int) func(context.Context) error {
	return func(ctx context.Context) error {
		a.writes++
		a.keys = nil
		a.value = make([]byte, valueBytes)
		rand.Read(a.value)
		first := mathrand.IntN(a.ranges)
		for i := range keys {
			inRange := (first + i%places*a.ranges/places) % a.ranges
			a.keys = append(a.keys, fmt.Appendf(layout.Key(inRange), "/%d/%04d", a.writes, i))
		}
		return a.db.Update(ctx, func(t *txn.Txn) error {
			for _, key := range a.keys {
				t.Put(key, a.value)
			}
			return nil
		})
	}
}

func (a *application) read(ctx context.Context) error {
	t, err := a.db.Begin(ctx)
	if err != nil {
		return err
	}
	found, err := t.BatchGet(ctx, a.keys)
	if err != nil {
		return err
	}
	return a.checkLastWrite(found)
}

func (a *application) scan(ctx context.Context) error {
	t, err := a.db.Begin(ctx)
	if err != nil {
		return err
	}
	pairs, err := t.Scan(ctx, a.keys[0], nil, len(a.keys))
	if err != nil {
		return err
	}
	found := map[string][]byte{}
	for _, pair := range pairs {
		found[string(pair.Key)] = pair.Value
	}
	return a.checkLastWrite(found)
}

func (a *application) checkLastWrite(found map[string][]byte) error {
	for _, key := range a.keys {
		if !bytes.Equal(found[string(key)], a.value) {
			return fmt.Errorf("%q does not have the value that was committed", key)
		}
	}
	return nil
}
