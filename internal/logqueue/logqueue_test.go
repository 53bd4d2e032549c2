package logqueue

import (
	"bufio"
	"context"
	"fmt"
	"io"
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
