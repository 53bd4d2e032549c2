# dead-keepers-raise-no-alert: nobody was paged while timestamps ran on the reserve

**Status:** fixed. An independent check of 917675b2, by a model, found it.

**How it showed.** Two of three keepers died, and no alert became pending. A member's reboot then stopped timestamps, and still nobody was paged.

**Cause.** No metric had the keepers, or the state of the roll.

**Fix.** The leader exports `meridian_keepers_away`, which counts those that `status` warns of, and each member `meridian_member_roll_overdue`. `MeridianKeeperAway` is a ticket
after 5 minutes. `MeridianRollOverdue` pages after one, whichever kind of node keeps the roll.

**Cost.** Operators must load the new rules.

**Tests.** `TestTheMetricsTellOfDeadKeepers`, and a case in `deploy/alerts_test.yml`.
