package member

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
)

// recording is a connection on which everything has already arrived.
type recording struct {
	net.Conn
	arrived io.Reader
}

func (r recording) Read(b []byte) (int, error)    { return r.arrived.Read(b) }
func (recording) SetReadDeadline(time.Time) error { return nil }

// A connection of another version brings the node nothing, and any other at most an event for each
// line.
func FuzzPeerConnection(f *testing.F) {
	f.Add([]byte(peerVersion + "\n" +
		`{"from":{"name":"b","addr":"b:1"},"raft":{"type":3,"entries":[{}]},` +
		`"evidence":{"base":{}}}` + "\n"))
	f.Add([]byte("9\n{}\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		lines := bytes.Split(data, []byte("\n"))
		m := &Member{
			config: Config{Machine: machine.Real()},
			events: make(chan func(leadership.Time), len(lines)+1),
		}
		m.published.Store(new(published))
		err := m.readPeer(recording{arrived: bytes.NewReader(data)})
		foreign := len(data) > 0 && string(bytes.TrimSuffix(lines[0], []byte("\r"))) != peerVersion
		if (foreign && (err == nil || len(m.events) > 0)) || len(m.events) > len(lines) {
			t.Fatalf("%d events, and the error %v", len(m.events), err)
		}
	})
}
