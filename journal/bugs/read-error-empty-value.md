# read-error-empty-value: a failed disk read makes a raw read return an empty value

**Status:** fixed.

**How it showed.** On real processes, eight raw keys were overwritten and read at a busy leader, while one read of its tables in four failed with `EIO`.
Five of 1,365 answers to `Get` were an empty value, which nobody had written, with no error. With one failure in ten, it was one of 856.
Without the fault, none of 28,917 was wrong. Release 0.1.0 has the same code.

**Found by** the second reader of [read-error-halts-replica](read-error-halts-replica.md), who read Pebble's `Get`.

**Cause.** A read uses a snapshot of Pebble. If its key is overwritten and flushed meanwhile, Pebble keeps the older value in a block apart from the key.
If that block cannot be read, `Get` returns an empty value and no error. Only the closer that it returns has the error, and `access.stored` ignored that.
An apply reads only the latest values, which are stored with their keys, so replicas did not diverge.

**Fix.** The closer's error fails the request. The one other call of Pebble's `Get` already checked it. With the fix, none of 4,991 answers was wrong
in two runs of the same case.

**Second reader.** In the same case, none of 2,252 answers was wrong. No sibling was found. Every other use of a value from Pebble ends with a check of its
iterator, and none seeks in between, which would clear the error. An outgoing copy ends without its last frame, and is not installed. In a test, each read of a
table was failed in turn, under snapshots, for reads, searches for locks and garbage, and copies. All 364,176 failures were reported, and compactions that met one
changed no data. The members' log and backups do not use Pebble, and by reading, their readers report a failed read.

**Test.** `TestAValueThatCannotBeReadIsNotTakenForEmpty` in `internal/store`.
