// Package upgrade tests docs/upgrading.md on real processes. It has no code but its tests.
//
// There is no later release to upgrade to yet, so the tests make one: they build this checkout with
// a few edits that add a format level, and a kind of log entry that the present release cannot
// read.
//
// Other tests run the real programs of earlier releases, which they build from the Git history.
package upgrade
