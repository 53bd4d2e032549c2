package drill

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// logToPipe makes a node's log a pipe that is never read, before that node starts. Closing the
// result takes the pipe's only reader away.
//
//suite:real It needs the kernel's pipes, which fill.
func logToPipe(t *testing.T, n *cluster.Node) *os.File {
	labtest.Must(t, syscall.Mkfifo(n.LogPath(), 0o600))
	reader, err := os.OpenFile(n.LogPath(), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	labtest.Must(t, err)
	// Otherwise a failed test would wait for ever to show the log.
	t.Cleanup(func() { _ = errors.Join(reader.Close(), os.Remove(n.LogPath())) })
	return reader
}

// fillLog stands for the lines of some hours.
func fillLog(t *testing.T, n *cluster.Node) {
	writer, err := syscall.Open(n.LogPath(), syscall.O_WRONLY|syscall.O_NONBLOCK, 0)
	labtest.Must(t, err)
	defer syscall.Close(writer)
	for err == nil {
		_, err = syscall.Write(writer, []byte{'\n'})
	}
	if !errors.Is(err, syscall.EAGAIN) {
		t.Fatal(err)
	}
}

func TestServersWhoseLogsNobodyReadsGoOnServing(t *testing.T) {
	t.Parallel()
	c := labtest.New(t, cluster.Config{Stores: 3})
	for _, n := range c.Members {
		logToPipe(t, n)
	}
	var closing []*os.File
	for _, n := range c.Stores {
		closing = append(closing, logToPipe(t, n))
		fillLog(t, n)
	}
	labtest.Must(t, c.Start(labtest.Context(t)))
	for _, n := range c.Members {
		fillLog(t, n) // Founding the group is an action, which had to be audited.
	}
	db := labtest.DB(t, c)
	labtest.Must(t, db.Put(labtest.Context(t), []byte("k"), []byte("before")))

	for _, reader := range closing {
		labtest.Must(t, reader.Close())
	}
	labtest.Leader(t, c).Kill()
	gateway, err := client.Dial(labtest.Context(t), c.Addrs())
	labtest.Must(t, err)
	defer gateway.Close()
	_, err = gateway.Timestamp(labtest.Context(t))
	labtest.Must(t, err)
	labtest.Must(t, db.Put(labtest.Context(t), []byte("k"), []byte("after")))

	// An action that would leave no trace in the audit log is refused.
	_, err = labtest.Run(t, "pause", "--addr", c.AddrFlag())
	if err == nil || !strings.Contains(err.Error(), "log is not being read") {
		t.Errorf("an action with a blocked audit log gives %v", err)
	}
	for _, n := range c.Stores {
		labtest.Must(t, errors.Join(n.Crash(), n.Stop()))
	}
}
