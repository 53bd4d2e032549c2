package safety

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/onekey"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// earlyTimestamps is more than any test uses through routes that it has kept.
const earlyTimestamps = 1 << 15

// storage is a cluster whose storage nodes are put to the test, with a client of single keys.
type storage struct {
	*cluster.Cluster
	t      *testing.T
	pd     pdpb.PDClient
	header *pdpb.RequestHeader
	// clients maps addresses to tikvpb.TikvClient.
	clients sync.Map
	// keysOnce makes oneKey. See keys.
	keysOnce sync.Once
	oneKey   *onekey.Client
	// early hands out timestamps that were taken when the test began. It is nil if none were.
	early onekey.Clock
}

// startStorage waits until every node is up. The planner is paused, so that replicas stay put.
func startStorage(t *testing.T, config cluster.Config) *storage {
	t.Parallel()
	config.Flags = map[cluster.Role][]string{cluster.Store: {"--range-bytes", "1000000"}}
	s := &storage{Cluster: labtest.Start(t, config), t: t}
	s.findLeader()
	s.mustRun("pause")
	for _, n := range s.Stores {
		s.awaitLog(n, "storage node is up", 1)
	}
	labtest.AwaitNotaries(t, s.Cluster)
	return s
}

func (s *storage) findLeader() {
	leader := labtest.Leader(s.t, s.Cluster)
	status := labtest.Status(s.t, s.Cluster, leader)
	conn, err := s.GRPCToLeader(s.t.Context(), leader, labtest.RepeatThroughElections)
	labtest.Must(s.t, err)
	s.t.Cleanup(func() { conn.Close() })
	s.pd = pdpb.NewPDClient(conn)
	s.header = &pdpb.RequestHeader{ClusterId: status.Cluster}
	if s.early == nil {
		labtest.Await(s.t, func() (err error) {
			s.early, err = onekey.Reserve(s.t.Context(), s.pd, s.header, earlyTimestamps)
			return err
		})
	}
}

func (s *storage) run(args ...string) (string, error) {
	return labtest.Run(s.t, append(args, s.OperatorFlags()...)...)
}

func (s *storage) mustRun(args ...string) {
	s.t.Helper()
	labtest.Await(s.t, func() error {
		_, err := s.run(args...)
		return err
	})
}

func (s *storage) must(errs ...error) {
	s.t.Helper()
	labtest.Must(s.t, errors.Join(errs...))
}

func (s *storage) logged(n *cluster.Node, saying string) int {
	log, _ := os.ReadFile(n.LogPath())
	return strings.Count(string(log), saying)
}

func (s *storage) awaitLog(n *cluster.Node, saying string, times int) {
	s.t.Helper()
	labtest.Await(s.t, func() error {
		if s.logged(n, saying) < times {
			return fmt.Errorf("%s has not said %q %d times", n.Name, saying, times)
		}
		return nil
	})
}

func (s *storage) client(addr string) tikvpb.TikvClient {
	client, ok := s.clients.Load(addr)
	if !ok {
		conn, _ := s.GRPC(&cluster.Node{Addr: addr}) // It fails only on a malformed option.
		context.AfterFunc(s.t.Context(), func() { conn.Close() })
		client, _ = s.clients.LoadOrStore(addr, tikvpb.NewTikvClient(conn))
	}
	return client.(tikvpb.TikvClient)
}

// rawRoute is the leader of a key's range.
type rawRoute struct {
	addr    string
	region  *metapb.Region
	context *kvrpcpb.Context
}

// keyOf lets the routines below take either a key or its position.
func keyOf(key string) []byte { return onekey.KeyAt([]byte(key)) }

func (s *storage) route(key string) (rawRoute, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Second)
	defer cancel()
	lookup := &pdpb.GetRegionRequest{Header: s.header, RegionKey: keycodec.Encode(keyOf(key))}
	r, err := s.pd.GetRegion(ctx, lookup)
	if err != nil || r.GetLeader().GetStoreId() == 0 {
		return rawRoute{}, fmt.Errorf("no route to %q: %v", key, err)
	}
	node, err := s.pd.GetStore(ctx, &pdpb.GetStoreRequest{
		Header:  s.header,
		StoreId: r.Leader.StoreId,
	})
	to := &kvrpcpb.Context{RegionId: r.Region.Id, RegionEpoch: r.Region.RegionEpoch, Peer: r.Leader}
	return rawRoute{node.GetStore().GetAddress(), r.Region, to}, err
}

// keys returns the client of single keys, which asks whichever coordinator s.pd is at the time.
func (s *storage) keys() *onekey.Client {
	s.keysOnce.Do(func() {
		s.oneKey = onekey.New(func(ctx context.Context) (uint64, error) {
			return onekey.FromCoordinator(s.pd, s.header)(ctx)
		})
	})
	return s.oneKey
}

func (s *storage) replica(r rawRoute) onekey.Replica {
	return onekey.Replica{Node: s.client(r.addr), Route: r.context}
}

// swapAt returns the value that it found, and has written to only if that is from.
//
// A key's first write is tried with early timestamps too. Those need no coordinator, and do not
// show a node that was cut off or suspended that time has passed.
func (s *storage) swapAt(r rawRoute, key, from, to string) (string, error) {
	if from == "" && s.early != nil {
		found, err := s.swapBy(s.keys().WithClock(s.early), r, key, from, to)
		if err == nil || errors.Is(err, onekey.ErrUndetermined) {
			return found, err
		}
	}
	return s.swapBy(s.keys(), r, key, from, to)
}

func (s *storage) swapBy(keys *onekey.Client, r rawRoute, key, from, to string) (string, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Second)
	defer cancel()
	found, err := keys.Swap(ctx, s.replica(r), keyOf(key), []byte(from), []byte(to))
	if err != nil {
		return "", err
	}
	return string(found), nil
}

func (s *storage) swap(key, from, to string) (string, error) {
	r, err := s.route(key)
	if err != nil {
		return "", err
	}
	return s.swapBy(s.keys(), r, key, from, to)
}

// write fails the test if the key does not hold from.
func (s *storage) write(key, from, to string) {
	s.t.Helper()
	labtest.Await(s.t, func() error {
		found, err := s.swap(key, from, to)
		if err == nil && found != from && found != to {
			s.t.Fatalf("%q holds %q, but %q was acknowledged", key, found, from)
		}
		return err
	})
}

func (s *storage) read(key string) (string, error) {
	r, err := s.route(key)
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Second)
	defer cancel()
	value, err := s.keys().Get(ctx, s.replica(r), keyOf(key))
	return string(value), err
}

// watchFor reads a key for a while. It need not be served, but it must not read as anything else.
func (s *storage) watchFor(lasting time.Duration, key, want string) {
	s.t.Helper()
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if got, err := s.read(key); err == nil && got != want {
			s.t.Fatalf("%q reads %q after %q was acknowledged", key, got, want)
		}
	}
}

// leaderOf returns the node that leads a key's range, the route to it, and the other nodes.
func (s *storage) leaderOf(key string) (*cluster.Node, rawRoute, []*cluster.Node) {
	var r rawRoute
	labtest.Await(s.t, func() (err error) {
		r, err = s.route(key)
		return err
	})
	i := slices.IndexFunc(s.Stores, func(n *cluster.Node) bool { return n.Addr == r.addr })
	return s.Stores[i], r, cluster.Except(s.Stores, s.Stores[i])
}

// nodeID waits until a node has registered.
func (s *storage) nodeID(n *cluster.Node) (id uint64) {
	labtest.Await(s.t, func() error {
		all, _ := s.pd.GetAllStores(s.t.Context(), &pdpb.GetAllStoresRequest{Header: s.header})
		for _, node := range all.GetStores() {
			if node.Address == n.Addr {
				id = max(id, node.Id)
			}
		}
		if id == 0 {
			return fmt.Errorf("%s has not registered", n.Name)
		}
		return nil
	})
	return id
}

// addMachine lays out a node that is not started.
func (s *storage) addMachine() *cluster.Node {
	n, err := s.Add(cluster.Store)
	s.must(err)
	return n
}

func (s *storage) copyDisk(to, from *cluster.Node) {
	s.must(os.RemoveAll(to.DataDir()), os.CopyFS(to.DataDir(), os.DirFS(from.DataDir())))
}

func bootDirOf(n *cluster.Node) string { return filepath.Join(filepath.Dir(n.DataDir()), "boot") }

// startClone freezes a node, and starts a second process on the same machine with a copy of its
// directory.
func (s *storage) startClone(clone, original *cluster.Node) {
	original.Freeze()
	time.Sleep(200 * time.Millisecond) // A signal takes a moment to stop every thread.
	s.copyDisk(clone, original)
	s.must(os.Symlink(bootDirOf(original), bootDirOf(clone)), clone.Start())
	s.awaitLog(clone, "storage node is up", 1)
}

// Each process is left one peer to make a majority with.
func TestHungNodeAndItsCloneAreNotBothMajorities(t *testing.T) {
	s := startStorage(t, cluster.Config{
		Binary: labtest.BinaryAtFirstLevel(t), Members: 1, Stores: 3, Ranges: 1, Faulty: true,
	})
	s.write("x", "", "before")
	original, route, peers := s.leaderOf("x")
	clone := s.addMachine()
	left := []*cluster.Node{original, peers[0]}
	right := []*cluster.Node{clone, peers[1]}
	cluster.Partition(left, right)
	s.startClone(clone, original)
	peers[1].Kill() // It must not go on writing into its connection to the original.
	s.must(peers[1].Start())
	cluster.Partition(left, s.Members) // Nobody tells the original what has happened.
	original.Thaw()

	// A swap can take effect although its answer is withheld. So each one writes a value of its
	// own, and every answer names the swap that replaced the old value: itself, or what it found.
	// swapEverywhere swaps at every process for 8 s, and returns those names.
	swaps := 0
	swapEverywhere := func() (winners []string) {
		for end := time.Now().Add(8 * time.Second); time.Now().Before(end); {
			for _, n := range slices.Concat(left, right) {
				for _, route.context.Peer = range route.region.Peers {
					route.addr = n.Addr
					side := "left"
					if slices.Contains(right, n) {
						side = "right"
					}
					swaps++
					value := fmt.Sprint(side, swaps)
					found, err := s.swapAt(route, "x", "before", value)
					switch {
					case err != nil:
						// A refusal says nothing of the value.
					case side == "right" || strings.HasPrefix(found, "right"):
						t.Fatalf("the clone's side took a write: the %s side found %q", side, found)
					case found == "before":
						winners = append(winners, value)
					default:
						winners = append(winners, found)
					}
				}
			}
			time.Sleep(100 * time.Millisecond)
		}
		return winners
	}
	// The clone may not vote, since it cannot have the original fenced. The original's side is a
	// majority, but may not answer: it reaches neither the third node nor the coordinator.
	if winners := swapEverywhere(); len(winners) > 0 {
		t.Fatalf("a side that fails its ban check has answered: %v", winners)
	}
	// Once its peer reaches the coordinator, that side must serve, unless the two have had to make
	// a stamp check. They must after a silence of 3 s, which a slow start of the clone causes. The
	// clone's grant fails that check, since the original could be a snapshot that was put back.
	cluster.Rejoin(peers[:1], s.Members)
	cluster.Rejoin(s.Members, peers[:1])
	answers := swapEverywhere()
	t.Logf("the original's side answered %d swaps", len(answers))
	winners := slices.Compact(answers)
	failedCheck := s.logged(original, "a stamp check shows that a later process") > 0
	if len(winners) > 1 || (len(winners) == 0 && !failedCheck) {
		t.Fatalf("exactly one swap should have replaced the value, but these did: %v", winners)
	}
	s.Heal()
	if len(winners) == 0 {
		var held string
		labtest.Await(t, func() (err error) {
			held, err = s.read("x")
			return err
		})
		if held != "before" && !strings.HasPrefix(held, "left") {
			t.Fatalf("the key holds %q, which the original's side did not write", held)
		}
		winners = []string{held}
	}
	s.mustHold("x", winners[0])
	s.write("x", winners[0], "after")
}

//suite:real P7. Its callers run flat out, which is real load.
func TestHungNodeWakesUnderLoadAfterItsCloneHasStarted(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
	s.write("x", "", "before")
	original, direct, _ := s.leaderOf("x")
	var over atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer over.Store(true)
	acknowledged := make([]int, 8)
	for i := range acknowledged {
		key := fmt.Sprint("x", i)
		s.write(key, "", "0")
		writers.Go(func() {
			for try := 0; !over.Load(); try++ {
				route := direct // Half of the requests wait in the original's socket.
				if try%2 == 0 {
					route, _ = s.route(key)
				}
				found, err := s.swapAt(route, key, fmt.Sprint(acknowledged[i]),
					fmt.Sprint(acknowledged[i]+1))
				if err != nil {
					time.Sleep(5 * time.Millisecond)
					continue
				}
				// A write whose answer was lost has left the count one higher.
				count, _ := strconv.Atoi(found)
				if count < acknowledged[i] || count > acknowledged[i]+1 {
					t.Errorf("%s holds %d after %d was acknowledged", key, count, acknowledged[i])
					return
				}
				acknowledged[i]++
			}
		})
	}
	time.Sleep(time.Second)
	clone := s.addMachine()
	s.startClone(clone, original)
	time.Sleep(2 * time.Second)
	original.Thaw()
	time.Sleep(5 * time.Second)
	s.write("x", "before", "after")
	s.must(original.Crash(), clone.Crash())
}

// The node that remembers the rolled-back disk is merely down, and returns intact.
func TestRolledBackNodeIsGivenItsOldVoteByACopy(t *testing.T) {
	s := startStorage(t, cluster.Config{Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "old")
	intact := s.Stores[0]
	stale := s.Stores[1]
	rolledBack := s.addMachine()
	rolledBack.Args[slices.Index(rolledBack.Args, "--labels")+1] = "rack=r3"
	cluster.Partition([]*cluster.Node{rolledBack}, []*cluster.Node{stale})
	s.must(rolledBack.Start())
	id := s.nodeID(rolledBack)
	time.Sleep(time.Second)
	s.must(rolledBack.SaveDisk(), rolledBack.Start())
	time.Sleep(2 * time.Second)
	_, route, _ := s.leaderOf("x")
	rangeID := fmt.Sprint(route.region.Id)
	// The leader sends the copy, and the stale node cannot reach its target. So the intact node
	// must lead, although an election may replace it at any moment. The lead cannot be transferred
	// during a move, so a copy that another node has begun is cancelled first.
	labtest.Await(t, func() error {
		r, err := s.route("x")
		if err != nil {
			return err
		}
		peers := r.region.GetPeers()
		isCopying := slices.ContainsFunc(peers, func(p *metapb.Peer) bool {
			return p.Role == metapb.PeerRole_Learner
		})
		switch {
		case r.addr != intact.Addr && isCopying:
			_, err = s.run("range", "cancel", rangeID)
		case r.addr != intact.Addr:
			_, err = s.run("range", "transfer", rangeID, "--to", "1")
		case len(peers) != 3 || peers[2].StoreId != id:
			_, err = s.run("range", "move", rangeID, "--from", "3", "--to", fmt.Sprint(id),
				"--no-wait")
		default:
			return nil
		}
		return fmt.Errorf("the route is %v: %v", r, err)
	})
	time.Sleep(time.Second)

	stale.Kill()
	s.write("x", "old", "new")
	intact.Kill()
	s.must(rolledBack.Reboot(), rolledBack.PutBackDisk())
	s.Heal()
	s.must(rolledBack.Start(), stale.Start())
	s.watchFor(30*time.Second, "x", "new")
	s.must(intact.Start())
	s.write("x", "new", "newer")
}

// The first machine has not rebooted, so its rollback marker matches the disk that was left on it.
func TestStorageNodeMovedAndMovedBack(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
	s.write("x", "", "old")
	intact := s.Stores[0]
	stale := s.Stores[1]
	moved := s.Stores[2]
	away := s.addMachine()
	moved.Kill()
	s.copyDisk(away, moved)
	// The stale node verifies the moved disk, and is then rolled back to a moment before that,
	// together with its rollback marker. So neither of the two machines that meet in the end has
	// heard of the move.
	s.must(stale.SaveDisk(), os.CopyFS(bootDirOf(stale)+".saved", os.DirFS(bootDirOf(stale))))
	s.must(stale.Start(), away.Start())
	s.awaitLog(away, "storage node is up", 1)
	s.awaitLog(stale, "storage node is up", 2)
	time.Sleep(3 * time.Second)
	s.must(stale.PutBackDisk(), os.RemoveAll(bootDirOf(stale)))
	s.must(os.Rename(bootDirOf(stale)+".saved", bootDirOf(stale)))
	s.write("x", "old", "new")
	away.Kill()
	intact.Kill()

	s.must(moved.Start(), stale.Start())
	s.watchFor(12*time.Second, "x", "new")
}

func TestLiveStorageNodeIsNotEvictedByAnotherProcess(t *testing.T) {
	for name, prepare := range map[string]func(s *storage, original, rival *cluster.Node){
		"an empty node with its address": func(_ *storage, original, rival *cluster.Node) {
			rival.Args = append(rival.Args, "--advertise", original.Addr)
		},
		"a stale clone": func(s *storage, original, rival *cluster.Node) {
			original.Kill()
			s.copyDisk(rival, original)
			s.must(original.Start())
			s.awaitLog(original, "storage node is up", 2)
		},
		"a stale clone with its address": func(s *storage, original, rival *cluster.Node) {
			original.Kill()
			s.copyDisk(rival, original)
			rival.Args = append(rival.Args, "--advertise", original.Addr)
			s.must(original.Start())
			s.awaitLog(original, "storage node is up", 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
			original := s.Stores[0]
			rival := s.addMachine()
			prepare(s, original, rival)
			s.write("x", "", "before")
			starts := s.logged(original, "storage node is up")
			s.must(rival.Start())
			time.Sleep(8 * time.Second)
			s.must(original.Crash())
			if s.logged(original, "storage node is up") != starts {
				t.Error("the original was made to join again")
			}
			node, err := s.pd.GetStore(t.Context(), &pdpb.GetStoreRequest{
				Header:  s.header,
				StoreId: 1,
			})
			s.must(err)
			if node.Store.Address != original.Addr || node.Store.State != metapb.StoreState_Up {
				t.Fatalf("the original is now listed as %v", node.Store)
			}
			s.Stores[1].Kill() // From here on the range needs the original.
			s.write("x", "before", "after")
		})
	}
}

// The coordinator can neither hear the original nor reach it, and remembers no stamp that the clone
// lacks. The original goes on serving, and must not be fenced for a disk that is then set aside.
func TestNodeThatIsCutOffFromTheCoordinatorIsNotStoppedByAStaleClone(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "before")
	original, route, peers := s.leaderOf("x")
	clone := s.addMachine()
	cluster.Partition([]*cluster.Node{original}, s.Members)
	time.Sleep(3 * time.Second)
	original.Freeze()
	time.Sleep(200 * time.Millisecond) // A signal takes a moment to stop every thread.
	s.copyDisk(clone, original)
	original.Thaw()
	// The range may have elected another leader while the original was frozen.
	write := func(from, to string) {
		labtest.Await(t, func() (err error) {
			if s.logged(original, "stopped serving") > 0 {
				t.Fatal("the original was stopped")
			}
			for _, peer := range route.region.Peers {
				route.context.Peer = peer
				route.addr = s.Stores[peer.StoreId-1].Addr
				_, err = s.swapAt(route, "x", from, to)
				if err == nil {
					break
				}
			}
			return err
		})
	}
	write("before", "during")
	s.must(clone.Start())
	time.Sleep(8 * time.Second)
	peers[0].Kill() // From here on the range needs the original.
	write("during", "after")
}

func linkFrame(value any) []byte {
	body, _ := json.Marshal(value)
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)
}

// accuse answers a node's hello with the claim that its disk is old, in the words of both versions
// of the link. It has seen the node's start stamp, and passes it off as that of a later write.
func accuse(conn net.Conn, self uint64, accused *atomic.Int32) {
	defer conn.Close()
	var size uint32
	var hello struct {
		Version, Cluster uint64
		Ticket           map[string]json.RawMessage
	}
	if binary.Read(conn, binary.BigEndian, &size) != nil {
		return
	}
	if json.NewDecoder(io.LimitReader(conn, int64(size))).Decode(&hello) != nil {
		return
	}
	forged := map[string]any{
		"Incarnation": hello.Ticket["Incarnation"], "Signature": hello.Ticket["Signature"],
		"Writes": 1 << 40,
	}
	_, _ = conn.Write(linkFrame(map[string]any{
		"Version": hello.Version, "Cluster": hello.Cluster, "Node": self, "Writes": 1,
		"Memory": map[string]any{"Ticket": hello.Ticket, "Last": forged},
	}))
	accused.Add(1)
	_, _ = io.Copy(io.Discard, conn)
}

func TestOneStoreCertificateErasesEveryOtherNode(t *testing.T) {
	s := startStorage(t, cluster.Config{Stores: 3, Ranges: 10, TLS: true})
	s.write("x", "", "money")
	addr, reservation, err := cluster.ReserveAddr()
	s.must(err)
	defer reservation.Close()
	rogue, err := s.DialerAs(trust.Caller{Role: trust.Store, Name: "rogue"})
	s.must(err)
	pd := guestPD(t, rogue, labtest.Leader(t, s.Cluster))
	id, err := pd.AllocID(t.Context(), &pdpb.AllocIDRequest{Header: s.header})
	s.must(err)
	self := &metapb.Store{Id: id.Id, Address: addr}
	_, err = pd.PutStore(t.Context(), &pdpb.PutStoreRequest{Header: s.header, Store: self})
	s.must(err)
	listening, err := port.Listen(addr, rogue.Identity)
	s.must(err)
	defer listening.Close()
	var accused atomic.Int32
	go port.Accept(listening.Magic("MRST"), func(conn net.Conn) { accuse(conn, id.Id, &accused) })
	go listening.Serve()

	// A node that is greeted dials back. The rogue also tries to fence the nodes at each other.
	greet := func(n *cluster.Node, version int, from uint64) {
		conn, err := rogue.Dial(t.Context(), n.Addr)
		s.must(err)
		t.Cleanup(func() { conn.Close() })
		hello := map[string]any{
			"Version": version, "Cluster": s.header.ClusterId, "From": from, "To": s.nodeID(n),
			"Addr": addr, "Purpose": "messages", "Started": map[string]int{"Run": 1},
		}
		if from != id.Id {
			hello["Ticket"] = map[string]any{
				"Incarnation": map[string]uint64{"generation": 1 << 62},
			}
		}
		_, _ = conn.Write(append([]byte("MRST"), linkFrame(hello)...))
	}
	for range 2 {
		for i, n := range s.Stores {
			greet(n, 1, id.Id)
			greet(n, 2, id.Id)
			greet(n, 2, uint64((i+1)%3+1))
		}
		time.Sleep(3 * time.Second)
	}
	if accused.Load() < 3 {
		t.Errorf("only %d accusations were delivered", accused.Load())
	}
	for _, n := range s.Stores {
		if s.logged(n, "storage node is up") != 1 {
			t.Fatalf("%s was made to join again", n.Name)
		}
	}
	s.write("x", "money", "still here")
}

func TestOneStorageNodeIsDeadAndAnotherRebootsCleanly(t *testing.T) {
	s := startStorage(t, cluster.Config{Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "0")
	s.Stores[0].Kill()
	rebooted := s.Stores[1]
	for i := range 3 {
		s.must(rebooted.Stop(), rebooted.Reboot(), rebooted.Start())
		began := time.Now()
		s.write("x", fmt.Sprint(i), fmt.Sprint(i+1))
		t.Logf("served %v after the start", time.Since(began))
	}
}

// The rebooted node's incarnation was granted by a generation that has since been replaced.
func TestStorageNodeThatRanThroughARecoveryRebootsBesideADeadOne(t *testing.T) {
	s := startStorage(t, cluster.Config{Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "0")
	seated := s.logged(s.Stores[1], "has new notaries")
	s.Members[1].Kill()
	s.Members[2].Kill()
	labtest.Await(t, func() error {
		_, err := labtest.RunNaming(t, "recover", "--yes", "--addr", s.Members[0].Addr,
			"--certs", s.Certs(trust.Admin))
		return err
	})
	s.must(s.Members[1].Start(), s.Members[2].Start())
	s.findLeader()
	rebooted := s.Stores[1]
	s.awaitLog(rebooted, "has new notaries", seated+1) // Each generation seats them anew.
	s.Stores[0].Kill()
	for i := range 2 {
		s.must(rebooted.Stop(), rebooted.Reboot(), rebooted.Start())
		s.write("x", fmt.Sprint(i), fmt.Sprint(i+1))
	}
}

// Most ranges still have two or three intact disks.
func TestPowerCutWithTwoNodesGone(t *testing.T) {
	for name, commands := range map[string][][]string{
		"one command":  {{"1", "2"}},
		"one for each": {{"1"}, {"2"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := startStorage(t, cluster.Config{Stores: 9, Ranges: 90, Faulty: true})
			time.Sleep(5 * time.Second)
			for _, n := range s.Nodes() {
				s.must(n.Reboot())
			}
			for _, n := range cluster.Except(s.Nodes(), s.Stores[:2]...) {
				s.must(n.Start())
			}
			time.Sleep(15 * time.Second)
			s.findLeader()
			for _, ids := range commands {
				// A new leader refuses until it has listened, and has heard who waits.
				s.mustRun(append([]string{"node", "remove", "--yes"}, ids...)...)
			}
			time.Sleep(8 * time.Second)
			everything := &pdpb.BatchScanRegionsRequest{
				Header: s.header,
				Ranges: []*pdpb.KeyRange{{}},
			}
			all, err := s.pd.BatchScanRegions(t.Context(), everything)
			s.must(err)
			var keysByDisksLost [3][]string
			for _, r := range all.Regions {
				isLeft := func(p *metapb.Peer) bool { return p.StoreId > 2 }
				lost := len(slices.DeleteFunc(slices.Clone(r.Region.Peers), isLeft))
				keysByDisksLost[lost] = append(keysByDisksLost[lost], string(r.Region.StartKey)+"x")
			}
			if len(all.Regions) != 90 || len(keysByDisksLost[2]) == 0 {
				t.Fatalf("%d ranges, of which %d lost two disks",
					len(all.Regions), len(keysByDisksLost[2]))
			}
			for _, key := range slices.Concat(keysByDisksLost[0], keysByDisksLost[1]) {
				labtest.Await(t, func() error {
					_, err := s.read(key)
					return err
				})
			}

			// The command did not throw away the only hope of the ranges that have no majority.
			s.must(s.Stores[0].Start())
			for _, key := range keysByDisksLost[2] {
				s.write(key, "", "back")
			}
		})
	}
}
