package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/eraftpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/tikv/client-go/v2/util/codec"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// The scenario in this file stands between the storage nodes and the members, and adds commands of
// its own to their streams. It need not know how a fence is encoded, since it takes each from the
// header of a leader's answer.

// passingCodec leaves messages encoded.
type passingCodec struct{ encodedCodec }

func (passingCodec) Unmarshal(data []byte, into any) error {
	*into.(*[]byte) = append([]byte{}, data...)
	return nil
}

// streamTap is a proxy for gRPC that knows the open streams of commands.
type streamTap struct {
	mu      sync.Mutex
	streams map[grpc.ServerStream]bool
}

func (t *streamTap) pass(member *grpc.ClientConn, node grpc.ServerStream) error {
	method, _ := grpc.MethodFromServerStream(node)
	pairs, _ := metadata.FromIncomingContext(node.Context())
	upstream, err := member.NewStream(metadata.NewOutgoingContext(node.Context(), pairs),
		&grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method,
		grpc.ForceCodec(passingCodec{}))
	if err != nil {
		return err
	}
	go func() {
		var request []byte
		for node.RecvMsg(&request) == nil && upstream.SendMsg(request) == nil {
			request = nil
		}
		_ = upstream.CloseSend()
	}()
	t.mu.Lock()
	t.streams[node] = strings.HasSuffix(method, "/RegionHeartbeat")
	t.mu.Unlock()
	for err == nil {
		var answer []byte
		err = upstream.RecvMsg(&answer)
		t.mu.Lock()
		if err == nil {
			err = node.SendMsg(answer)
		}
		if err != nil {
			delete(t.streams, node)
		}
		t.mu.Unlock()
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// inject sends a command to every node, several times.
func (t *streamTap) inject(command *pdpb.RegionHeartbeatResponse) {
	encoded, err := command.Marshal()
	must(err)
	for range 6 {
		t.mu.Lock()
		for stream, takesCommands := range t.streams {
			if takesCommands {
				_ = stream.SendMsg(encoded)
			}
		}
		t.mu.Unlock()
		time.Sleep(second / 2)
	}
}

// tapCommands turns the storage nodes' connections to each member towards a port of the tap.
func (l *lab) tapCommands() *streamTap {
	tap := &streamTap{streams: map[grpc.ServerStream]bool{}}
	for _, m := range l.members {
		member := l.dial(m.addr(), "admin")
		listener, err := net.Listen("tcp", clientsIP+":0")
		must(err)
		server := grpc.NewServer(grpc.ForceServerCodec(passingCodec{}),
			grpc.UnknownServiceHandler(func(_ any, node grpc.ServerStream) error {
				return tap.pass(member, node)
			}))
		go server.Serve(listener)
		for _, store := range l.stores {
			shell(`nsenter --net=/run/netns/%s nft 'add table ip tap
				add chain ip tap out { type nat hook output priority 0; }
				add rule ip tap out ip daddr %s tcp dport 2379 dnat to %s'`,
				store, m.ip, listener.Addr())
		}
	}
	each(l.stores, (*machine).kill)
	each(l.stores, (*machine).start)
	l.settleStores()
	return tap
}

// askLeader returns the range of the last register, in an answer with the leader's fence.
func (l *lab) askLeader() (answer *pdpb.GetRegionResponse) {
	conn := l.dial(l.leaderFirst()[0].addr(), "admin")
	defer conn.Close()
	server := pdpb.NewPDClient(conn)
	l.retry("asking the leader", func() error {
		members, err := server.GetMembers(l.load, &pdpb.GetMembersRequest{})
		if err != nil {
			return err
		}
		answer, err = server.GetRegion(l.load, &pdpb.GetRegionRequest{
			Header:    &pdpb.RequestHeader{ClusterId: members.GetHeader().GetClusterId()},
			RegionKey: []byte(registerKey(registers - 1)),
		})
		if err != nil || answer.GetLeader().GetId() == 0 {
			return fmt.Errorf("%v: %v", answer, err)
		}
		answer.Header = members.Header
		return nil
	})
	return answer
}

// forgeCommands orders a split, and then the removal of a replica. Each is sent with the fence of
// the previous leader, and with wrong epochs. As a control it is then sent as it should be, and
// must be obeyed.
func forgeCommands(l *lab) {
	l.insist("pause")
	tap := l.tapCommands()
	for _, what := range []string{"split", "removal"} {
		deposed := l.askLeader().Header
		l.insist("member handover")
		l.settleStores()
		isObeyed := func(header *pdpb.ResponseHeader, version, confVer int) bool {
			before := l.askLeader()
			epoch := before.Region.RegionEpoch
			command := &pdpb.RegionHeartbeatResponse{
				Header: header, RegionId: before.Region.Id, TargetPeer: before.Leader,
				RegionEpoch: &metapb.RegionEpoch{
					Version: epoch.Version + uint64(version),
					ConfVer: epoch.ConfVer + uint64(confVer),
				},
			}
			for _, peer := range before.Region.Peers {
				if what == "removal" && peer.Id != before.Leader.Id {
					command.ChangePeer = &pdpb.ChangePeer{
						Peer: peer, ChangeType: eraftpb.ConfChangeType_RemoveNode}
				}
			}
			if what == "split" {
				command.SplitRegion = &pdpb.SplitRegion{Policy: pdpb.CheckPolicy_USEKEY,
					Keys: [][]byte{codec.EncodeBytes(nil, []byte("y"))}}
			}
			l.fault("forge the command %v", command)
			tap.inject(command)
			return l.askLeader().Region.RegionEpoch.String() != epoch.String()
		}
		if isObeyed(deposed, 0, 0) {
			l.observe("P3/fence", "a %s was obeyed under the previous leader's fence", what)
		}
		// A try shows nothing if the leader changes meanwhile, so it is then repeated.
		isObeyedNow := func(version, confVer int) (was bool) {
			l.await("a try under one leader", func() string {
				present := l.askLeader().Header
				was = isObeyed(present, version, confVer)
				if !was && l.askLeader().Header.String() != present.String() {
					return "the leader keeps changing"
				}
				return ""
			})
			return was
		}
		for _, off := range [][2]int{{-1, 0}, {0, -1}, {1, 0}, {0, 1}} {
			if isObeyedNow(off[0], off[1]) {
				l.observe("P3/command", "a %s was obeyed with an epoch off by %v", what, off)
			}
		}
		if !isObeyedNow(0, 0) {
			panic(abandoned{"harness", "a " + what + " that was in order was not obeyed"})
		}
	}
	l.insist("resume")
	l.settle()
}
