// Package scenes shows bugs on the unchanged programs. It has no code but its tests.
//
// A scene is a shell script, testdata/BUG/run.sh, that starts a cluster on hosts of its own, does
// what an operator and a gateway would do, and causes one fault. testdata/lib.sh has its
// vocabulary, and journal/bugs/BUG.md describes the bug. Scenes need root, iproute2, nftables, jq,
// curl, strace and python3. To watch one:
//
//	MERIDIAN_SHOW_BUGS=1 go test -count=1 -v -run NAME ./internal/lab/checks/scenes
//
// With CONTROL=1 as well, the scene leaves its trigger out, and must pass. Once a bug is fixed and
// has a quicker test, delete its scene.
package scenes
