// Package upgrade tests docs/upgrading.md on real processes. It has no code but its tests.
//
// There is no later release to upgrade to yet, so the tests make one: they build this checkout with
// a few edits that add a format level, and a kind of log entry that the present release cannot
// read.
//
// Other tests need the programs of earlier releases, and run only in `make check-upgrade`.
package upgrade
