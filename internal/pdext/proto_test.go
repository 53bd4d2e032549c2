package pdext

import (
	"encoding/binary"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/notary"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// documentedFields returns "Message.number" for each field in the .proto file.
func documentedFields(t *testing.T) (fields []string) {
	text, err := os.ReadFile("../../docs/extensions.proto")
	if err != nil {
		t.Fatal(err)
	}
	declaration := regexp.MustCompile(`(?m)^message (\w+) \{|^  \w[\w ]+ = (\d+);`)
	var message string
	for _, match := range declaration.FindAllStringSubmatch(string(text), -1) {
		if match[1] != "" {
			message = match[1]
		} else {
			fields = append(fields, message+"."+match[2])
		}
	}
	return slices.Sorted(slices.Values(fields))
}

// extendedMessages has every extension set, each by the function that ships.
func extendedMessages() []any {
	request := new(pdpb.RequestHeader)
	response := new(pdpb.ResponseHeader)
	protocol.SetKnownFence(request, leadership.Fence{})
	protocol.MarkUnchecked(request)
	AskForBound(request)
	protocol.SetFence(response, leadership.Fence{})
	protocol.AddFounding(response, 2)
	joining := new(metapb.Store)
	held := new(metapb.Store)
	protocol.SetJoin(joining, protocol.Join{})
	protocol.AddAbilities(joining, protocol.AllAbilities)
	protocol.AddTakenIn(joining, 1)
	protocol.AddRetired(joining)
	protocol.AddFencedBy(joining, 2)
	protocol.SetHolder(held, "name")
	protocol.SetAccountedIn(held, 1)
	protocol.MarkShutOut(held)
	heartbeat := wholeHeartbeat.Encode(nil)
	var command, questions, differing, demand, receipt, wanted pdpb.RegionHeartbeatResponse
	protocol.SetCopyRate(&command, 1)
	protocol.LimitCopy(&command, 1, 1)
	protocol.SetCorroborationRequests(&questions, nil)
	protocol.SetDiffering(&differing, rangemap.BucketSet{})
	protocol.InviteItems(&differing)
	var unconfirmed pdpb.RegionHeartbeatResponse
	protocol.SetUnconfirmed(&unconfirmed, nil)
	protocol.DemandChecks(&demand)
	protocol.SetReceipt(&receipt, 1)
	protocol.SetWanted(&wanted, nil)
	holding := AppendHolding(nil, Holding{})
	lockReport := new(pdpb.GetGCSafePointRequest)
	clearance := new(pdpb.GetGCSafePointResponse)
	protocol.SetLockReport(lockReport, protocol.LockReport{})
	protocol.SetClearance(clearance, protocol.Clearance{Resolves: true})
	probe := new(pdpb.GetStoreRequest)
	notarized := new(pdpb.GetStoreResponse)
	SetNotaryProbe(probe, notary.Probe{})
	SetNotaryAnswer(notarized, notary.Answer{})
	toPin := new(pdpb.GetStoreRequest)
	pinned := new(pdpb.GetStoreResponse)
	SetRoutesToPin(toPin, nil)
	SetPins(pinned, Pins{})
	notarized.XXX_unrecognized = AppendKnownRebuild(notarized.XXX_unrecognized, 1)
	changes := &pdpb.GetAllStoresResponse{XXX_unrecognized: protocol.AppendListVersion(nil,
		protocol.ListVersion{})}
	protocol.MarkOnlyChanges(changes)
	return []any{
		changes,
		&pdpb.GetAllStoresRequest{XXX_unrecognized: protocol.AppendListVersion(nil,
			protocol.ListVersion{})},
		probe,
		notarized,
		lockReport,
		clearance,
		request,
		response,
		joining,
		held,
		wholeRegistration.Encode(nil),
		&pdpb.PutStoreResponse{XXX_unrecognized: wholeRegistrationReply.Encode()},
		heartbeat,
		heartbeat.Stats,
		&command,
		&questions,
		&differing,
		&pdpb.GetStoreResponse{XXX_unrecognized: holding},
		&pdpb.GetStoreResponse{XXX_unrecognized: AppendCommonWitnesses(nil, []uint64{3})},
		&pdpb.StoreHeartbeatResponse{XXX_unrecognized: wholeReply.Encode()},
		protocol.AskForReceipt(protocol.PackAnswers(nil, 1, nil), 1),
		&receipt,
		&wanted,
		protocol.PackConfirmation(nil, nil),
		protocol.PackDigest(nil, 1, new(rangemap.Digest)),
		protocol.PackItems(nil, 1, new(rangemap.Itemized)),
		protocol.PackUnheard(nil, 1, nil),
		&unconfirmed,
		&demand, toPin, pinned,
	}
}

// declaredFields counts the package's constants whose names end in Field.
func declaredFields(t *testing.T) (count int) {
	names, _ := filepath.Glob("*.go")
	shared, _ := filepath.Glob("../../nodekit/protocol/*.go")
	for _, name := range append(names, shared...) {
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		ast.Inspect(file, func(node ast.Node) bool {
			spec, ok := node.(*ast.ValueSpec)
			if ok && strings.HasSuffix(spec.Names[0].Name, "Field") {
				count++
			}
			return true
		})
	}
	return count
}

func TestTheProtoFileHasEveryFieldAndNoOther(t *testing.T) {
	sent := map[string]bool{}
	numbers := map[protowire.Number]bool{}
	for _, message := range extendedMessages() {
		value := reflect.ValueOf(message).Elem()
		for rest := value.FieldByName("XXX_unrecognized").Bytes(); len(rest) > 0; {
			number, kind, size := protowire.ConsumeField(rest)
			if size < 0 || kind != protowire.BytesType {
				t.Fatalf("field %d of %T is not length-delimited", number, message)
			}
			sent[fmt.Sprintf("%s.%d", value.Type().Name(), number)] = true
			numbers[number] = true
			rest = rest[size:]
		}
	}
	if declared := declaredFields(t); declared != len(numbers) {
		t.Errorf("extendedMessages sets %d fields, and the package declares %d",
			len(numbers), declared)
	}
	inCode := slices.Sorted(maps.Keys(sent))
	if documented := documentedFields(t); !slices.Equal(inCode, documented) {
		t.Errorf("the code sends\n%v\nand docs/extensions.proto has\n%v", inCode, documented)
	}
}

// The expected bytes are built from the words of the .proto file, as another node would build them.
func TestRangesAreEncodedAndHashedAsDocumented(t *testing.T) {
	r := rangemap.Range{
		ID:     9,
		Epoch:  rangemap.Epoch{Version: 2, ConfVer: 3},
		Term:   4,
		Leader: 5,
		Bytes:  96_000_000,
		Start:  []byte("a"),
		End:    []byte("b"),
		Load:   rangemap.Load{ReadBytes: 10, WriteBytes: 11, ReadKeys: 12, WriteKeys: 13},
		Replicas: []rangemap.Replica{
			{ID: 6, Node: 5},
			{ID: 7, Node: 8, Learner: true, DownSeconds: 20},
		},
	}
	varints := func(numbers ...uint64) (b []byte) {
		for _, n := range numbers {
			b = binary.AppendUvarint(b, n)
		}
		return b
	}
	encoded := varints(9, 2, 3, 4, 5, 96_000_000, 10, 11, 12, 13, 1, 'a', 1, 'b', 2, 6,
		5, 0, 7, 8, 20<<2|1)
	if got := r.Append(nil); !slices.Equal(got, encoded) {
		t.Errorf("the range is encoded as %v, and not %v", got, encoded)
	}
	const bucket = 9 * 0x9E3779B97F4A7C15 % (1 << 64) >> 56
	want := rangemap.Digest{
		DownSeconds: map[rangemap.NodeID]uint32{8: 20},
		Learners:    []rangemap.Learner{{Range: 9, Node: 8}},
	}
	want.Sums[bucket] = xxhash.Sum64(varints(9, 2, 3, 4, 5, 45<<21, 1, 'a', 1, 'b', 6,
		5, 0, 7, 8, 1<<2|1))
	var digest rangemap.Digest
	digest.Add(&r)
	_, got, err := protocol.DigestOf(protocol.PackDigest(nil, 1, &digest))
	if err != nil || !reflect.DeepEqual(*got, want) {
		t.Errorf("the digest is %+v (%v)", got, err)
	}
}
