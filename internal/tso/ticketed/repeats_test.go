package ticketed

import (
	"bytes"
	"net/netip"
	"testing"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestOnlyAnOpenThatWasQueuedBeforeItsTwinsAnswerIsARepeat(t *testing.T) {
	var r Repeats
	isRepeat := func(ticket byte, port uint16) bool {
		open := fastlane.Frame{Body: bytes.Repeat([]byte{ticket}, 100)}
		return r.IsRepeat(open, netip.AddrPortFrom(netip.IPv6Loopback(), port), longQueue)
	}
	isRepeat(1, 1)
	if isRepeat(1, 1) {
		t.Error("an Open that was refused has shut out the next")
	}
	r.NoteAnswered(longQueue)
	if isRepeat(2, 1) || isRepeat(1, 2) {
		t.Error("another ticket or another flow is shut out")
	}
	for range longQueue - 2 {
		if !isRepeat(1, 1) {
			t.Fatal("a repeat opens a session")
		}
	}
	if isRepeat(1, 1) {
		t.Error("a gateway whose answer was lost is shut out")
	}
	r.NoteAnswered(1)
	if isRepeat(1, 1) {
		t.Error("in a short queue, a second link with the same ticket is shut out")
	}
}

func TestRepeatsThatShutOutTooMuchAreCaught(t *testing.T) {
	for says, edit := range map[string]mutant.Edit{
		"answer was lost": {Old: "r.taken + behind", New: "r.taken + 2*behind"},
		"another flow":    {Old: "sender{from,", New: "sender{netip.AddrPort{},"},
	} {
		edit.File = "internal/tso/ticketed/repeats.go"
		mutant.Caught(t, "./internal/tso/ticketed", "^TestOnlyAnOpen", says, edit)
	}
}
