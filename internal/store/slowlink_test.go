package store

import (
	"context"
	"net"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// pacedConn is a connection that a host has dialled.
type pacedConn struct {
	net.Conn
	from *host
}

func (c pacedConn) NetConn() net.Conn { return c.Conn }

func (c pacedConn) Write(data []byte) (int, error) {
	if rate := c.from.bytesPerS.Load(); rate > 0 {
		c.from.pacedBytes.Add(int64(len(data)))
		time.Sleep(time.Duration(len(data)) * time.Second / time.Duration(rate))
	}
	return c.Conn.Write(data)
}

// The entry takes 8 s to cross. If its first pieces are lost, the leader must probe with it.
func TestALargeEntryCrossesASlowLink(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	const valueBytes = 2 << 20
	for name, losses := range map[string]int64{"at once": 0, "after a loss": 1} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 1)
			key := testKey(0)
			c.lead(key, 1)
			c.write(key, "", "small")
			term := c.routeTo(key).term
			leader := c.hostOf(1)
			leader.bytesPerS.Store(valueBytes / 8)
			if losses > 0 {
				for _, h := range c.hosts[1:] {
					time.AfterFunc(time.Second, func() { h.deafTo.Store(1) })
					time.AfterFunc(1200*time.Millisecond, func() { h.deafTo.Store(0) })
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			err := c.tryPut(ctx, key, make([]byte, valueBytes))
			if !seeded.Simulated() {
				return // A real machine may stall, so this run only looks for races.
			}
			if err != nil || c.routeTo(key).term != term {
				t.Fatalf("the entry has cost its leader the range (%v)", err)
			}
			if sent := leader.pacedBytes.Load() / valueBytes; sent > 2*(1+losses) {
				t.Errorf("the entry was sent %d times to two followers", sent)
			}
		})
	}
}

func TestOnlyAppendsMayBeOvertaken(t *testing.T) {
	for kind := range raftpb.MessageType_name {
		inner := &raftpb.Message{Type: new(raftpb.MessageType(kind)), Term: new(uint64(3))}
		body, _ := proto.Marshal(inner)
		got := isAppend(wire.Message{Kind: wire.KindRaft, Body: body}.Encode())
		if got != (inner.GetType() == raftpb.MsgApp) {
			t.Errorf("%v counts as an append: %t", inner.GetType(), got)
		}
	}
}
