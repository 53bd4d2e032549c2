// Package install installs this checkout's last commit as a user does. It has no code but its
// tests, which `make check-install` runs.
//
// A clone in a temporary directory stands in for the public repository, so nothing has to be
// published. Other modules come from the usual module proxy.
package install
