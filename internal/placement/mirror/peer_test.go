package mirror

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
)

// answering is a peer that gives one answer to every pull.
type answering []byte

func (a answering) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(a))}, nil
}

func FuzzPullAndItsAnswer(f *testing.F) {
	head, _ := binary.Append(nil, binary.LittleEndian, pageHead{Last: 1})
	route := atlas.Range{ID: 1, Replicas: []atlas.Replica{{Node: 1}}}
	f.Add([]byte(`{"ClusterID":7,"From":"b:1","Saved":{"Incarnation":2,"Stamp":9}}`), route.Append(head))
	ended, cancel := context.WithCancel(f.Context())
	cancel() // So that no pull waits for a change.
	f.Fuzz(func(t *testing.T, question, answer []byte) {
		m, p := New(port.Dialer{Machine: machine.Real()}, "", nil), &peer{addr: "b:1"}
		m.group.ClusterID, m.peers[p.addr], m.client.Transport = 7, p, answering(answer)
		if _, page, err := m.pull(t.Context(), p, pull{}, new(bytes.Buffer)); err == nil {
			m.learn(page)
		}
		m.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ended, http.MethodPost, Path, bytes.NewReader(question)))
		if p.saved != 0 {
			t.Fatal("the peer is believed to have saved a view that it never saw")
		}
	})
}
