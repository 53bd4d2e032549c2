# put-back-beside-restart: a member that was put back beside a restarted peer sent timestamps back

**Status:** fixed. An independent check, by a model, found it.

**How it showed.** One member was down for 20 s. The leader died, and the third was put back by that time, with its memory and its clock. The next timestamp was 17 s lower, and a read was stale.

**Cause.** Nobody had kept the time, so the floor came from the earlier of two wall clocks. The old log's horizon was still open, and nothing asked the keepers.

**Fix.** Such a leader [asks the keepers first](regroup-ignores-later-roll.md). If they have a later roll and no member has kept the time, it starts above that roll's horizon.
Otherwise its floor must reach the keepers' time, which covers a rollback during which no roll was stored. A keeper's time is the later of its wall clock, and the roll's time plus how long it has held it.
The leader waits until that time has come, so a keeper's wrong date moves no timestamp ahead.

**Cost.** Up to 40 s without timestamps after such a rollback, or after a cold start at which the members' clocks are behind most keepers'.

**Not covered.** The corners in [the second reading](../runs/second-reading-of-doubt.md) in which no member doubts the victim. No floor is taken there, so no keeper is asked. One of them [was a bug](late-answer-hides-rollback.md).

**Test.** `TestAMemberThatIsPutBackBesideARestartedPeerKeepsTheOrder`, with two mutants.
