package httpjson

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

type request struct {
	Nodes   []int             `json:"nodes"`
	Require map[string]string `json:"require"`
	For     time.Duration     `json:"for_ns"`
}

func decode(body string) (request, error) {
	return Decode[request](httptest.NewRequest("POST", "/", strings.NewReader(body)))
}

func TestNoPartOfARequestIsSilentlyDropped(t *testing.T) {
	for body, cause := range map[string]string{
		`{"require": {"zone": "east", "zone": "west"}}`: `"zone"`,
		`{"nodes": [1], "nodes": [2]}`:                  `"nodes"`,
		`{"nodes": [1], "Nodes": [2]}`:                  `"Nodes"`,
		`{"nodes": [1]} {"nodes": [2]}`:                 "after top-level value",
		`{"node": [1]}`:                                 `"node"`,
	} {
		_, err := decode(body)
		if StatusOf(err) != http.StatusBadRequest || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s gives %v, and should be refused for %s", body, err, cause)
		}
	}
	if got, err := decode(` {"Nodes": [1], "for_ns": 5}` + "\n"); err != nil || got.For != 5 {
		t.Errorf("a sound request gives %+v, %v", got, err)
	}
	if _, err := decode("\n"); err != nil {
		t.Errorf("an empty request gives %v", err)
	}
}
