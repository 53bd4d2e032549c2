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
		_ = m.pull(t.Context(), p, routesync.Cursor{}, true, new(bytes.Buffer),
			func(page []byte) error {
				_, err := m.learn(page)
				return err
			})
		m.ServeHTTP(httptest.NewRecorder(),
			httptest.NewRequestWithContext(ended, http.MethodPost, Path, bytes.NewReader(request)))
		if m.saved != nil {
			t.Fatal("a peer's word made this member believe that it has saved routes")
		}
	})
}

// Half a page could pass for a whole one, whose cursor would then skip the routes that it lacks.
func TestOnlyWholePagesOfAnAnswerAreTaken(t *testing.T) {
	const whole = "\x00\x00\x00\x02ab\x00\x00\x00\x02cd"
	const each = len(whole) / 2
	for end := range len(whole) + 1 {
		answer := &http.Response{
			Header: http.Header{pagesHeader: {"1"}},
			Body:   io.NopCloser(bytes.NewBufferString(whole[:end])),
		}
		var taken string
		err := readAnswer(answer, new(bytes.Buffer), func(page []byte) error {
			taken += string(page)
			return nil
		})
		isWhole := end > 0 && end%each == 0
		if taken != "abcd"[:end/each*2] || (err == nil) != isWhole {
			t.Errorf("of the first %d bytes it took %q, and returned %v", end, taken, err)
		}
	}
}
