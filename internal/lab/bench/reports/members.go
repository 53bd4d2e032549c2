package reports

import (
	"context"
	"errors"
	"net/url"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// pollPause is the pause after a long poll has failed, as in a real storage node.
const pollPause = 200 * time.Millisecond

// leaderConn is a connection to the leader that an answer to GetMembers named. The zero value means
// that no leader is known.
type leaderConn struct {
	pd pdpb.PDClient
	// fence is zero if the answer had none.
	fence leadership.Fence
	group []*pdpb.Member
}

// members is one node's connections to the coordinator.
type members struct {
	dialer port.Dialer

	mu    sync.Mutex
	conns map[string]*grpc.ClientConn
}

func newMembers(dialer port.Dialer) *members {
	return &members{dialer: dialer, conns: map[string]*grpc.ClientConn{}}
}

func (m *members) close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, conn := range m.conns {
		go conn.Close() // Close can block for 5 s if the member is cut off.
	}
}

func (m *members) client(addr string) (pdpb.PDClient, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.conns[addr] == nil {
		conn, err := m.dialer.GRPC(addr, port.PromptRedial())
		if err != nil {
			return nil, err
		}
		m.conns[addr] = conn
	}
	return pdpb.NewPDClient(m.conns[addr]), nil
}

func addrOf(member *pdpb.Member) string {
	for _, each := range member.GetClientUrls() {
		if parsed, err := url.Parse(each); err == nil {
			return parsed.Host
		}
	}
	return ""
}

// ask returns the leader that one member names. If h carries a fence, the call is a long poll: the
// member holds it until there is a newer leader.
func (m *members) ask(ctx context.Context, addr string, h *pdpb.RequestHeader) (leaderConn, error) {
	pd, err := m.client(addr)
	if err != nil {
		return leaderConn{}, err
	}
	answer, err := pd.GetMembers(ctx, &pdpb.GetMembersRequest{Header: h},
		grpc.WaitForReady(h != nil))
	if addrOf(answer.GetLeader()) == "" {
		return leaderConn{}, errors.Join(errors.New(addr+" knows no leader"), err)
	}
	leader := leaderConn{group: answer.Members}
	leader.fence, _ = protocol.FenceOf(answer.Header)
	leader.pd, err = m.client(addrOf(answer.Leader))
	return leader, err
}

// findLeader asks all the addresses at once, so that a frozen member costs nothing.
func (m *members) findLeader(ctx context.Context, addrs []string) (leaderConn, error) {
	asking, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	leaders := make(chan leaderConn, len(addrs))
	failures := make(chan error, len(addrs))
	for _, addr := range addrs {
		go func() {
			leader, err := m.ask(asking, addr, nil)
			if err != nil {
				failures <- err
				return
			}
			leaders <- leader
		}()
	}
	var err error
	for range addrs {
		select {
		case leader := <-leaders:
			return leader, nil
		case err = <-failures:
		}
	}
	machine.Sleep(ctx, retryPause)
	return leaderConn{}, err
}

// awaitSuccessor holds a long poll at every member, until one leads under a later fence or ctx
// ends. A plain node holds none, and notices a change of leader only when a call fails.
func (m *members) awaitSuccessor(ctx context.Context, last leaderConn, plain bool) leaderConn {
	if plain || last.fence == (leadership.Fence{}) {
		last.group = nil
	}
	header := new(pdpb.RequestHeader)
	protocol.SetKnownFence(header, last.fence)
	found := make(chan leaderConn, len(last.group))
	for _, member := range last.group {
		go func() {
			for ok := true; ok; ok = machine.Sleep(ctx, pollPause) {
				leader, err := m.ask(ctx, addrOf(member), header)
				if err == nil && last.fence.Before(leader.fence) {
					found <- leader
					return
				}
			}
		}()
	}
	select {
	case leader := <-found:
		return leader
	case <-ctx.Done():
		return leaderConn{}
	}
}
