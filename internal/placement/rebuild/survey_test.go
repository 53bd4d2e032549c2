package rebuild

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/model"
)

// wideScene has lost nodes 1 and 2, and with them the majority of every other range. Each range has
// a replica on one of the other nodes.
type wideScene struct {
	scene
	routes []rangemap.Range
	nodes  map[string]*wideNode
	// sentBytes counts the requests of all surveys.
	sentBytes atomic.Int64
}

type wideNode struct {
	replicas []pdext.Survivor
	// late is a replica that a copy brings just before the node is first asked to seal.
	late []pdext.Survivor
}

func newWideScene(nodes, ranges int) *wideScene {
	s := &wideScene{nodes: map[string]*wideNode{}}
	for i := range nodes {
		s.nodes[fmt.Sprint("node", 3+i)] = new(wideNode)
	}
	bound := func(i int) []byte {
		if i == 0 || i == ranges {
			return nil
		}
		return fmt.Appendf(nil, "accounts/%027d", i)
	}
	for i := range ranges {
		node := rangemap.NodeID(3 + i/2%nodes)
		r := rangemap.Range{ID: rangemap.RangeID(i + 1), Start: bound(i), End: bound(i + 1)}
		r.Replicas = []rangemap.Replica{{Node: node}}
		isStranded := i%2 == 0
		if isStranded {
			r.Replicas = append(r.Replicas, rangemap.Replica{Node: 1}, rangemap.Replica{Node: 2})
		}
		s.routes = append(s.routes, r)
		n := s.nodes[fmt.Sprint("node", node)]
		n.replicas = append(n.replicas,
			pdext.Survivor{Span: spanOf(&r), Range: r.ID, Stranded: isStranded})
	}
	return s
}

func (s *wideScene) Nodes(context.Context) (nodes []placement.Node, _ error) {
	for i := range rangemap.NodeID(2 + len(s.nodes)) {
		record := rangemap.NodeRecord{ID: i + 1, Addr: fmt.Sprint("node", i+1), Lost: i < 2}
		nodes = append(nodes, placement.Node{NodeRecord: record})
	}
	return nodes, nil
}

func (s *wideScene) Sweep(start, end []byte, visit func(*rangemap.Range) bool) {
	i, _ := slices.BinarySearchFunc(s.routes, start, func(r rangemap.Range, start []byte) int {
		return slices.Compare(r.Start, start)
	})
	for i < len(s.routes) && model.BeforeEnd(s.routes[i].Start, end) && visit(&s.routes[i]) {
		i++
	}
}

func (s *wideScene) RoundTrip(request *http.Request) (*http.Response, error) {
	n := s.nodes[request.URL.Host]
	body, err := io.ReadAll(request.Body)
	var found pdext.Findings
	if request.URL.Path == pdext.SurveyPath {
		s.sentBytes.Add(int64(len(body)))
		var survey pdext.Survey
		err = json.Unmarshal(body, &survey)
		found = n.answer(survey)
	}
	recorder := httptest.NewRecorder()
	_ = json.NewEncoder(recorder).Encode(found)
	return recorder.Result(), err
}

func (n *wideNode) answer(survey pdext.Survey) (found pdext.Findings) {
	if len(survey.Seal) > 0 {
		n.replicas = append(n.replicas, n.late...)
		n.late = nil
	}
	for i := range n.replicas {
		r := &n.replicas[i]
		if !r.Sealed && len(overlapping(survey.Seal, r.Span)) > 0 {
			r.Sealed = true
			found.NewlySealed++
		}
		if r.Stranded || r.Sealed || len(overlapping(survey.Spans, r.Span)) > 0 {
			found.Replicas = append(found.Replicas, *r)
		}
	}
	return found
}

// The list of all suspect spans has 15 MB if a third of a full-size cluster is lost. Each survey
// would then have to send gigabytes within its timeout.
func TestAWideLossDoesNotSendEverySpanToEveryNode(t *testing.T) {
	const nodes = 20
	const stranded = 12_000
	s := newWideScene(nodes, 2*stranded)
	s.nodes["node4"].late = []pdext.Survivor{
		{Span: spanOf(&s.routes[2*nodes]), Range: 2*nodes + 1},
	}
	outcome, err := Attempt(t.Context(), s, s, Request{})
	if err != nil || !outcome.Rebuilt || len(outcome.Parts) != stranded {
		t.Fatalf("%d parts, rebuilt: %v, error: %v", len(outcome.Parts), outcome.Rebuilt, err)
	}
	for addr, n := range s.nodes {
		for _, r := range n.replicas {
			if isDead := r.Range%2 == 1; r.Sealed != isDead {
				t.Errorf("on %s, range %d is sealed: %v", addr, r.Range, r.Sealed)
			}
		}
	}
	const spanBytes = 120
	if sent := s.sentBytes.Load(); sent > 10*stranded*spanBytes {
		t.Errorf("the surveys took %d bytes, which is %d times the list of spans",
			sent, sent/(stranded*spanBytes))
	}
}
