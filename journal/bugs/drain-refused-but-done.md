# drain-refused-but-done: a command said "refused" about a change that it had made

**Status:** fixed.

**How it showed.** The leader changed as `drain` was confirmed. In 4 tries of 12 the command exited with 4, which means
that nothing was changed, while the node was being emptied.

**Found by** a tester, on real processes.

**Cause.** A call that is safe to repeat is sent again after a change of leader, and only the last error was kept. The
new leader committed the first try, and refused the second.

**Fix.** Once a try may have begun, no command passes a later refusal on as one. It exits with 3, and says that a
change may have been made (`ThroughLeaderChanges` in `internal/api/adminclient`).

**Second reader.** On real processes, 12 tries gave 0 or 3, and never 4. The commands that repeat a call were read,
and nothing more was found.

**Tests.** `TestARefusalAfterATryThatMayHaveBegunIsNoRefusal` in that package.
