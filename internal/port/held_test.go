package port

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/trust/trusttest"
)

func TestAnOrdinaryRequestIsChargedAtItsDecodedSize(t *testing.T) {
	// Each range takes 24 bytes to send, and over 100 to keep.
	const ranges = 10_000
	request := new(pdpb.ReportBatchSplitRequest)
	for range ranges {
		request.Regions = append(request.Regions, &metapb.Region{StartKey: make([]byte, 20)})
	}
	encoded, err := request.Marshal()
	must(t, err)
	watcher, begin := watchCharges(t)
	must(t, begin("ReportBatchSplit", encoded).CloseSend())
	if charged := <-watcher.charged; charged < 100*ranges {
		t.Errorf("%d ranges were charged %d bytes", ranges, charged)
	}
}

func TestAnAnswerTakesNoMoreThanItsLength(t *testing.T) {
	answer := &metapb.Region{StartKey: make([]byte, 260<<10)}
	encoded, err := newLimitedCodec().Marshal(answer)
	must(t, err)
	if held := cap(encoded[0].ReadOnlyData()); held > answer.Size()*11/10 {
		t.Errorf("an answer of %d bytes holds %d", answer.Size(), held)
	}
}

func TestAnAnswerIsChargedUntilItsLastByteHasLeft(t *testing.T) {
	var unsent unsentAnswers
	for _, length := range []int64{1000, 10, 100} {
		unsent.add(length)
	}
	for _, step := range []struct{ left, held int64 }{{999, 1110}, {12, 100}, {98, 100}, {1, 0}} {
		unsent.leave(step.left)
		if unsent.heldBytes != step.held {
			t.Fatalf("%d bytes are charged, not %d", unsent.heldBytes, step.held)
		}
	}
}

func TestAnUnfinishedHTTPRequestIsCharged(t *testing.T) {
	const start = "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 200000\r\n"
	var lines strings.Builder
	for i := range 8000 {
		fmt.Fprintf(&lines, "%d:\r\n", i)
	}
	for name, c := range map[string]struct {
		sent      string
		heldBytes int64
	}{
		"amid its headers": {start + lines.String(), 700_000},
		"before its body":  {start + lines.String() + "\r\n", 700_000},
		"amid its body":    {start + "\r\n" + strings.Repeat("x", 150_000), 150_000},
	} {
		t.Run(name, func(t *testing.T) {
			ca := trusttest.New(t)
			p := echoServer(t, ca.Identity(trust.Member, "a"), 1)
			dialer := Dialer{Machine: machine.Real(), Identity: ca.Identity(trust.Gateway, "g")}
			conn, err := dialer.Dial(t.Context(), p.Addr().String())
			must(t, err)
			defer conn.Close()
			_, err = io.WriteString(conn, c.sent)
			must(t, err)
			eventually(t, "the request is charged", func() bool {
				_, bytes := p.holdings()
				return bytes >= c.heldBytes
			})
		})
	}
}

// The connection carries several times what it may hold at once.
func TestHTTPRequestsThatAreAnsweredHoldNothing(t *testing.T) {
	p := echoServer(t, nil, 1)
	client := http.Client{Transport: Dialer{Machine: machine.Real()}.HTTP()}
	for range 50 {
		body := strings.NewReader(strings.Repeat("\n", 200_000))
		answer, err := client.Post("http://"+p.Addr().String(), "text/plain", body)
		must(t, err)
		_, err = io.Copy(io.Discard, answer.Body)
		must(t, err)
	}
	eventually(t, "the charges are given back", func() bool {
		_, bytes := p.holdings()
		return bytes == 0
	})
}
