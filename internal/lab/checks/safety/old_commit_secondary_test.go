package safety

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// spoiledOracle hands out the old timestamp that a call's context offers, as PD's client can.
type spoiledOracle struct{ oracle.Oracle }

type oldTimestampKey struct{}

func withOldTimestamp(ctx context.Context, ts uint64) context.Context {
	old := make(chan uint64, 1)
	old <- ts
	return context.WithValue(ctx, oldTimestampKey{}, old)
}

func (o spoiledOracle) GetTimestamp(ctx context.Context, option *oracle.Option) (uint64, error) {
	old, _ := ctx.Value(oldTimestampKey{}).(chan uint64)
	select {
	case ts := <-old:
		return ts, nil
	default:
		return o.Oracle.GetTimestamp(ctx, option)
	}
}

// orderedWire holds back every prewrite until that of the key first has been acknowledged, and
// between has run.
type orderedWire struct {
	tikv.Client
	first   string
	between func()
	opened  context.Context
	open    func()
}

func (w *orderedWire) SendRequest(
	ctx context.Context, addr string, request *tikvrpc.Request, timeout time.Duration,
) (*tikvrpc.Response, error) {
	if request.Type != tikvrpc.CmdPrewrite || w.opened.Err() != nil {
		return w.Client.SendRequest(ctx, addr, request, timeout)
	}
	if string(request.Prewrite().Mutations[0].Key) != w.first {
		select {
		case <-w.opened.Done():
		case <-ctx.Done():
		}
		return w.Client.SendRequest(ctx, addr, request, timeout)
	}
	reply, err := w.Client.SendRequest(ctx, addr, request, timeout)
	if err != nil {
		return nil, err
	}
	if refusal, _ := reply.GetRegionError(); refusal == nil {
		w.between()
		w.open()
	}
	return reply, nil
}

// leadOn has a node lead the range of a transactional key. It may be called from any goroutine.
func (s *storage) leadOn(key string, n *cluster.Node) {
	id := fmt.Sprint(s.nodeID(n))
	err := cluster.Await(labtest.Context(s.t), func() error {
		r, err := s.route(string(keycodec.Encode([]byte(key))))
		if err != nil || r.addr == n.Addr {
			return err
		}
		_, err = s.run("range", "transfer", fmt.Sprint(r.region.Id), "--to", id)
		return errors.Join(errors.New("another node leads"), err)
	})
	if err != nil {
		s.t.Error(err)
	}
}

// One transaction pays into a key, and is given an old commit timestamp. Another has read that key
// later, and then writes it. The key is not the first one's primary, and is led by another node.
func TestAnOldCommitTimestampLosesNoUpdateInAnotherRange(t *testing.T) {
	s := startStorage(t, cluster.Config{Stores: 3, Ranges: 1, AdmitsClientGo: true})
	ctx := labtest.Context(t)
	s.mustRun("range", "split", "--key", "m")
	for i, c := range []struct {
		name           string
		isPrimaryFirst bool
		// amidst runs between the two prewrites, and after the read.
		amidst func()
	}{
		{"the primary is locked first", true, func() {}},
		{"the primary is locked last", false, func() {}},
		{"the reader's leader is replaced", true, func() { s.leadOn("z", s.Stores[2]) }},
		{"the primary's leader is replaced", false, func() { s.leadOn("a", s.Stores[2]) }},
	} {
		s.leadOn("a", s.Stores[0])
		s.leadOn("z", s.Stores[1])
		primary := fmt.Append(nil, "a", i)
		key := fmt.Append(nil, "z", i)
		client, err := stock.Txn(ctx, s.Addrs(), "")
		s.must(err)
		defer client.Close()
		client.SetOracle(spoiledOracle{client.GetOracle()})
		// A new leader's first prewrite takes a timestamp, which would be above the old one.
		earlier, err := client.Begin()
		s.must(err)
		s.must(earlier.Set([]byte("a"), key), earlier.Set([]byte("z"), key), earlier.Commit(ctx))
		wire := &orderedWire{Client: client.GetTiKVClient(), first: string(key), between: c.amidst}
		wire.opened, wire.open = context.WithCancel(ctx)
		client.SetTiKVClient(wire)

		payer, err := client.Begin()
		s.must(err)
		s.must(payer.Set(primary, []byte("paid")), payer.Set(key, []byte("paid")))
		old, err := client.GetTimestamp(ctx)
		s.must(err)
		var rival *txnkv.KVTxn
		var readErr error
		read := func() {
			rival, readErr = client.Begin()
			if readErr == nil {
				_, readErr = rival.BatchGet(ctx, [][]byte{key})
			}
		}
		if c.isPrimaryFirst {
			wire.first = string(primary)
			wire.between = func() { read(); c.amidst() }
		} else {
			read()
		}

		s.must(payer.Commit(withOldTimestamp(ctx, old)))
		s.must(readErr)
		s.must(rival.Set(key, []byte("the first payment")))
		if rival.Commit(ctx) == nil {
			t.Errorf("%s: an update was lost, since both transactions committed", c.name)
		}
	}
}

// The leader of a transaction's second key has no replica of the primary's range, and loses the
// coordinator. It must still pass a later read on, well before it hands its range to a peer.
func TestAReadIsPassedOnByANodeThatHasLostTheCoordinator(t *testing.T) {
	s := startStorage(t, cluster.Config{
		Members: 1, Stores: 4, Ranges: 1, Faulty: true, AdmitsClientGo: true,
	})
	ctx := labtest.Context(t)
	primary := []byte("a")
	key := []byte("z")
	s.mustRun("range", "split", "--key", "m")
	var stranger *cluster.Node
	labtest.Await(t, func() error {
		_, first, _ := s.leaderOf(string(keycodec.Encode(primary)))
		_, second, _ := s.leaderOf(string(keycodec.Encode(key)))
		if first.region.Id == second.region.Id || len(first.region.Peers) != 3 {
			return fmt.Errorf("the primary's range is %v", first.region)
		}
		for _, n := range s.Stores {
			if (rangedesc.Descriptor{Region: first.region}).PeerOn(s.nodeID(n)) == nil {
				stranger = n
			}
		}
		to := s.nodeID(stranger)
		if (rangedesc.Descriptor{Region: second.region}).PeerOn(to) != nil {
			return nil
		}
		// The fourth node shares the first one's rack.
		from := s.nodeID(s.Stores[0]) + s.nodeID(s.Stores[3]) - to
		_, err := s.run("range", "move", fmt.Sprint(second.region.Id),
			"--from", fmt.Sprint(from), "--to", fmt.Sprint(to))
		return err
	})
	s.leadOn(string(key), stranger)
	client, err := stock.Txn(ctx, s.Addrs(), "")
	s.must(err)
	defer client.Close()
	client.SetOracle(spoiledOracle{client.GetOracle()})
	// pay commits with an old timestamp, and returns a rival that has read the key after it.
	pay := func(ctx context.Context) (*txnkv.KVTxn, error) {
		payer, err := client.Begin()
		s.must(err, payer.Set(primary, []byte("paid")), payer.Set(key, []byte("paid")))
		old, err := client.GetTimestamp(ctx)
		s.must(err)
		rival, err := client.Begin()
		s.must(err)
		if _, err := rival.BatchGet(ctx, [][]byte{key}); err != nil {
			return nil, err
		}
		return rival, payer.Commit(withOldTimestamp(ctx, old))
	}
	// If the primary's range holds an election, only the coordinator can tell of it. The scene is
	// then played again.
	var rival *txnkv.KVTxn
	for range 5 {
		leader, _, _ := s.leaderOf(string(keycodec.Encode(primary)))
		labtest.Await(t, func() error {
			_, err := pay(ctx)
			return err
		})
		cluster.Partition([]*cluster.Node{stranger}, s.Members)
		soon, cancel := context.WithTimeout(ctx, 10*time.Second)
		rival, err = pay(soon)
		cancel()
		now, _, _ := s.leaderOf(string(keycodec.Encode(primary)))
		if err == nil || now == leader {
			break
		}
		s.Heal()
		s.leadOn(string(key), stranger)
	}
	s.must(err)
	s.must(rival.Set(key, []byte("the first payment")))
	if rival.Commit(ctx) == nil {
		t.Error("an update was lost, since both transactions committed")
	}
}
