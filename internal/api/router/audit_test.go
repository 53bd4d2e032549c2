package router

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/audit/audittest"
)

func post(body string, act func()) (status int) {
	answer := httptest.NewRecorder()
	Answer(func(*http.Request) (any, error) {
		act()
		return nil, nil
	}).ServeHTTP(answer, httptest.NewRequest("POST", "/api/settings", strings.NewReader(body)))
	return answer.Code
}

func TestNoPaddingKeepsARequestOutOfTheAuditLog(t *testing.T) {
	spaces := strings.Repeat(" ", 100_000)
	for name, body := range map[string]string{
		"spaces before":  spaces + `{"name":"ann"}`,
		"spaces between": `{"name":` + spaces + `"ann"}`,
		"a long value":   `{"key":"` + strings.Repeat("é", 100_000) + `","name":"ann"}`,
		"escapes":        `{"n\u0061me":"\u0061nn"}`,
	} {
		t.Run(name, func(t *testing.T) {
			log := audittest.Capture(t)
			var before string
			post(body, func() { before = log.String() })
			if !strings.Contains(before, `\"name\":\"ann\"`) ||
				strings.Count(before, "é") != strings.Count(body, "é") {
				t.Errorf("before the action, the log had only %.200q", before)
			}
		})
	}
}

func TestAnActionIsRefusedIfItsLineCannotBeWritten(t *testing.T) {
	audittest.Capture(t).Close()
	if status := post("{}", func() { t.Error("it was done") }); status != http.StatusConflict {
		t.Errorf("the status is %d", status)
	}
}
