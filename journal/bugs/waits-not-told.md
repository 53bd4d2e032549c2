# waits-not-told: only `explain` said what a drain, a repair or a maintenance waited for

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model, from reading.

**How it showed.** `status` counted the ranges, but gave no reason. No alert fired for a drain that was paused or blocked. A node that was stopped under maintenance showed only as silent, and one that still led did not show that. MeridianZoneSilent paged for a zone that was off under maintenance.

**Fix.** `status` has a note for each cause, and `meridian_ranges_waiting` a label, which MeridianMovesWaiting reads. MeridianZoneSilent reads `meridian_node_in_maintenance`. A pause still holds the transfers of `maintenance start`, as it does all new moves.

**Tests.** `TestWhatADrainOrAMaintenanceWaitsForIsTold`, `TestStatusSaysWhatMaintenanceWaitsFor` and `deploy/alerts_test.yml`.
