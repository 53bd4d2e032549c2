package store

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/eraftpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

var sampleShape = rangedesc.Descriptor{Region: &metapb.Region{
	Id:          1,
	RegionEpoch: &metapb.RegionEpoch{},
	Peers:       []*metapb.Peer{{Id: 2, StoreId: 1}, {Id: 3, StoreId: 2}},
}}

func FuzzMessage(f *testing.F) {
	f.Add(wire.Message{
		Kind:  wire.KindRaft,
		Range: 1,
		From:  2,
		To:    3,
		Body:  []byte{8, 3, 16, 3, 24, 2, 32, 1},
	}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := wire.DecodeMessage(data)
		if err != nil {
			return
		}
		if again, err := wire.DecodeMessage(m.Encode()); err != nil ||
			!bytes.Equal(again.Encode(), m.Encode()) {
			t.Fatalf("%+v came back as %+v, %v", m, again, err)
		}
		_, _ = decodeRaft(m)
	})
}

func FuzzProposal(f *testing.F) {
	f.Add(wire.Proposal{ID: 1, Write: anyWrite([]byte("k"))}.Encode())
	f.Add(wire.Proposal{
		Change: &rangedesc.Change{
			Kind:   rangedesc.Split,
			Pieces: []rangedesc.Piece{{Start: []byte("m"), ID: 4, PeerIDs: []uint64{5, 6}}},
		},
	}.Encode())
	f.Add(wire.Proposal{
		Change: &rangedesc.Change{
			Kind:  rangedesc.Freeze,
			Merge: &rangedesc.Merge{Source: sampleShape.Region, Target: 9},
		},
	}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := wire.DecodeProposal(data); err == nil && p.Change != nil {
			checkChange(t, *p.Change)
		}
	})
}

func FuzzDescriptorAndManifest(f *testing.F) {
	f.Add(wire.EncodeJSON(sampleShape))
	f.Add(wire.EncodeJSON(manifest{
		Descriptor:  sampleShape,
		Index:       1,
		Term:        1,
		SenderTerm:  1,
		RecipientID: 2,
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := decodeDescriptor(data); err == nil {
			widestSpan(s)
		}
		if m, err := decodeManifest(data, 1); err == nil && m.Descriptor.PeerOn(1) == nil {
			t.Fatalf("%s is for another node", data)
		}
	})
}

func FuzzChunk(f *testing.F) {
	f.Add([]byte("\x05\x01\x02cvv"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var staged pebble.Batch
		_, _ = stageChunk(data, []byte("b"), []byte("d"), &staged)
		for pairs := staged.Reader(); len(pairs) > 0; {
			if _, key, _, _, _ := pairs.Next(); string(key) < "b" || string(key) >= "d" {
				t.Fatalf("key %q is outside the range", key)
			}
		}
	})
}

func FuzzBetween(f *testing.F) {
	f.Add([]byte(""), []byte("k1"))
	f.Add([]byte("k1"), []byte("k2"))
	f.Fuzz(func(t *testing.T, low, high []byte) {
		if bytes.Compare(low, bytes.TrimRight(high, "\x00")) >= 0 {
			return
		}
		start := keycodec.Encode(low)
		end := keycodec.Encode(high)
		middle := between(start, end)
		if bytes.Compare(start, middle) >= 0 || bytes.Compare(middle, end) >= 0 {
			t.Fatalf("%q is not between %q and %q", middle, start, end)
		}
	})
}

// Whatever the coordinator commands or a neighbour offers, a range either refuses or takes a
// descriptor that can be loaded.
func FuzzCommandAndOffer(f *testing.F) {
	learner := &pdpb.ChangePeer{
		Peer:       &metapb.Peer{Id: 4, StoreId: 3},
		ChangeType: eraftpb.ConfChangeType_AddLearnerNode,
	}
	command := &pdpb.RegionHeartbeatResponse{
		Header:      new(pdpb.ResponseHeader),
		RegionEpoch: sampleShape.Region.RegionEpoch,
		ChangePeer:  learner,
	}
	protocol.SetFence(command.Header, leadership.Fence{Generation: 1, Term: 2})
	protocol.SetCopyRate(command, 1000)
	encoded, _ := command.Marshal()
	f.Add(encoded)
	f.Add(wire.EncodeJSON(offer{
		Source:      sampleShape.Region,
		TargetEpoch: sampleShape.Region.RegionEpoch,
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var command pdpb.RegionHeartbeatResponse
		var o offer
		if json.Unmarshal(data, &o) == nil {
			checkChange(t, o.change())
		}
		if command.Unmarshal(data) == nil && stepOf(&command) != nil {
			protocol.FenceOf(command.Header)
			protocol.ExceedsCopyLimits(&command, 1, 1)
			checkChange(t, stepOf(&command).change)
		}
	})
}

func checkChange(t *testing.T, change rangedesc.Change) {
	descriptors, _ := sampleShape.After(change, 7)
	for _, s := range descriptors {
		if _, err := decodeDescriptor(wire.EncodeJSON(s)); err != nil {
			t.Fatalf("%+v led to a descriptor that cannot be loaded: %v", change, err)
		}
	}
}

// Whatever one of its records holds, the disk is read or said to be damaged.
func FuzzDisk(f *testing.F) {
	r := &replica{Descriptor: sampleShape, progress: initialProgress(2, mvcc.Watermarks{})}
	r.Last++
	keys := [][]byte{
		engine.Key(engine.KeyIdentity), engine.Key(engine.KeyFence),
		engine.Key(engine.KeyDescriptor, 1), engine.Key(engine.KeyProgress, 1),
		engine.Key(engine.KeyLog, 1, r.Last),
	}
	sound := [][]byte{
		wire.EncodeJSON(identity{Cluster: 7, Node: 1}),
		{1, 2},
		wire.EncodeJSON(sampleShape),
		wire.AppendNumbers(nil, r.numbers()...),
		{16, 1, 24, 2},
	}
	for i, value := range sound {
		f.Add(uint8(i), value)
	}
	d, err := engine.Open(vfs.NewMem(), "/")
	if err != nil {
		f.Fatal(err)
	}
	defer d.Close()
	f.Fuzz(func(t *testing.T, which uint8, value []byte) {
		d.Err = nil
		for i := range keys {
			d.Set(keys[i], sound[i])
		}
		i := int(which) % len(keys)
		d.Set(keys[i], value)
		if err := d.Commit(); err != nil {
			t.Fatal(err)
		}
		_, err := (&recoveryReader{db: d.DB}).read()
		r.loadLog(d)
		if bytes.Equal(value, sound[i]) && (err != nil || d.Err != nil) {
			t.Fatalf("a sound disk is refused: %v, %v", err, d.Err)
		}
	})
}
