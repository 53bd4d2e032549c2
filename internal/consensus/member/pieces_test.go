package member

import (
	"bytes"
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestARepeatedAppendCrossesALossyLinkInPieces(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var sender pieceSender
	var joiner pieceJoiner
	for index := range uint64(2 * maxJoining) {
		m := &pb.Message{Index: new(index), Entries: []*pb.Entry{{}}}
		line := bytes.Repeat([]byte{'A' + byte(index)}, 6000)
		if len(sender.along(m, line)) > 0 {
			t.Fatal("an append that was not repeated has pieces")
		}
		arrived := 0
		for due := sender.along(m, line); len(due) > 0; due = sender.along(nil, nil) {
			for _, piece := range due {
				isLost := random.Float64() < 0.3 || len(piece) > fastlane.MaxDatagramBody
				if !isLost && bytes.Equal(joiner.join(piece), line) {
					arrived++
				}
			}
		}
		if arrived != 1 || len(joiner.messages) > maxJoining {
			t.Fatalf("an append arrived %d times, and %d are kept", arrived, len(joiner.messages))
		}
	}
}

func TestDamagedPiecesMakeNoMessage(t *testing.T) {
	for _, at := range []int{1, 2, 3, pieceHeaderBytes} {
		var joiner pieceJoiner
		pieces := cutIntoPieces(make([]byte, 3000))
		pieces[1][at] ^= 0xff
		for _, piece := range pieces {
			if joiner.join(piece) != nil {
				t.Errorf("a message with damage at byte %d was accepted", at)
			}
		}
	}
}

func TestMutantsOfPieces(t *testing.T) {
	for name, m := range map[string]mutant.Mutant{
		"rounds": {Old: "pieceRounds*len(s.pieces)", New: "len(s.pieces)", Says: "arrived 0 times"},
		"hash":   {Old: "sha256.Sum256(line) != message.hash", New: "false", Says: "was accepted"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.File = "internal/consensus/member/pieces.go"
			m.CaughtBy(t, "./internal/consensus/member", "TestARepeatedAppend|TestDamagedPieces")
		})
	}
}
