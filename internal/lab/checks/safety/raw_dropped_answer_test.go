package safety

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/rawkv"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
)

// deafen has the kernel drop all data that comes for a connection. Bare acknowledgements pass, so
// that the connection can still send.
func deafen(t *testing.T, conn *net.TCPConn) {
	socket, err := conn.SyscallConn()
	labtest.Must(t, err)
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 12}, // The header's length, times 4.
		{Code: unix.BPF_ALU | unix.BPF_RSH | unix.BPF_K, K: 2},
		{Code: unix.BPF_MISC | unix.BPF_TAX},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_X, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 16},
	}
	filter := unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
	_ = socket.Control(func(fd uintptr) { // It fails only if the client has closed the connection.
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter)
	})
	if errors.Is(err, unix.EPERM) {
		t.Skip("this kernel lets only a privileged process put a filter on a TCP socket")
	}
	labtest.Must(t, err)
}

// This is the scene of loseAnswerOfABatch, but the answer never reaches the client's TCP.
func TestARebuiltRawBatchUndoesNoLaterWriteAfterItsAnswerWasDropped(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 1, Ranges: 1})
	s.write("x", "", "0")
	var mu sync.Mutex
	var conns []*net.TCPConn
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			conns = append(conns, conn.(*net.TCPConn))
		}
		return conn, err
	}
	loseMarks := func(
		ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn,
		method string, open grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := open(ctx, desc, conn, method, options...)
		return markLosingStream{stream}, err
	}
	stock.Hush()
	client, err := rawkv.NewClientWithOpts(t.Context(), s.Addrs(), rawkv.WithGRPCDialOptions(
		grpc.WithContextDialer(dial), grpc.WithChainStreamInterceptor(loseMarks)))
	s.must(err)
	defer client.Close()
	key := []byte("x")
	get := func() error {
		_, err := client.Get(t.Context(), key)
		return err
	}
	for range 10 { // The client takes its connections in turn, and each must be in use.
		labtest.Await(t, get)
	}
	mu.Lock()
	deaf := slices.Clone(conns)
	mu.Unlock()
	for _, conn := range deaf {
		deafen(t, conn)
	}

	ended := make(chan error, 1)
	go func() { ended <- client.BatchPut(t.Context(), [][]byte{key}, [][]byte{[]byte("1")}) }()
	labtest.Await(t, func() error {
		if value, err := s.read("x"); value != "1" {
			return errors.Join(errors.New("the batch has not been applied"), err)
		}
		return nil
	})
	s.write("x", "1", "later")
	labtest.Await(t, func() error {
		_, err := s.run("range", "split", "--key", "m")
		return err
	})
	time.Sleep(2 * time.Second) // The node waits 0.5 s for the acknowledgement.
	for _, conn := range deaf {
		_ = conn.SetLinger(0)
		conn.Close()
	}
	labtest.Await(t, get)
	t.Log("the batch's error:", <-ended)

	var last string
	labtest.Await(t, func() (err error) {
		last, err = s.read("x")
		return err
	})
	if last != "later" {
		t.Errorf("the batch was applied twice, and left %q", last)
	}
}

// A client's next batch often takes another connection, while the last acknowledgement is delayed.
// And a client that closes has acknowledged its answers.
func TestBatchesThatRepeatAPairAreNotTakenForCopies(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 1, Ranges: 1})
	s.write("x", "", "0")
	keys := [][]byte{[]byte("a"), []byte("b")}
	for round := range 10 {
		client, err := stock.Raw(t.Context(), s.Addrs(), "")
		s.must(err)
		for i := range 10 {
			values := [][]byte{[]byte("same"), fmt.Append(nil, round, i)}
			s.must(client.BatchPut(t.Context(), keys, values))
		}
		if round%5 == 0 {
			time.Sleep(time.Second)
		}
		client.Close()
	}
}
