# vacated-route: a healthy range never gets its route back after `recover`

**Status:** open.

**How it showed.** The surviving member last knew one range. That had since split, its upper half had
moved, and one of the old nodes had died. After `meridian recover`, the upper half had no route for as
long as clients used the lower half.

**Cause.** The old route defends the upper keys until it has been silent for a while. Silence is kept by
range ID (`internal/placement/claims.go`), and the busy lower half has kept that ID.

**What may fix it.** A report should keep a route alive only for the keys that it still covers.

**Tests.** `TestBothHalvesOfAForgottenSplitGetRoutesAfterRecover` in
`internal/placement/vacated_route_test.go` is marked as expected to fail. It stages that route in the
leader, on a simulated clock.
