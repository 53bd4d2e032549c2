# trickle-spoils-saved-routes: after 14,000 single changes, a cold start gives no route until all are loaded

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A member has a million routes, and has been restarted 32 times in its life. Its first cold start gives a route within milliseconds, from its file. Then 14,000 ranges change their leaders, 200 a second, which is no flood. That is 1 MB of routes, but the file grows by 38 MB, and the next cold start gives no route until the whole file is loaded. It stays so until the rewrite after 65,536 changes and one for each 64 ranges. So a cluster in steady use has no preview for most of the time, and by calculation up to 360 MB more to load at 4 million ranges. The storage nodes are a program that speaks PD's protocol, since real ones with a million ranges would not fit.

**What it breaks.** A member "gives routes from its file while it loads" (CHANGELOG.md). docs/known-issues.md excepts only "a cold start just after a flood of reports", and says that routes return 4 s after a power cut.

**Cause** (read, and the pages were measured). The saver appends a page for each change that comes alone, and each page's head repeats the coverage and the version vector in JSON. That is 0.4 kB in a new cluster, and 2.8 kB after 16 terms and 32 starts of any members, for a route of 70 bytes. In a group of three, further pages have only a head. saver.isRewriteDue (routesyncer/save.go) counts changes, while routeFile.openTable (preview.go) gives up at 32 MiB, which it takes for 430,000 changes.

**Fix.** None has been tried in the product. One idea is to also rewrite the file once its tail nears maxPreviewedBytes, or leave out of a saved head what has not changed.

**Test.** `TestTrickleSpoilsSavedRoutes`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
