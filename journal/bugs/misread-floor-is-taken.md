# misread-floor-is-taken: `init` founded a cluster below the time that it was given

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** The old oracle was 20 minutes ahead. `init --timestamps-above` took its time in three forms, exited 0, and founded a cluster 20 minutes lower:
`1799609546,5`, `20270110193226`, and `14:32:26 -0500 UTC`. A floor cannot be changed afterwards.

**Cause.** Every comma was dropped, wherever it stood. Any number that was no Unix time was a counter. Go's `time.Parse` ignores an offset before the name `UTC`.

**Fix.** A value with two readings is refused before any member is called. Commas and underscores stand only between groups of three digits, also in `--ids-above` and `--cluster-id`.
A number may not begin with the digits of a day within a year of now. An offset before `UTC` or `GMT` must be zero.

Taking the higher of the two readings was rejected for the digits of a date, which have no time zone.

**Elsewhere.** `--off-by` had the same two zones, which it read by the offset, and took `9:30 +01 pm` for the morning. It refuses both now.
The other flags take a duration with its unit, or a plain timestamp.

`--cluster-id` and `--ids-above` now need `--timestamps-above`, in the command and in the admin API. They say that there is earlier data, and a node need not report its timestamps.

**Cost.** A counter that happens to begin like a date, about one in 100,000, must be written with commas.

**Tests.** `TestAFloorIsReadAsPeopleTypeIt`, `TestAWholeNumberHasCommasOnlyBetweenThousands`, `TestOffByNamesWhatIsWrongWithATime` and `TestANewClusterBeginsAboveAnotherOracle`.
