package groupsim

import (
	"reflect"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

// restartBehindACut stops two members of three, and later starts them where they cannot
// reach the third. It returns the disks on which they have started.
func restartBehindACut(s scene, meanwhile func(third *Member)) []leadership.Log {
	a, b, c := s.three()
	a.Kill()
	b.Kill()
	s.Run(5 * time.Second)
	meanwhile(c)
	disks := []leadership.Log{a.SaveDisk(), b.SaveDisk()}
	s.Isolate(a, b)
	a.Start()
	b.Start()
	return disks
}

func (s scene) callTheOthersLost(survivor *Member) {
	if err := s.outcomeOf(recoveryRun{asked: survivor}); err != nil {
		s.t.Fatal(err)
	}
	s.mustServe(5 * time.Second)
}

// The operator has said that the two will never start on their disks, and there is no roll.
func TestMembersThatWereCalledLostDoNotServeAgain(t *testing.T) {
	knownbug.Expect(t, "lost-members-serve-again", "answered from term")
	play(t, 3, func(s scene) {
		restartBehindACut(s, s.callTheOthersLost)
		s.Run(time.Minute)
	})
}

// This is the harmless twin of that fault, in which P8 has the two serve. They start on the same
// bytes, and hear nobody else, so no rule of theirs could tell one history from the other.
func TestMembersThatWereCalledLostSeeWhatAMajorityBesideADeadMemberSees(t *testing.T) {
	begin := func() scene {
		s := scene{New(1, 3), t}
		s.mustServe(5 * time.Second)
		return s
	}
	fault := begin()
	twin := begin()
	afterRecovery := restartBehindACut(fault, fault.callTheOthersLost)
	afterDeath := restartBehindACut(twin, func(third *Member) {
		third.Kill()
		twin.Run(time.Minute)
	})
	if !reflect.DeepEqual(afterRecovery, afterDeath) {
		t.Error("their disks tell the two histories apart")
	}
	twin.mustServe(5 * time.Second)
}
