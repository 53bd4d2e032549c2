# unmounted-witness: an empty node in a witness's place let a rebuilt range serve old data

**Status:** fixed.

**How it showed.** On real processes. A range was rebuilt on its one survivor, and the coordinator was
restored from an earlier backup. The two old nodes came back, and waited for the survivor. That machine
started without its disk mounted, and the old nodes at once served the value from before the rebuild.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** An empty node at a witness's address counted as proof that the witness's disk was gone
([restore-before-rebuild](restore-before-rebuild.md)). It proves nothing of the kind, and no operator had
agreed to give that disk up.

**Fix.** That rule is deleted (`internal/placement/witness.go` and `incarnations.go`). The wait ends when
the witness is heard, or on `meridian node remove`, as P8 says. `status` names that command.

An empty node still ends the other wait, for a node to verify a disk. Harm there takes an old disk as well
as the missing one, and P4 counts those as two.

**Second reader.** By reading, a displaced witness is not removed as empty while any keys lack a fresh
route. On real processes, a node that started once without its disk after a restore was taken back at once if
the backup knew it. If not, it was refused: [unmounted-newcomer](unmounted-newcomer.md).

**Cost.** If a node's disk is replaced across `restore` or `recover`, or so shortly before that its ranges
still name it, they wait for one `meridian node remove`. A group that is back within 40 s still spares the
nodes that ran throughout.

**Tests.** `TestAnEmptyNodeInPlaceOfAWitnessDoesNotEndTheWait` in `internal/lab/checks/safety`, and
`TestAStandInDoesNotAccountForItsPredecessor` in `internal/placement`.
