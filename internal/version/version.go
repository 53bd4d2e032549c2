// Package version says which release of Meridian a program was built from.
package version

import "runtime/debug"

// Release is the version number, as in CHANGELOG.md.
const Release = "0.4.0-dev"

// MaxFormatLevel is the newest format level that this release reads. The level covers what members
// and storage nodes store and send to each other, and backups. docs/upgrading.md says when to raise
// it.
const MaxFormatLevel = 3

// OldestPeerLevel is the format level that another server must read, if it is to run beside this
// one. Stored data of any level is opened. Tests make builds that read only level 1.
const OldestPeerLevel = min(2, MaxFormatLevel)

// Commit returns the Git commit of the build, with "-modified" after it if the checkout had
// uncommitted changes. It returns "unknown" if the program was not built from a Git checkout.
func Commit() string {
	commit := "unknown"
	suffix := ""
	build, ok := debug.ReadBuildInfo()
	if !ok {
		return commit
	}
	for _, setting := range build.Settings {
		switch {
		case setting.Key == "vcs.revision":
			commit = setting.Value
		case setting.Key == "vcs.modified" && setting.Value == "true":
			suffix = "-modified"
		}
	}
	return commit + suffix
}
