# rebuild-unnamed-node: `range recover` gave up a node that nobody had named, and emptied its keys

**Status:** fixed.

**How it showed.** While the command waited its 45 s, the survivor's machine rebooted, and its node ran for 5 s
with the disk not mounted. The command gave that node up for good, without a word. With `--accept-total-loss`, which
another span needed, it then rebuilt the survivor's keys from nothing. Every acknowledged write to them was lost.

**Found by** a tester, on real processes.

**Cause.** An empty node makes the one that it replaces count as lost, but free to return. Each attempt gave up all
that counted as lost, and not only those of the plan that the operator had confirmed.

**Fix.** An attempt refuses while a node that may still return counts as lost and is not named. The command prints
that, and goes on if the node is back within 2 minutes. It also lists a span again if more is lost there than the
plan said.

**Cost.** If that node's disk is really gone, the command must be run again.

**Second reader.** The first case passes on real processes, as does a survivor that starts on an old copy of its
disk. Two other ways lost every write. One is [plan-outlasts-restore](plan-outlasts-restore.md). In the other, the disk
was unmounted just before the command. The plan then added that node to the named ones, and `--yes` confirmed it unseen.
With names and `--accept-total-loss`, the plan is now refused too. Without that flag or without names, it still lists
such a node as lost. `TestAPlanForNamedNodesEmptiesNoKeysOfAnotherThatMayReturn` shows it.

**Tests.** `TestARebuildGivesUpNoUnnamedNodeThatMayReturn` in `internal/placement/rebuild`.
