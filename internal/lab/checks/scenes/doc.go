// Package scenes shows bugs on the unchanged programs. It has no code but its tests.
//
// A scene is a shell script, testdata/BUG/run.sh, that starts a cluster on hosts of its own, does
// what an operator and a gateway would do, and causes one fault. testdata/lib.sh has its
// vocabulary, and journal/bugs/BUG.md describes the bug. Scenes need root, iproute2, nftables, jq,
// curl, strace and python3. To watch one:
//
//	MERIDIAN_SHOW_BUGS=1 make open-bugs RUN=NAME
//
// With CONTROL=1 as well, the scene leaves its trigger out, and must pass. Once a bug is fixed and
// has a quicker test, delete its scene.
//
// A marked test fails if its bug does not show. So an open bug's scene is in open_test.go, which CI
// runs, only if it is light and shows the bug every time on crowded cores. The others are in
// open_slow_test.go, behind the build tag openbugs.
package scenes
