package dev

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

func TestOnlyTheDashboardCanPressAButton(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Members: 1})
	member := c.Members[0]
	press := func(button, origin string) *httptest.ResponseRecorder {
		request := httptest.NewRequest(http.MethodPost, "/"+button,
			strings.NewReader(fmt.Sprintf("[%q]", member.Addr)))
		answer := httptest.NewRecorder()
		request.Header.Set("Origin", origin)
		buttons{c}.handler().ServeHTTP(answer, request)
		return answer
	}
	for _, origin := range []string{
		"",
		"null",
		"http://example.com",
		"http://127.0.0.1:1",
		"http://" + member.Addr + ".example.com",
	} {
		answer := press("kill", origin)
		if answer.Code != http.StatusForbidden || !member.Running() {
			t.Fatalf("a page from %q got %d", origin, answer.Code)
		}
	}
	for _, step := range [][2]string{
		{"freeze", "frozen"},
		{"revive", "running"},
		{"kill", "dead"},
		{"revive", "running"},
	} {
		answer := press(step[0], "http://"+member.Addr)
		if !strings.Contains(answer.Body.String(), step[1]) {
			t.Fatalf("after %s: %s", step[0], answer.Body)
		}
	}
}
