# put-back-never-exits: a process whose VM was put back never exits if its log is blocked

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Two faults: a VM is put back, and its standard error is a full pipe

**How it showed.** A member and a storage node both still ran 20 s after the generation counter changed. 15 s after SIGTERM they had not both ended either. So no supervisor starts them again. With room in the pipe, both exit at once. No wrong answer was looked for. 2 of 2 runs; control passed.

**Cause.** `Machine.ExitIfPutBack` wrote straight to standard error before it exited. Every goroutine that read the clock blocked in that write.

**Fix.** The line goes through the log's queue, and the process exits within 2 s. No caller returns meanwhile.

**Cost.** None.

**Test.** `TestAProcessThatWasPutBackExitsThoughItsLogIsBlocked` in `internal/machine`.
