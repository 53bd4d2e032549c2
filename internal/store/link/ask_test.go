package link

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/meridian/internal/port"
)

// answering starts node 1, which echoes questions, and returns node 2. hold is called before each
// answer, and accepted is sent the connections that node 1 accepts.
func answering(t *testing.T, hold func(question string), accepted chan<- net.Conn) *Mesh {
	var meshes [2]*Mesh
	for i := range meshes {
		m := newMesh(t.Context())
		meshes[i] = m
		listening, err := port.Listen("127.0.0.1:0", nil)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listening.Close() })
		m.Node = uint64(i + 1)
		m.Addr = listening.Addr().String()
		m.Attested = func(uint64) {}
		m.Answer = func(_ context.Context, _ uint64, question []byte) ([]byte, error) {
			hold(string(question))
			return question, nil
		}
		go port.Accept(listening.Magic(Magic), func(conn net.Conn) {
			if i == 0 {
				accepted <- conn
			}
			_ = m.Accept(conn)
		})
		go listening.Serve()
	}
	meshes[1].SetAddr(1, meshes[0].Addr)
	return meshes[1]
}

func mustEcho(t *testing.T, m *Mesh, question string) {
	t.Helper()
	answer, err := m.AskOften(t.Context(), 1, []byte(question))
	if err != nil || string(answer) != question {
		t.Fatalf("%q was answered with %q, %v", question, answer, err)
	}
}

func TestFrequentQuestionsUseUpNoPorts(t *testing.T) {
	const questions = 200
	accepted := make(chan net.Conn, 2*questions)
	m := answering(t, func(string) {}, accepted)
	for i := range questions {
		mustEcho(t, m, fmt.Sprint(i))
	}
	if len(accepted) > questions/10 {
		t.Errorf("%d questions took %d connections", questions, len(accepted))
	}
	for len(accepted) > 0 {
		(<-accepted).Close()
	}
	mustEcho(t, m, "after the other end has hung up")
}

func TestALateAnswerIsNotGivenToTheNextQuestion(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	var hasGivenUp atomic.Bool
	released := make(chan struct{})
	m := answering(t, func(question string) {
		if question == "slow" && !hasGivenUp.Swap(true) {
			giveUp()
			<-released
		}
	}, make(chan net.Conn, 100))
	mustEcho(t, m, "first")
	if _, err := m.AskOften(ctx, 1, []byte("slow")); err == nil {
		t.Error("a question succeeded before it was answered")
	}
	close(released)
	mustEcho(t, m, "next")
}
