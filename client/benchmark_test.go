package client_test

import (
	"testing"

	"github.com/ledgerline/meridian/client"
)

// BenchmarkTimestamp times one caller. To time it against a real cluster, and with datagrams, set
// MERIDIAN_EXAMPLE_MEMBERS.
func BenchmarkTimestamp(b *testing.B) {
	ctx := b.Context()
	c, err := client.Dial(ctx, members)
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	b.ReportAllocs()
	for b.Loop() {
		if _, err := c.Timestamp(ctx); err != nil {
			b.Fatal(err)
		}
	}
}
