# keepers-in-one-zone: the loss of the largest zone stops timestamps

**Status:** fixed. No release had it.

**How it showed.** In the simulator, storage nodes stood in zones of 3, 1 and 1. The first zone died with its member. Every range would have kept two replicas, but
timestamps stopped after 30 s, and for good. Zones of 20, 3 and 3 gave that zone 9 keepers of 15, and two equal zones gave one of them 8.

**Found by** a second reading, by a model.

**Cause.** Keepers were spread as evenly as the nodes allowed, but the list was always filled. So a large zone could have over half of it, and the rest could neither
settle a roll nor replace those keepers.

**Fix.** Such a zone's keepers are dropped until it has half, and so are a rack's if there is one zone. Of just two zones, the larger loses at most one keeper: most ranges
die with it anyway, and a short list outlasts fewer other faults. Nothing is dropped if one certificate would then have half of the list.

**Tests.** `groupsim.TestTimestampsOutlastTheLargestOfUnevenZones` and `roll.TestAThiefsLabelsDoNotWinItHalfOfTheSeats`, each with a mutant.
