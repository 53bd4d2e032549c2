package store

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

func (s *notaries) noteDirectAnswer(from uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if l := &s.letters; s.rounds.Notaries().Has(from) && !l.answeredDirectly.Has(from) {
		l.answeredDirectly = append(l.answeredDirectly, from)
	}
}

func (s *notaries) takeDirectAnswers() (from seats.Seats) {
	s.mu.Lock()
	defer s.mu.Unlock()
	from = s.letters.answeredDirectly
	s.letters.answeredDirectly = nil
	return from
}

// lettersToSend is for a heartbeat. It repeats the probe until the present seats have countersigned
// the change, so a notary need not write again once it has synced.
func (s *notaries) lettersToSend(unreachable []uint64) (sent []seats.Letter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := s.rounds.Assignment()
	if a.IsChanging() && !s.rounds.Consent().ByBoth {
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

// takeLetters is for the loop. Like the mesh, it delivers nothing from a banned node.
func (n *node) takeLetters(received []seats.Letter) {
	for _, letter := range received {
		if n.banned[letter.Peer] || letter.Peer == seats.Log {
			continue
		}
		if !letter.IsAnswer {
			n.notaries.answerLetter(letter)
		} else if answer, err := notary.ReadAnswer(letter.Body); err == nil {
			n.notaries.hearBy(n.notaries.rounds.HearLetter, letter.Peer, answer)
		}
	}
}

// answerLetter is for the loop, whose turn then syncs any new mark.
func (s *notaries) answerLetter(letter seats.Letter) {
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
