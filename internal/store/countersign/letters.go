package countersign

import (
	"slices"

	"github.com/ledgerline/meridian/internal/notary"
	"github.com/ledgerline/meridian/internal/seats"
)

// This file lets a node leave notaries that it does not reach, by asking them through the
// coordinator. seats/mailbox.go says why.

// letters is guarded by notaries.mu.
type letters struct {
	// probe is the node's latest, encoded.
	probe []byte
	// answers wait for the next heartbeat.
	answers []seats.Letter
	// answeredDirectly has the notaries whose own links have brought an answer in this tick.
	answeredDirectly seats.Seats
}

func (s *Notaries) noteDirectAnswer(from uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if l := &s.letters; s.Rounds.Notaries().Has(from) && !l.answeredDirectly.Has(from) {
		l.answeredDirectly = append(l.answeredDirectly, from)
	}
}

// TakeDirectAnswers returns the notaries whose own links have brought an answer since the last
// call.
func (s *Notaries) TakeDirectAnswers() (from seats.Seats) {
	s.mu.Lock()
	defer s.mu.Unlock()
	from = s.letters.answeredDirectly
	s.letters.answeredDirectly = nil
	return from
}

// LettersToSend is for a heartbeat. It repeats the probe until the present seats have countersigned
// the change, so a notary need not write again once it has synced.
func (s *Notaries) LettersToSend(unreachable []uint64) (sent []seats.Letter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := s.Rounds.Assignment()
	if a.IsChanging() && !s.Rounds.Consent().ByBoth {
		for _, node := range a.Seats.Nodes() {
			if slices.Contains(unreachable, node) {
				sent = append(sent, seats.Letter{Peer: node, Body: s.letters.probe})
			}
		}
	}
	sent = append(sent, s.letters.answers...)
	s.letters.answers = nil
	return sent
}

// TakeLetters is for the loop. Like the mesh, it delivers nothing from a banned node.
func (s *Notaries) TakeLetters(received []seats.Letter, banned map[uint64]bool) {
	for _, letter := range received {
		if banned[letter.Peer] || letter.Peer == seats.Log {
			continue
		}
		if !letter.IsAnswer {
			s.answerLetter(letter)
		} else if answer, err := notary.ReadAnswer(letter.Body); err == nil {
			s.hearBy(s.Rounds.HearLetter, letter.Peer, answer)
		}
	}
}

// answerLetter is for the loop, whose iteration then syncs any new mark.
func (s *Notaries) answerLetter(letter seats.Letter) {
	probe, err := notary.ReadProbe(letter.Body)
	if err != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	answer, isDue := s.book.Take(letter.Peer, probe)
	if isDue && len(s.letters.answers) < seats.MaxLetters {
		s.letters.answers = append(s.letters.answers,
			seats.Letter{Peer: letter.Peer, IsAnswer: true, Body: s.encodeAnswer(answer)})
	}
}
