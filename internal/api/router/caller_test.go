package router

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ledgerline/meridian/internal/trust"
)

func TestAForwardedRequestNamesTheCertificateThatWasShown(t *testing.T) {
	shown := trust.Credential{
		Caller: trust.Caller{Role: trust.Admin, Name: "bob"}, Serial: "serial/1f@00",
	}
	ctx := trust.WithCredential(t.Context(), shown)
	asked := httptest.NewRequestWithContext(ctx, http.MethodPost, "/api/pause", nil)
	asked.Header.Set(serialHeader, "serial/20@00")
	forwarded := asked.Clone(ctx)
	setOriginalCaller(asked, forwarded)
	if told := forwarded.Header.Values(serialHeader); len(told) != 1 || told[0] != "serial/1f@00" {
		t.Errorf("the leader is told of %q", told)
	}
}
