package groupsim

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// store has whoever leads store a record of random bytes.
func (w *World) store(key string, size int) {
	value := make([]byte, size)
	for i := range value {
		value[i] = byte(w.random.Uint32())
	}
	if m := w.Leader(); m != nil {
		m.Do(func(n *leadership.Node, now leadership.Time) {
			_ = n.Propose(now, m.serving.Fence().Term, 0, 0, map[string][]byte{key: value})
		})
	}
}

// storeLargeState stores 1 MB, in records that are empty, small, and larger than any piece.
func (s scene) storeLargeState() map[string][]byte {
	for i := range 100 {
		s.store(fmt.Sprint("small/", i), 140*i)
	}
	s.store("large", 300_000)
	s.Run(100 * time.Millisecond)
	return s.Leader().node.State().Records
}

// outrunTheLog commits so many entries that a member which misses them needs a snapshot.
func (s scene) outrunTheLog() {
	for range 1300 {
		s.store("counter", 1)
	}
}

func (s scene) mustAllHave(records map[string][]byte, within time.Duration) {
	s.t.Helper()
	for _, m := range s.Members {
		hasThem := func() bool {
			if m.node == nil {
				s.t.Fatalf("%s has stopped: %v", m.name, s.Violations())
			}
			has := maps.Clone(m.node.State().Records)
			delete(has, "counter")
			return m.Status().DiskState == leadership.Verified &&
				maps.EqualFunc(has, records, bytes.Equal)
		}
		for end := s.Now() + within; !hasThem(); s.Run(100 * time.Millisecond) {
			if s.Now() > end {
				s.t.Fatalf("%s has not caught up within %v: %s", m.name, within, m.Status().Waiting)
			}
		}
	}
}

// In each case the state must cross a link that takes seconds to carry it, and must do so once.
func TestALargeStateTravelsOnceAndInPieces(t *testing.T) {
	cases := map[string]func(s scene, a, b, c *Member){
		"a reboot":    func(s scene, _, _, c *Member) { s.powerCut(c) },
		"a power cut": func(s scene, a, b, c *Member) { s.powerCut(a, b, c) },
		"a power cut that empties the proposer's disk": func(s scene, a, b, c *Member) {
			a.PutBackDisk(leadership.Log{})
			s.powerCut(a, b, c)
		},
		"a snapshot": func(s scene, _, _, c *Member) {
			rate := s.BitsPerSecond
			s.BitsPerSecond = 0
			c.Kill()
			s.outrunTheLog()
			s.Run(100 * time.Millisecond)
			s.BitsPerSecond = rate
			c.Start()
		},
		"a restore": func(s scene, a, b, c *Member) {
			restored := s.successor(a)
			// The plan has added these.
			delete(restored.Records, "placement/route-purge")
			delete(restored.Records, "placement/deletions-held")
			b.PutBackDisk(leadership.Founding(restored))
			a.PutBackDisk(leadership.Log{})
			c.PutBackDisk(leadership.Log{})
			s.powerCut(a, b, c)
		},
	}
	for name, fault := range cases {
		for _, blocksUDP := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, UDP blocked: %v", name, blocksUDP), func(t *testing.T) {
				t.Parallel()
				play(t, 3, func(s scene) {
					a, b, c := s.three()
					records := s.storeLargeState()
					s.BitsPerSecond = 4e6
					s.BlocksUDP = blocksUDP
					fault(s, a, b, c)
					s.mustAllHave(records, 15*time.Second)
					s.mustServe(time.Second)
					// A restore sends it twice: as the founding log, and as the admission.
					for link, wire := range s.wires {
						if wire.largest > 50_000 || wire.bytes > 4_000_000 {
							t.Errorf("%s sent %s %d bytes, and %d in one message",
								link[0].name, link[1].name, wire.bytes, wire.largest)
						}
					}
				})
			})
		}
	}
}

// Evidence does not fit into a datagram in a group of five, and here takes longer than the time
// between two pings.
func TestALargeStateTravelsOverAVerySlowLink(t *testing.T) {
	play(t, 5, func(s scene) {
		s.store("large", 20_000)
		s.Run(100 * time.Millisecond)
		records := s.Leader().node.State().Records
		s.BitsPerSecond = 150e3
		s.Quiet = true
		s.powerCut(s.Members...)
		s.mustAllHave(records, 30*time.Second)
	})
}

// Without c there is no majority then, so the group waits until c has begun again.
func TestAnAdmissionIsFetchedFromAnotherMemberIfItsSenderDies(t *testing.T) {
	play(t, 3, func(s scene) {
		_, _, c := s.three()
		s.storeLargeState()
		s.BitsPerSecond = 50e6
		var sender *Member
		s.loses = func(from, _ *Member, message leadership.Message) bool {
			if sender == nil && message.Piece != nil && message.Piece.At.Record > 50 {
				sender = from
			}
			return false
		}
		s.powerCut(c)
		if !s.RunUntil(time.Second, func() bool { return sender != nil }) {
			t.Fatal("c fetches nothing")
		}
		sender.Kill()
		s.Run(100 * time.Millisecond)
		s.mustServe(1500 * time.Millisecond)
	})
}

func TestAFollowerCatchesUpThoughTheLogIsCompactedDuringEachTransfer(t *testing.T) {
	s := scene{New(0, 3), t}
	s.mustServe(time.Second)
	_, _, c := s.three()
	s.storeLargeState()
	c.Kill()
	s.outrunTheLog()
	s.Run(100 * time.Millisecond)
	s.BitsPerSecond = 2e6
	c.Start()
	behind := s.Leader().node.State().Index
	for range 3000 {
		s.store("counter", 1)
		s.store("counter", 1)
		s.Run(5 * time.Millisecond)
	}
	if lag := s.Leader().node.State().Index - c.node.State().Index; lag > 1000 {
		t.Fatalf("c was %d entries behind, and after 15 s is %d behind", behind, lag)
	}
}

func TestALargeEntryIsNotSentAgainForEachHeartbeat(t *testing.T) {
	play(t, 3, func(s scene) {
		a, _, c := s.three()
		s.BitsPerSecond = 10e6
		s.store("large", 100_000)
		s.Run(2 * time.Second)
		s.mustAllHave(a.node.State().Records, 0)
		if sent := s.wires[[2]*host{&a.host, &c.host}]; sent.bytes > 5*sent.largest {
			t.Fatalf("%d bytes were sent for an entry of %d", sent.bytes, sent.largest)
		}
	})
}

// These are hard storms in which every state travels in pieces, over links of a limited speed. The
// checker compares the members' records at every index.
func TestALargeStateOutlastsHardStorms(t *testing.T) {
	eachSeed(t, *seeds/80, func(seed uint64, trace io.Writer) []string {
		s := newHardStorm(seed, trace)
		s.BitsPerSecond = pick(s.World, 5e6, 50e6, 1e9)
		s.BlocksUDP = s.random.IntN(4) == 0
		var keepStoring func()
		keepStoring = func() {
			s.store(fmt.Sprint(s.random.IntN(12)), pick(s.World, 0, 100, 3000, 12_000))
			if !s.calm && s.random.IntN(100) == 0 {
				scene{World: s.World}.outrunTheLog()
			}
			s.after(s.upTo(300*time.Millisecond), keepStoring)
		}
		keepStoring()
		s.run()
		return s.Violations()
	})
}
