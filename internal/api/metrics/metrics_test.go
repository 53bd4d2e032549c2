package metrics

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
)

func TestUnreadScrapesKeepNobodyFromScraping(t *testing.T) {
	p, err := port.Listen("127.0.0.1:0", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	moreThanSocketsTake := Source(func(s Sheet) {
		for i := range 100 {
			s.Gauge("long", "It is long.", 1, "label", fmt.Sprint(i, strings.Repeat("x", 1e5)))
		}
	})
	go port.NewHTTPServer(NewMux(nil, moreThanSocketsTake)).Serve(p.HTTP())
	go p.Serve()

	for i := range 2 * maxScrapes {
		conn, err := port.Dialer{Machine: machine.Real()}.Dial(t.Context(), p.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		io.WriteString(conn, "GET /metrics HTTP/1.1\r\nHost: a\r\n\r\n")
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil || answer.StatusCode != http.StatusOK {
			t.Fatalf("after %d unread scrapes, the next got %v, %v", i, answer, err)
		}
	}
}
