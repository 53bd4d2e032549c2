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
in two runs of the same case. It has had no second reader.

**Test.** `TestAValueThatCannotBeReadIsNotTakenForEmpty` in `internal/store`.
