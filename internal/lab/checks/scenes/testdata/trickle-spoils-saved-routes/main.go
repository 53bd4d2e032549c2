// prog is three storage nodes that speak only PD's protocol, and a caller.
//
//	prog ADDR report RANGES                  registers the nodes, and reports so many ranges
//	prog ADDR elect RANGES COUNT AT_ONCE     reports COUNT changes of leader, 200 a second, so many at once
//	prog ADDR first                          prints for how many ms the member gave IDs, but no route
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/ledgerline/meridian/client/keycodec"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

var (
	ctx    = context.Background()
	pd     pdpb.PDClient
	header *pdpb.RequestHeader
	ranges int
)

func key(i int) []byte {
	if i == 0 || i == ranges {
		return nil
	}
	return keycodec.Encode(fmt.Appendf(nil, "account/%08d", i))
}

func report(i int, term uint64) *pdpb.RegionHeartbeatRequest {
	id := uint64(100 + 4*i)
	r := &metapb.Region{Id: id, StartKey: key(i), EndKey: key(i + 1), RegionEpoch: &metapb.RegionEpoch{Version: 9, ConfVer: 9}}
	for node := uint64(1); node <= 3; node++ {
		r.Peers = append(r.Peers, &metapb.Peer{Id: id + node, StoreId: node})
	}
	return &pdpb.RegionHeartbeatRequest{Header: header, Region: r, Leader: r.Peers[(uint64(i)+term)%3], Term: term, ApproximateSize: 96 << 20}
}

func leaderOf(i int) uint64 {
	answer, _ := pd.GetRegion(ctx, &pdpb.GetRegionRequest{Header: header, RegionKey: key(i)})
	if answer.GetRegion().GetId() != uint64(100+4*i) {
		return 0
	}
	return answer.GetLeader().GetStoreId()
}

func until(isDone func() bool) {
	for !isDone() {
		time.Sleep(10 * time.Millisecond)
	}
}

func openStream() pdpb.PD_RegionHeartbeatClient {
	beat := func() {
		for node := uint64(1); node <= 3; node++ {
			pd.StoreHeartbeat(ctx, &pdpb.StoreHeartbeatRequest{Header: header, Stats: &pdpb.StoreStats{StoreId: node, Capacity: 1 << 55, Available: 1 << 55}})
		}
	}
	beat()
	go func() {
		for range time.Tick(time.Second) {
			beat()
		}
	}()
	stream := must(pd.RegionHeartbeat(ctx))
	go func() {
		for {
			if answer, err := stream.Recv(); err != nil {
				return
			} else if answer.Header.GetError() != nil {
				log.Fatal(answer.Header.Error)
			}
		}
	}()
	return stream
}

func main() {
	number := func(i int) int { return must(strconv.Atoi(os.Args[i])) }
	redial := grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: 10 * time.Millisecond, Multiplier: 1, MaxDelay: time.Second}, MinConnectTimeout: 5 * time.Second}
	pd = pdpb.NewPDClient(must(grpc.NewClient(os.Args[1], grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithConnectParams(redial))))
	until(func() bool {
		members, _ := pd.GetMembers(ctx, &pdpb.GetMembersRequest{})
		header = &pdpb.RequestHeader{ClusterId: members.GetHeader().GetClusterId()}
		id, _ := pd.AllocID(ctx, &pdpb.AllocIDRequest{Header: header})
		return id.GetId() != 0
	})
	if os.Args[2] == "first" {
		began := time.Now()
		until(func() bool { return leaderOf(777) != 0 })
		fmt.Println(time.Since(began).Milliseconds())
		return
	}
	ranges = number(3)
	var last *pdpb.RegionHeartbeatRequest
	if os.Args[2] == "report" {
		store := func(id uint64) *metapb.Store {
			return &metapb.Store{Id: id, Address: fmt.Sprintf("10.9.0.%d:20160", 200+id)}
		}
		first := &metapb.Region{Id: 10, RegionEpoch: &metapb.RegionEpoch{Version: 1, ConfVer: 1}, Peers: []*metapb.Peer{{Id: 11, StoreId: 1}}}
		must(pd.Bootstrap(ctx, &pdpb.BootstrapRequest{Header: header, Store: store(1), Region: first}))
		must(pd.PutStore(ctx, &pdpb.PutStoreRequest{Header: header, Store: store(2)}))
		must(pd.PutStore(ctx, &pdpb.PutStoreRequest{Header: header, Store: store(3)}))
		stream := openStream()
		for i := range ranges {
			last = report(i, 5)
			must(0, stream.Send(last))
		}
	} else {
		stream := openStream()
		tick := time.Tick(time.Duration(number(5)) * time.Second / 200)
		for i := range number(4) {
			if i%number(5) == 0 {
				<-tick
			}
			last = report(i*37%ranges, 6)
			must(0, stream.Send(last))
		}
	}
	until(func() bool { return leaderOf(int(last.Region.Id-100)/4) == last.Leader.StoreId })
}
