package groupsim

import (
	"testing"
	"time"
)

// The leader's disk hangs, so it hands over after 0.4 s. A second fault must not stop timestamps
// for as long as that election takes.
func TestTimestampsGoOnWhileALeaderWithAHungDiskIsReplaced(t *testing.T) {
	for name, fault := range map[string]func(b, c *Member){
		"slow disks": func(b, c *Member) {
			b.DiskTime = 400 * time.Millisecond
			c.DiskTime = 300 * time.Millisecond
		},
		"a restart": func(b, _ *Member) {
			b.Crash()
			b.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			for after := range 8 {
				play(t, 3, func(s scene) {
					a, b, c := s.three()
					s.RelayWaited = func(waited time.Duration) {
						if waited > 300*time.Millisecond {
							t.Fatalf("a request has waited for %v", waited)
						}
					}
					a.HangDisk(true)
					s.Run(time.Duration(after) * 80 * time.Millisecond)
					fault(b, c)
					s.Run(2 * time.Second)
				})
			}
		})
	}
}
