package safety

import (
	"bytes"
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// largestRequestBytes is just within what a port's gRPC server takes.
const largestRequestBytes = 16<<20 - 64

// encodedCodec sends a request that is already encoded, and ignores the answer.
type encodedCodec struct{}

func (encodedCodec) Marshal(request any) ([]byte, error) { return request.([]byte), nil }
func (encodedCodec) Unmarshal([]byte, any) error         { return nil }
func (encodedCodec) Name() string                        { return "proto" }

// callEncoded makes one unary call, once the node listens, and returns the call's outcome.
func callEncoded(
	t *testing.T, dialer port.Dialer, n *cluster.Node, method string, request []byte,
) error {
	labtest.Await(t, func() error { return knock(t, dialer, n) })
	conn, err := dialer.GRPC(n.Addr, grpc.WithDisableRetry())
	labtest.Must(t, err)
	defer conn.Close()
	raw := grpc.ForceCodec(encodedCodec{})
	return conn.Invoke(labtest.Context(t), method, request, nil, raw)
}

// withinFields puts a message into a field of another, for each field from the last to the first.
func withinFields(inner []byte, fields ...protowire.Number) []byte {
	for _, field := range slices.Backward(fields) {
		inner = protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), inner)
	}
	return inner
}

// selfNested is a valid message of about that size, which contains itself by way of the fields.
func selfNested(size int, fields ...protowire.Number) []byte {
	message := make([]byte, size)
	for start := size; ; {
		if start < 6*len(fields) {
			return message[start:]
		}
		for _, field := range slices.Backward(fields) {
			head := protowire.AppendTag(nil, field, protowire.BytesType)
			head = protowire.AppendVarint(head, uint64(size-start))
			start -= len(head)
			copy(message[start:], head)
		}
	}
}

// causeOfDeath returns why the node's process has exited, or "" if it still answers.
func causeOfDeath(t *testing.T, c *cluster.Cluster, n *cluster.Node) string {
	briefly, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if n.AwaitCrash(briefly) == nil {
		labtest.Await(t, func() error { return knock(t, c.Dialer(), n) })
		return ""
	}
	log, _ := os.ReadFile(n.LogPath())
	for line := range strings.Lines(string(log)) {
		if strings.HasPrefix(line, "fatal error:") || strings.HasPrefix(line, "panic:") {
			return strings.TrimSpace(line)
		}
	}
	return "it has exited"
}

// The code that gogo/protobuf generates has no limit on depth, and two messages that the servers
// decode contain themselves: etcd's TxnRequest and TiKV's LockInfo. A relay's certificate has the
// right to call neither method, and an admin's may call both.
func TestADeeplyNestedRequestKillsNoProcess(t *testing.T) {
	txn := func(size int) []byte { return selfNested(size, 2, 4) } // success, request_txn
	rawBatchPut := func(size int) []byte {
		return withinFields(selfNested(size, 12), 2, 1, 1) // pairs, error, locked
	}
	for name, size := range map[string]int{"control": 4 << 10, "nested": largestRequestBytes} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := labtest.Start(t, cluster.Config{TLS: true, Stores: 1})
			thieves := []port.Dialer{
				guest(t, c, trust.Relay, "thief"), guest(t, c, trust.Admin, "careless"),
			}
			try := func(n *cluster.Node, method string, request []byte) {
				for _, thief := range thieves {
					err := callEncoded(t, thief, n, method, request)
					t.Logf("%s at %s by %s: %v", method, n.Name, thief.Identity.Self(), err)
				}
				if why := causeOfDeath(t, c, n); why != "" {
					t.Errorf("one call of %s killed %s: %s", method, n.Name, why)
				}
			}
			try(c.Stores[0], "/tikvpb.Tikv/RawBatchPut", rawBatchPut(size))
			for _, n := range c.Members {
				try(n, "/etcdserverpb.KV/Txn", txn(size))
			}
		})
	}
}

// An empty element of a list takes two bytes in a request, and up to 200 once it is decoded.
func TestDecodingARequestTakesOnlySeveralTimesItsSize(t *testing.T) {
	t.Run("without the right", func(t *testing.T) {
		sendEmptyElements(t, trust.Relay, trust.Relay)
	})
	t.Run("with the right", func(t *testing.T) { sendEmptyElements(t, trust.Store, trust.Gateway) })
}

func sendEmptyElements(t *testing.T, atMember, atStore trust.Role) {
	const (
		requestMB = 8
		allowedMB = 20 * requestMB
	)
	empties := func(field protowire.Number) []byte {
		return bytes.Repeat(withinFields(nil, field), requestMB<<20/2)
	}
	c := labtest.Start(t, cluster.Config{TLS: true, Members: 1, Stores: 1})
	for _, target := range []struct {
		node          *cluster.Node
		role          trust.Role
		method        string
		control, list []byte
	}{
		{
			c.Members[0], atMember, "/pdpb.PD/ReportBatchSplit",
			withinFields(make([]byte, requestMB<<20), 2, 2), // regions, start_key
			empties(2),
		},
		{
			c.Stores[0], atStore, "/tikvpb.Tikv/RawBatchPut",
			withinFields(make([]byte, requestMB<<20), 2, 3), // pairs, value
			withinFields(empties(12), 2, 1, 1),              // pairs, error, locked
		},
	} {
		thief := guest(t, c, target.role, "thief-at-"+target.node.Name)
		for i, request := range [][]byte{target.control, target.list} {
			labtest.Await(t, func() error { return knock(t, thief, target.node) })
			before := peakMegabytes(t, target.node)
			err := callEncoded(t, thief, target.node, target.method, request)
			grown := peakMegabytes(t, target.node) - before
			kind := []string{"one long key", "empty elements"}[i]
			t.Logf("%s with %s: %d MB, %v", target.method, kind, grown, err)
			if grown > allowedMB {
				t.Errorf("one request of %d MB, of %s, made %s grow by %d MB",
					requestMB, kind, target.node.Name, grown)
			}
		}
	}
}
