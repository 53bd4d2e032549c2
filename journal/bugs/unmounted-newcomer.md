# unmounted-newcomer: after a restore, an empty node kept a newer node from its own address

**Status:** fixed.

**How it showed.** A node was newer than the backup. After the restore its machine started once without
its disk mounted, and joined as an empty node. With the disk back, the node was refused for good with
"duplicate address". Its peers waited for it, so no key was served, and `status` advised to start it.
That breaks P8 and P9. Release 0.1.0 also serves nothing. A node that the backup knew returned at once.

**Found by** a second reader of [restore-reused-address](restore-reused-address.md), on real processes.

**Cause.** Only a node's record showed that the address had been its own, and the restore had forgotten
that record (`admit` in `internal/placement/nodes.go`).

**Fix.** After the first generation, a node that has run but that this generation has yet to hear displaces a
later node that the generation has heard there. As always, it must answer at the address and hold that
node's certificate, and that node must be silent. At first the rule covered only a node with no record. One that
had moved since the backup was still refused for good, on real processes.

**Cost.** If such a node is started at a stopped, later node's address by mistake, that one counts as lost
until it returns. That [could lose a write](displaced-notary.md), so the later node now only gives up the address.

**Tests.** `TestAForgottenNodeTakesItsAddressBackFromAnEmptyOne` in `internal/placement`. On real
processes all keys are now served within seconds, with and without TLS. For the node that moved,
`TestANodeWhoseMoveWasForgottenTakesItsAddressBackFromAnEmptyOne` there, and the heavy
`TestANodeThatMovedAfterTheBackupTakesItsAddressBackFromAnEmptyOne` in `internal/lab/checks/safety`.

**Second reader.** The first case passes on real processes, with and without TLS. The cost was tried under load:
a removed disk that the backup never knew was started at its stopped successor's address. Keys stayed
served, and the successor took the address back within seconds. By reading, a forgotten node that another
has banned also displaces the later node, though it is then shut out itself.
Another reader ran the first case under TLS and the test of the node that moved, after the rule was widened, and found nothing.
