# put-back-never-exits: a process whose VM was put back never exits if its log is blocked

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Two faults: a VM is put back, and its standard error is a full pipe

**How it showed.** A member and a storage node both still ran 20 s after the generation counter changed. 15 s after SIGTERM they had not both ended either. So no supervisor starts them again. With room in the pipe, both exit at once. No wrong answer was looked for. 2 of 2 runs; control passed.

**Cause.** `Machine.ExitIfPutBack` (internal/machine/vmgeneration.go) writes straight to `os.Stderr` before `os.Exit`. Every goroutine that reads the clock blocks in that write. Read, and the control confirms it.

**A fix, not yet tried.** The exit must not depend on the log. Queue the line, wait briefly with `logqueue.Stderr.FlushBeforeExit`, and exit. No caller may return from `ExitIfPutBack` meanwhile, or it could answer from the old memory.

**Test.** `TestPutBackNeverExits`, which is marked as expected to fail.
