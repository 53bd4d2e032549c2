package admin

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"
)

// canned answers every request alike.
type canned struct {
	status int
	body   []byte
}

func (c canned) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: c.status, Body: io.NopCloser(bytes.NewReader(c.body))}, nil
}

// Whatever members answer, each other or the command line, it is either an error in words or can be judged.
func FuzzAnswers(f *testing.F) {
	f.Add(200, []byte(`{"members":[{"name":"a","status":{"name":"a","leader":"a","standing":"current","members":[{"name":"a"}]}}],"census":{"ailing":{"silent":[1]},"short":2}}`))
	f.Add(409, []byte(`{"error":"refused"}`))
	f.Add(400, []byte("this cluster uses mutual TLS"))
	f.Fuzz(func(t *testing.T, status int, body []byte) {
		var o Overview
		err := exchange(t.Context(), canned{status, body}, http.MethodGet, "a:1", "/", nil, &o)
		if err != nil && err.Error() == "" || err == nil && status != http.StatusOK {
			t.Fatalf("status %d led to the error %q", status, err)
		}
		o.findLeader()
		if o.judge(time.Time{}); o.Summary == "" {
			t.Fatal("no summary")
		}
	})
}
