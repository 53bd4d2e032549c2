package fastlane

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

var warmed byte

// Each message is sealed in both directions, by one of so many sessions that none stays in cache.
func BenchmarkColdSessions(b *testing.B) {
	sessions := make([]*Session, 100_000)
	for i := range sessions {
		sessions[i] = new(Session)
		sessions[i].in, sessions[i].out, _ = sealsFrom(make([]byte, 32))
	}
	for _, warms := range []bool{false, true} {
		b.Run(fmt.Sprint("a burst of 32, warmed ", warms), func(b *testing.B) {
			var burst [32]*Session
			packet := new(Packet)
			frame := Frame{Body: make([]byte, 16)}
			for b.Loop() {
				for i := range burst {
					burst[i] = sessions[rand.IntN(len(sessions))]
				}
				for i := 0; warms && i < len(burst); i++ {
					warmed |= burst[i].Warm()
				}
				for _, s := range burst {
					s.in.close(packet, frame)
					s.out.close(packet, frame)
				}
			}
		})
	}
}
