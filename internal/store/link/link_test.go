package link

import (
	"bytes"
	"context"
	"encoding/json"
	"net"
	"testing"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
)

func newMesh(ctx context.Context) *Mesh {
	return New(ctx, Config{
		Dialer: port.Dialer{Machine: machine.Real()}, Cluster: 7, Node: 1,
		Memories: map[uint64]Memory{2: {Run: 1, Writes: 10}},
		Receive:  func(uint64, []byte) error { return nil },
		Stream:   func(context.Context, uint64, *Stream) error { return nil },
	})
}

func TestOnlyALaterRunWithFewerWritesIsOld(t *testing.T) {
	for _, c := range []struct {
		name    string
		started Memory
		proof   uint64
	}{
		{"the same run dials again", Memory{Run: 1, Writes: 3}, 0},
		{"a restart", Memory{Run: 2, Writes: 10}, 0},
		{"a restart from an older disk", Memory{Run: 2, Writes: 9}, 10},
		{"an older disk that has since been written to", Memory{Spell: 5, Run: 2, Writes: 20}, 10},
	} {
		if proof := newMesh(t.Context()).meet(hello{From: 2, Started: c.started, SpellWrites: 9}); proof != c.proof {
			t.Errorf("%s: answered with write %d, want %d", c.name, proof, c.proof)
		}
	}
}

func TestMessageOfAnEarlierRunIsDropped(t *testing.T) {
	m := newMesh(t.Context())
	m.meet(hello{From: 2, Started: Memory{Run: 2, Writes: 10}})
	frame := append(make([]byte, 8), frameMessage)
	if m.hear(m.peers[2], 1, frame) || !m.hear(m.peers[2], 2, frame) {
		t.Fatal("only the latest run's messages may be delivered")
	}
}

func FuzzConnection(f *testing.F) {
	greeting, _ := json.Marshal(hello{Version: version, Cluster: 7, From: 3, To: 1})
	f.Add(appendFrame(appendFrame(nil, greeting), append(make([]byte, 8), frameMessage, 'x')))
	f.Fuzz(func(t *testing.T, data []byte) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		conn, other := net.Pipe()
		defer other.Close()
		newMesh(ctx).serve(replay{conn, bytes.NewReader(data)})
	})
}

// replay is a connection on which these bytes arrive, and whose answers nobody reads.
type replay struct {
	net.Conn
	in *bytes.Reader
}

func (r replay) Read(p []byte) (int, error) { return r.in.Read(p) }
func (replay) Write(p []byte) (int, error)  { return len(p), nil }
