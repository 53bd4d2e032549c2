package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"
)

// logPipe stands for a log collector, which copies a process's output from a pipe to a file.
type logPipe struct {
	reader *os.File
	// stuck is held while the collector is to read nothing.
	stuck   sync.Mutex
	drained chan struct{}
}

// openLog returns the file for a process's output, and its collector if there is to be one.
func (n *Node) openLog() (*os.File, *logPipe, error) {
	file, err := os.OpenFile(n.LogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil || !n.pipesLog {
		return file, nil, err
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		file.Close()
		return nil, nil, err
	}
	pipe := &logPipe{reader: reader, drained: make(chan struct{})}
	go pipe.copyTo(file)
	return writer, pipe, nil
}

// copyTo leaves out the zero bytes with which BlockLog fills the pipe.
func (p *logPipe) copyTo(file *os.File) {
	defer close(p.drained)
	defer file.Close()
	defer p.reader.Close()
	buffer := make([]byte, 4096)
	for {
		size, err := p.reader.Read(buffer)
		if err != nil {
			return
		}
		p.stuck.Lock()
		_, _ = file.Write(bytes.ReplaceAll(buffer[:size], []byte{0}, nil))
		p.stuck.Unlock()
	}
}

// awaitDrained lets the last words of a process that has exited reach the file, unless the log is
// blocked.
func (p *logPipe) awaitDrained() {
	if p == nil {
		return
	}
	select {
	case <-p.drained:
	case <-time.After(time.Second):
	}
}

// BlockLog makes every write of the running process to its log hang, until unblock is called. It
// needs Config.PipesLogs.
func (n *Node) BlockLog() (unblock func(), err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	// Opened anew, the pipe can be non-blocking for us while it blocks the process.
	stderr := fmt.Sprintf("/proc/%d/fd/2", n.process.Pid)
	writer, err := syscall.Open(stderr, syscall.O_WRONLY|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	if err != nil {
		return func() {}, err
	}
	defer syscall.Close(writer)
	pipe := n.process.log
	pipe.stuck.Lock()
	// A read that was under way makes room once more, so the pipe is filled twice.
	for range 2 {
		time.Sleep(10 * time.Millisecond)
		for err = nil; err == nil; {
			_, err = syscall.Write(writer, make([]byte, 16))
		}
	}
	if errors.Is(err, syscall.EAGAIN) {
		err = nil
	}
	return pipe.stuck.Unlock, err
}
