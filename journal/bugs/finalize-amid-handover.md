# finalize-amid-handover: `upgrade finalize` gave up when the lead moved

**Status:** fixed.

**How it showed.** In an upgrade's test, the leader handed over 17 ms after the command had arrived. The command ended with an unknown outcome, though nothing had failed.

**Found by** that test. It was first taken for the test's fault, and the test repeated the command. A model that read that change found it weaker.

**Cause.** Finalizing twice does what finalizing once does, but it was not among the actions that the admin client repeats after a change of leader.

**Fix.** It is among them now, and the tests no longer repeat it.

**Cost.** If the first try took effect, the command says that the level was active already.

**Test.** `TestFinalizingOutlastsAChangeOfLeader` in `internal/cli`.
