package placement_test

import (
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// Version 0.1.0 could split a range at any key that fitted in a request.
func TestARangeWithAHugeBoundGetsARoute(t *testing.T) {
	knownbug.Expect(t, "huge-bound", "has a bound longer than")
	a := newGroup(t).members[0]
	a.tell(report(100, "", "g", 3, 1))
	// The stream is in order, and the second report is always rejected.
	huge := strings.Repeat("p", 1<<20)
	stream := a.send(report(200, "g", huge, 3, 1), report(300, "z", "y", 3, 1))
	rejection, err := stream.Recv()
	labtest.Must(t, err)
	if why := rejection.Header.Error.GetMessage(); !strings.Contains(why, "inverted bounds") {
		t.Fatalf("the report was rejected: %.200s", why)
	}
	want(t, "the route", a.route("h").GetId(), 200)
}
