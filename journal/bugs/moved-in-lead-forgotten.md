# moved-in-lead-forgotten: one fast clock deleted the record of the group's lead

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A cluster without a roll had moved in 10 minutes ahead. The leader's wall clock was an hour fast for 4 s. When all disks were later put back by 30 s, timestamps went back by 27 s.

**Cause.** Placement lowered the record to the ceiling less the leader's own wall clock, and nothing raised it again. It also fell while the ceiling stood still at the roll's horizon. No simulator ran that code.

**Fix.** The leader compares the group's clock with most wall clocks, and logs the lead with its next ceiling, upwards too. [The options](../the-clocks-lead.md) include those that failed.

**Cost.** If most clocks are slow, and are set right while no member runs, time moves ahead by as much, up to an hour. Keepers with right clocks prevent that.

**Tests.** `TestLeadStorms` and `TestOneWrongClockDoesNotChangeTheLoggedLead` in `groupsim`, with mutants.
