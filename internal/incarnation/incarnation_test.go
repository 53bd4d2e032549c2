package incarnation

import "testing"

func TestOnlyTheLastRunsOwnEndIsContinued(t *testing.T) {
	const (
		generation = 1
		run        = 11
	)
	crashed := Record{}.Granted(generation, run, 0)
	clean := crashed.Released(crashed.Incarnation, 40)
	movedAway := crashed.Granted(generation, 12, 0)
	end := Position{run, 40}
	none := Position{}
	for _, c := range []struct {
		name        string
		record      Record
		generation  uint64
		end, marked Position
		want        bool
	}{
		{"a clean reboot", clean, generation, end, none, true},
		{"a restart after a crash", crashed, generation, end, end, true},
		{"a crash between a write and its marker", crashed, generation, end,
			Position{run, 39}, true},
		{"a power cut", crashed, generation, end, none, false},
		{"a marker that is well behind", crashed, generation, end, Position{run, 38}, false},
		{"a disk and marker from before the shutdown", clean, generation, Position{run, 30},
			Position{run, 30}, false},
		{"moved away, and back to a marker that matches", movedAway, generation, end, end, false},
		{"a clean shutdown that was used", clean.Granted(generation, 12, 0), generation,
			end, none, false},
		{"a clean shutdown of a superseded run", movedAway.Released(crashed.Incarnation, 40),
			generation, Position{12, 40}, none, false},
		{"a clean shutdown before a recovery", clean, generation + 1, end, end, false},
	} {
		if got := c.record.Granted(c.generation, 99, 0).Continues(c.end, c.marked); got != c.want {
			t.Errorf("%s: continues is %t", c.name, got)
		}
	}
}

func TestGrantsRiseEvenIfTheLogIsRestored(t *testing.T) {
	backup := Record{}.Granted(1, 11, 0)
	forgotten := backup.Granted(1, 12, 0).Granted(1, 13, 0)
	if restored := backup.Granted(2, 14, 0); !forgotten.Incarnation.Before(restored.Incarnation) {
		t.Errorf("%v was granted after %v", restored.Incarnation, forgotten.Incarnation)
	}
	if again := forgotten.Granted(1, 13, 0); again != forgotten {
		t.Errorf("a run that asked twice got %+v and %+v", forgotten, again)
	}
}

func TestLastStampOutlastsAnIncarnationThatPromisesNothing(t *testing.T) {
	secret := Secret("secret")
	original := Incarnation{1, 1, 11}
	clone := Incarnation{1, 2, 12}
	var m PeerRecord
	m.Admit(secret.Sign(original, 0))
	m.Hear(secret.Sign(original, 7))
	m.Admit(secret.Sign(clone, 0))
	m.Hear(secret.Sign(clone, 0))
	if m.Hear(secret.Sign(original, 8)) || m.Last != secret.Sign(original, 7) {
		t.Errorf("the memory is %+v", m)
	}
}

func TestWhichStampIsRemembered(t *testing.T) {
	stamp := func(number, run, writes uint64) Stamp {
		return Secret("secret").Sign(Incarnation{1, number, run}, writes)
	}
	last := stamp(2, 12, 30)
	for _, c := range []struct {
		name     string
		heard    Stamp
		replaces bool
	}{
		{"a later write", stamp(2, 12, 31), true},
		{"an earlier write", stamp(2, 12, 29), false},
		{"a later incarnation", stamp(3, 13, 5), true},
		{"a later incarnation that has promised nothing", stamp(3, 13, 0), false},
		{"an earlier incarnation, whatever it has written", stamp(1, 11, 99), false},
		{"another run with the same number", stamp(2, 13, 99), false},
	} {
		if replaced := last.Updated(c.heard) != last; replaced != c.replaces {
			t.Errorf("%s: replaced is %t", c.name, replaced)
		}
		if first := (Stamp{}).Updated(c.heard); c.heard.Writes != 0 && first != c.heard {
			t.Errorf("%s: it was not remembered as a first stamp", c.name)
		}
	}
}

func TestBarrierFencesAGrantThatARecoveryForgot(t *testing.T) {
	secret := Secret("secret")
	original := Incarnation{1, 1, 11}
	forgotten := Incarnation{1, 2, 12}
	barrier := secret.Sign(original.Barrier(2), 0)
	var early, late PeerRecord
	early.Admit(secret.Sign(original, 0))
	early.RaiseBarrier(original, barrier)
	if early.Admit(secret.Sign(forgotten, 0)) {
		t.Error("a peer that had attested in advance admitted the forgotten process")
	}
	if !early.Admit(secret.Sign(original, 0)) ||
		!early.Admit(secret.Sign(Incarnation{2, 1, 13}, 0)) {
		t.Error("the barrier keeps out its own process, or the next grant")
	}
	late.Admit(secret.Sign(forgotten, 0))
	if late.RaiseBarrier(original, barrier) {
		t.Error("a peer that had met the forgotten process attested in advance")
	}
}
