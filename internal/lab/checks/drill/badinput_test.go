package drill

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

func expectError(t *testing.T, err error, says string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), says) ||
		strings.Contains(err.Error(), "goroutine") {
		t.Fatalf("want an error that says %q, got: %v", says, err)
	}
	t.Log(err)
}

func openTso(
	t *testing.T, ctx context.Context, c *cluster.Cluster, n *cluster.Node,
) (tso pdpb.PD_TsoClient, clusterID uint64) {
	conn, err := c.GRPC(n)
	labtest.Must(t, err)
	t.Cleanup(func() { conn.Close() })
	members, err := pdpb.NewPDClient(conn).GetMembers(ctx, &pdpb.GetMembersRequest{})
	labtest.Must(t, err)
	tso, err = pdpb.NewPDClient(conn).Tso(ctx)
	labtest.Must(t, err)
	return tso, members.Header.ClusterId
}

//suite:real A flood must be able to take a member's processor time.
func TestABadClientHurtsOnlyItself(t *testing.T) {
	c := labtest.Start(t, cluster.Config{})
	bystander := startTraffic(t, stockClient(t, c))
	for _, n := range c.Members {
		for _, bad := range []struct {
			count        uint32
			otherCluster uint64
			says         string
		}{{0, 0, "count"}, {math.MaxUint32, 0, "count"}, {1, 1, "cluster"}} {
			tso, clusterID := openTso(t, labtest.Context(t), c, n)
			tso.Send(&pdpb.TsoRequest{
				Header: &pdpb.RequestHeader{ClusterId: clusterID + bad.otherCluster},
				Count:  bad.count,
			})
			_, err := tso.Recv()
			expectError(t, err, bad.says)
		}
		sendGarbage(t, n)
		neverRead(t, c, n)
	}
	bystander.expectUnnoticed()
	labtest.Must(t, c.Settle(labtest.Context(t)))
}

// sendGarbage follows the opening of each protocol on the port with noise, and waits to be hung up
// on.
func sendGarbage(t *testing.T, n *cluster.Node) {
	noise := make([]byte, 1<<16)
	rand.NewChaCha8([32]byte{}).Read(noise)
	for _, opening := range []string{
		"", "GET ", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", "\x16\x03\x01\x02",
	} {
		conn, err := net.Dial("tcp", n.Addr)
		labtest.Must(t, err)
		conn.SetDeadline(time.Now().Add(labtest.Timeout))
		conn.Write(append([]byte(opening), noise...))
		if _, err := io.Copy(io.Discard, conn); os.IsTimeout(err) {
			t.Fatalf("%s keeps a connection that sent %q and noise", n.Name, opening)
		}
		conn.Close()
	}
	udp, err := net.Dial("udp", n.Addr)
	labtest.Must(t, err)
	defer udp.Close()
	for size := range 200 {
		udp.Write(noise[size : 2*size])
	}
}

// neverRead leaves a client that sends requests until the test ends, and reads no answer.
func neverRead(t *testing.T, c *cluster.Cluster, n *cluster.Node) {
	tso, clusterID := openTso(t, t.Context(), c, n)
	request := &pdpb.TsoRequest{Header: &pdpb.RequestHeader{ClusterId: clusterID}, Count: 1}
	for range 2000 {
		labtest.Must(t, tso.Send(request))
	}
	go func() {
		for tso.Send(request) == nil {
		}
	}()
}

func TestAMemberThatIsStartedWronglySaysSoAndHarmsNobody(t *testing.T) {
	c := labtest.Start(t, cluster.Config{})
	bystander := startTraffic(t, stockClient(t, c))
	n := cluster.Except(c.Members, labtest.Leader(t, c))[0]
	rightly := slices.Clone(n.Args)
	set := func(args []string, flag, value string) { args[slices.Index(args, flag)+1] = value }

	t.Run("a second process on one directory", func(t *testing.T) {
		addr, reservation, err := cluster.ReserveAddr()
		labtest.Must(t, err)
		defer reservation.Close()
		second := slices.Clone(rightly)
		set(second, "--listen", addr)
		_, err = labtest.Run(t, second...)
		expectError(t, err, "another process")
	})

	// Each of these spoils the node in its own way. It must refuse to run, and be its old self once
	// restored.
	for _, wrong := range []struct {
		name, says string
		spoil      func(t *testing.T)
	}{
		{"another cluster's directory", "cluster", func(t *testing.T) {
			other := labtest.Start(t, cluster.Config{})
			other.Close()
			set(n.Args, "--data", other.Node(n.Name).DataDir())
		}},
		{"another member's directory", "member", func(t *testing.T) {
			set(n.Args, "--name", cluster.Except(c.Members, n)[0].Name)
		}},
		{"a corrupt directory", "corrupt", func(t *testing.T) { corrupt(t, n.DataDir()) }},
		{"a list of peers that disagrees", "--peers", func(t *testing.T) {
			n.Args[slices.Index(n.Args, "--peers")+1] += ",x=127.0.0.1:1,y=127.0.0.1:2"
		}},
	} {
		t.Run(wrong.name, func(t *testing.T) {
			labtest.Must(t, n.SaveDisk())
			defer func() {
				n.Args = slices.Clone(rightly)
				labtest.Must(t, n.PutBackDisk())
				labtest.Must(t, c.Start(labtest.Context(t)))
			}()
			wrong.spoil(t)
			_, err := labtest.Run(t, n.Args...)
			expectError(t, err, wrong.says)
		})
	}
	bystander.expectUnnoticed()
}

func TestADirectoryOfAnEarlierClusterAtTheSameAddressesIsRefused(t *testing.T) {
	c := labtest.Start(t, cluster.Config{})
	n := c.Members[2]
	labtest.Must(t, n.SaveDisk())
	for _, member := range c.Members {
		labtest.Must(t, member.Wipe())
	}
	for _, member := range c.Members {
		labtest.Must(t, member.Start())
	}
	labtest.Must(t, c.Init(labtest.Context(t)))
	labtest.Must(t, c.Start(labtest.Context(t)))
	labtest.Must(t, n.PutBackDisk())
	traffic := startTraffic(t, stockClient(t, c))
	_, err := labtest.Run(t, n.Args...)
	expectError(t, err, "belongs to cluster")
	traffic.awaitService()
}

// corrupt flips bits in the first half of every file, where no torn write could explain them.
func corrupt(t *testing.T, dir string) {
	labtest.Must(t, filepath.WalkDir(dir, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for i := 20; i < len(content)/2; i += 50 {
			content[i] ^= 0x55
		}
		return os.WriteFile(path, content, 0o600)
	}))
}
