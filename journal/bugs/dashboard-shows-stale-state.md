# dashboard-shows-stale-state: the dashboard showed its last knowledge as the present

**Status:** fixed.

**Found by** a model that used the dashboard as a newcomer would.

**How it showed.** "Slowest wait" read 0 ms through an outage, and then 688 ms, where gateways had waited 43.6 s. The lane of a dead or frozen member said "follows". The heat map showed full load while nothing was served, and a search called dead nodes "follower".

**Cause.** A frontend times only the requests that it answers, from their last attempt. The page drew each moment and each column until the next, however late that was. A range without a leader sends no report, so the range map keeps its last load and roles. A search was made once.

**Fix.** The wait is named for what it is, the time inside a frontend. It is unknown for each second that a second or more without any answer reaches into, and the page says how long that has lasted. Times that the member did not record are hatched in the lanes and charts, and a member without a leader does not "follow". The heat map hatches each row with a range that is not known to be served, and all rows while no leader answers. A search is repeated each second, and goes by the nodes' states.

**Rejected.** Each member could ask for a timestamp every second, and time that. An idle cluster would then never be idle. Gathering the gateways' own reports every second costs a call to every frontend, and no report gets through some outages.

**Cost.** The member cannot tell an outage from a time when nobody asked, so an idle cluster's wait is unknown too. A leader of 0.2.0 marks no rows. The heat map's sweep now assesses each range, which was not timed.

**Tests.** `TestTheWaitIsUnknownThroughAnOutageAndAtItsEnd`, `TestTheHeatEndsWhileNoLeaderAnswers` and `TestHeatLeavesOutTheLastLoadOfARangeThatIsNotServed`. In Chromium, `TestANewcomerIsToldWhatIsNotKnownInAnOutage`.
