package logqueue

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

func TestALogThatIsNotReadDropsItsNewestLinesAndCountsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = 50_000 // They have about 5 MB.
		reader, writer := io.Pipe()
		q := New(writer)
		line := func(i int) string { return fmt.Sprintf("%099d", i) }
		for i := range lines {
			fmt.Fprintln(q, line(i))
			synctest.Wait()
		}
		if q.FlushBeforeExit() {
			t.Error("Flush succeeds although nothing has been read")
		}

		go func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			writer.CloseWithError(q.Flush(ctx))
		}()
		read := 0
		scanner := bufio.NewScanner(reader)
		for ; scanner.Scan(); read++ {
			if scanner.Text() != line(read) {
				t.Fatalf("line %d reads %q", read, scanner.Text())
			}
		}
		if scanner.Err() != nil || q.Dropped() == 0 || read+int(q.Dropped()) != lines {
			t.Errorf("of %d lines, %d were read and %d dropped: %v",
				lines, read, q.Dropped(), scanner.Err())
		}
	})
}

// smallDisk takes roomBytes, and then fails.
type smallDisk struct {
	content   []byte
	roomBytes int
}

func (d *smallDisk) Write(b []byte) (int, error) {
	n := min(len(b), d.roomBytes-len(d.content))
	d.content = append(d.content, b[:n]...)
	if n < len(b) {
		return n, io.ErrShortWrite
	}
	return n, nil
}

func TestALineThatCouldNotBeWrittenIsNotConfirmed(t *testing.T) {
	disk := &smallDisk{roomBytes: 9}
	q := New(disk)
	confirm := func(line string, want bool) {
		if err := q.Confirm(t.Context(), func() { fmt.Fprintln(q, line) }); (err == nil) != want {
			t.Errorf("confirming %q gave %v, and the log is %q", line, err, disk.content)
		}
	}
	confirm("first", true)
	confirm("second", false)
	confirm("third", false)
	disk.roomBytes = 100
	confirm("fourth", true)
	if string(disk.content) != "first\nsec\nfourth\n" || q.Dropped() != 2 {
		t.Errorf("the log is %q, and %d lines count as dropped", disk.content, q.Dropped())
	}
}

func TestAFullLogIsFailingUntilItHasRoomThoughNothingElseIsLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &smallDisk{}
		q := New(disk)
		defer slog.SetDefault(slog.Default())
		slog.SetDefault(slog.New(slog.NewTextHandler(q, nil)))
		isFailing := func() bool {
			defer synctest.Wait()
			return q.IsFailing()
		}
		slog.Info("lost")
		synctest.Wait()
		for range 3 {
			if !isFailing() {
				t.Fatal("a full log passes for sound")
			}
		}
		disk.roomBytes = 1000
		isFailing()
		if isFailing() {
			t.Errorf("a log with room is failing, and holds %q", disk.content)
		}
	})
}

func TestALogIsFailingWhileAWriteIsBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		q := New(writer)
		fmt.Fprintln(q, "line")
		if q.IsFailing() {
			t.Error("a write that has just begun counts as blocked")
		}
		time.Sleep(Patience)
		if !q.IsFailing() {
			t.Error("a blocked log passes for sound")
		}
		bufio.NewScanner(reader).Scan()
		time.Sleep(Patience)
		if q.IsFailing() {
			t.Error("a log that has been read is failing")
		}
	})
}
