package link

import (
	"context"
	"time"
)

// keptConnLife is how long after its handshake a connection for questions is closed. It is well
// below stallTimeout, after which the other end would hang up on an idle one.
const keptConnLife = 10 * time.Second

// Ask returns what Config.Answer makes of a question on another node. It makes a connection of its
// own, so it is for questions that are rare.
func (m *Mesh) Ask(ctx context.Context, to uint64, question []byte) ([]byte, error) {
	s, err := m.dial(ctx, to, forQuestion)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	return s.ask(ctx, question)
}

// AskOften is Ask for questions that come with clients' requests. It uses a connection again,
// since each one that is closed ties up a local port for a minute (TIME_WAIT). The question may
// arrive more than once. It keeps as many connections to a node as there were calls at once.
func (m *Mesh) AskOften(ctx context.Context, to uint64, question []byte) ([]byte, error) {
	for s := m.takeIdle(to); s != nil; s = m.takeIdle(to) {
		if answer, err := m.askAndKeep(ctx, s, question); err == nil || ctx.Err() != nil {
			return answer, err
		}
	}
	s, err := m.dial(ctx, to, forQuestion)
	if err != nil {
		return nil, err
	}
	life, end := context.WithTimeout(m.ctx, keptConnLife)
	context.AfterFunc(life, func() {
		end()
		s.Close()
	})
	return m.askAndKeep(ctx, s, question)
}

func (m *Mesh) takeIdle(to uint64) *Stream {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.peer(to)
	if p.banned || len(p.idle) == 0 {
		return nil
	}
	last := len(p.idle) - 1
	s := p.idle[last]
	p.idle[last] = nil
	p.idle = p.idle[:last]
	return s
}

// askAndKeep keeps only a connection on which the answer has come. On any other, the next question
// could be given the answer to this one.
func (m *Mesh) askAndKeep(ctx context.Context, s *Stream, question []byte) ([]byte, error) {
	answer, err := s.ask(ctx, question)
	if err != nil {
		s.Close()
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	s.peer.idle = append(s.peer.idle, s)
	return answer, nil
}

func (s *Stream) ask(ctx context.Context, question []byte) ([]byte, error) {
	defer context.AfterFunc(ctx, s.Close)()
	if err := s.Send(question); err != nil {
		return nil, err
	}
	return s.Receive()
}

// answerQuestions serves a connection until it ends.
func (m *Mesh) answerQuestions(ctx context.Context, s *Stream) error {
	for {
		question, err := s.Receive()
		if err != nil {
			return err
		}
		answer, err := m.Answer(ctx, s.peer.id, question)
		if err != nil {
			return err
		}
		if err := s.Send(answer); err != nil {
			return err
		}
	}
}
