package routesyncer

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routesync"
	"github.com/ledgerline/meridian/internal/port"
)

// answering is a peer that gives one answer to every pull.
type answering []byte

func (a answering) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(a))}, nil
}

func FuzzPullAndItsAnswer(f *testing.F) {
	head, _ := routesync.NewCopy(rangemap.New(), 1).Export(nil, routesync.Cursor{}, pageBytes)
	route := rangemap.Range{ID: 1, Replicas: []rangemap.Replica{{Node: 1}}}
	f.Add([]byte(`{"ClusterID":7,"From":"b:1","Learned":{"Incarnation":2,"Stamp":9}}`),
		route.Append(head))
	ended, cancel := context.WithCancel(f.Context())
	cancel() // So that no pull waits for a change.
	f.Fuzz(func(t *testing.T, request, answer []byte) {
		m := New(rangemap.New(), new(sync.Mutex), port.Dialer{Machine: machine.Real()}, "", nil)
		p := &peer{addr: "b:1"}
		m.group.ClusterID = 7
		m.peers[p.addr] = p
		m.client.Transport = answering(answer)
		if page, err := m.pull(t.Context(), p, routesync.Cursor{}, new(bytes.Buffer)); err == nil {
			m.learn(page)
		}
		m.ServeHTTP(httptest.NewRecorder(),
			httptest.NewRequestWithContext(ended, http.MethodPost, Path, bytes.NewReader(request)))
		if m.saved != nil {
			t.Fatal("a peer's word made this member believe that it has saved routes")
		}
	})
}
