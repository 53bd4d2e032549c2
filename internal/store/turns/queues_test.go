package turns

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/turn"
)

const life = time.Second

// scene runs in simulated time.
type scene struct {
	*testing.T
	Queues
}

func play(t *testing.T, script func(*scene)) {
	synctest.Test(t, func(t *testing.T) {
		s := &scene{T: t}
		script(s)
		time.Sleep(2 * turn.MaxLife)
		s.mu.Lock()
		defer s.mu.Unlock()
		if !s.IsEmpty() || len(s.byKey) > 0 || len(s.bySeniority) > 0 {
			t.Errorf("%d places have outlived their owners", len(s.bySeniority))
		}
	})
}

func (s *scene) ask(seniority uint64, want turn.Answer, keys ...turn.Key) {
	s.Helper()
	got := s.Await(s.Context(), turn.Request{Seniority: seniority, Life: life, Keys: keys})
	if got != want {
		s.Errorf("transaction %d got the answer %d, and not %d", seniority, got, want)
	}
}

func (s *scene) leave(seniority uint64) { s.ask(seniority, turn.Refused) }

func (s *scene) prewrite(seniority uint64, passes bool, after time.Duration, keys ...turn.Key) {
	s.Helper()
	began := time.Now()
	_, ok := s.Pass(s.Context(), seniority, keys)
	if ok != passes || time.Since(began) != after {
		s.Errorf("the prewrite of %d passed: %v, after %v", seniority, ok, time.Since(began))
	}
}

func TestTurnsGoBySeniority(t *testing.T) {
	play(t, func(s *scene) {
		s.ask(30, turn.First, 'a')
		s.ask(10, turn.First, 'a', 'b', 'a')
		s.ask(20, turn.Waiting, 'b')
		s.ask(30, turn.Waiting, 'a')
		s.ask(40, turn.First, 'c')
		s.prewrite(5, true, 0, 'a')
		s.prewrite(50, true, 0, 'd')
		s.prewrite(10, true, 0, 'a', 'b')
		time.AfterFunc(turn.MaxWait/2, func() { s.leave(10) })
		s.ask(20, turn.First, 'b')
	})
}

func TestAPrewriteLosesToASeniorThatIsStillTrying(t *testing.T) {
	play(t, func(s *scene) {
		s.ask(10, turn.First, 'a')
		time.AfterFunc(life/2, func() { s.prewrite(10, true, 0, 'a') })
		s.prewrite(30, false, life/2, 'z', 'a')
		go s.ask(20, turn.Waiting, 'a', 'b')
		synctest.Wait()
		s.prewrite(30, false, 0, 'b')
	})
}

func TestAnAbandonedPlaceOnlyDelaysAPrewrite(t *testing.T) {
	play(t, func(s *scene) {
		s.ask(10, turn.First, 'a')
		s.prewrite(20, true, life, 'a')
	})
}

func TestASeniorLetsAJuniorFinishItsWrite(t *testing.T) {
	play(t, func(s *scene) {
		s.ask(20, turn.First, 'a')
		s.prewrite(20, true, 0, 'a')
		s.ask(10, turn.Waiting, 'a')
		s.ask(20, turn.Waiting, 'a') // It has lost at another node.
		s.ask(10, turn.First, 'a')
	})
}

func TestATryWithOtherKeysMovesItsPlace(t *testing.T) {
	play(t, func(s *scene) {
		s.ask(10, turn.First, 'a')
		s.ask(10, turn.First, 'b')
		s.ask(20, turn.First, 'a')
		s.ask(30, turn.Waiting, 'b')
	})
}

func TestTheQueuesAreBounded(t *testing.T) {
	play(t, func(s *scene) {
		for seniority := uint64(maxQueue); seniority > 0; seniority-- {
			s.ask(seniority, turn.First, 0)
		}
		s.ask(maxQueue+1, turn.Refused, 0)
		for first := turn.Key(maxQueue); first < maxEntries; first += turn.MaxKeys {
			keys := make([]turn.Key, turn.MaxKeys)
			for i := range keys {
				keys[i] = first + turn.Key(i)
			}
			s.ask(uint64(first)+1, turn.First, keys...)
		}
		s.ask(maxEntries+1, turn.Refused, 1)
		s.prewrite(maxEntries+1, true, 0, 1)
	})
}

func TestAnUnusedTurnSendsTheOtherTentativePlacesAway(t *testing.T) {
	play(t, func(s *scene) {
		askTentatively := func(seniority uint64, want turn.Answer) {
			got := s.Await(s.Context(), turn.Request{
				Seniority: seniority, Life: turn.MaxWait / 2, IsTentative: true,
				Keys: []turn.Key{'a'},
			})
			if got != want {
				s.Errorf("transaction %d got the answer %d, and not %d", seniority, got, want)
			}
		}
		askTentatively(10, turn.First)
		go askTentatively(20, turn.Refused)
		askTentatively(30, turn.Refused)
		askTentatively(40, turn.Refused)
		s.prewrite(50, true, 0, 'a')
		s.ask(60, turn.First, 'a')
		s.leave(60)
		time.Sleep(restFactor * turn.MaxWait)
		askTentatively(70, turn.First)
	})
}

func TestOnlyOutsidersPassATurnThatYields(t *testing.T) {
	play(t, func(s *scene) {
		key := []byte("a")
		passes := func(yields bool, seniority uint64) bool {
			keys := []turn.Key{turn.KeyOf(key)}
			s.Await(s.Context(), turn.Request{Seniority: 1, Life: life, Yields: yields, Keys: keys})
			go s.ask(2, turn.Waiting, keys...)
			synctest.Wait()
			return s.Conflict(s.Context(), &kvrpcpb.PrewriteRequest{
				Context: &kvrpcpb.Context{TaskId: seniority}, StartVersion: 3,
				Mutations: []*kvrpcpb.Mutation{{Key: key}},
			}) == nil
		}
		if !passes(true, 0) {
			s.Error("an outsider is shut out of every turn")
		}
		if passes(true, 3) || passes(false, 0) {
			s.Error("a prewrite has jumped the queue")
		}
	})
}
