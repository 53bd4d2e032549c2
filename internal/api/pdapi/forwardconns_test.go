package pdapi

import (
	"fmt"
	"testing"

	"github.com/ledgerline/meridian/internal/trust"
)

func TestAFleetSharesAFewConnectionsAndNobodyFillsTheCommonOne(t *testing.T) {
	const gateways = 1000
	choice := newConnChoice(trust.Caller{Role: trust.Member})
	calls := map[int]int{}
	var ends []func()
	for i := range gateways * 10 {
		number, done := choice.choose(trust.Caller{Role: trust.Gateway, Name: fmt.Sprint(i / 10)})
		calls[number]++
		ends = append(ends, done)
	}
	if common := calls[commonConn]; len(calls) != 1+extraConns || common != gateways*commonCalls {
		t.Errorf("%d connections were used, and the common one for %d calls", len(calls), common)
	}
	for _, done := range ends {
		done()
	}
	if len(choice.common) > 0 {
		t.Errorf("%d identities are remembered", len(choice.common))
	}
}
