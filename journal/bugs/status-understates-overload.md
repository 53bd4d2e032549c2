# status-understates-overload: `status` never reports over 64 ms of overload

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** 700 gateways overload a member whose link carries 7,500 packets a second. It makes them pause for about 100 ms, and up to 250, between batches, as its metric meridian_frontend_interval_seconds shows. But `status` never says more than "timestamps wait about 64 ms longer".

**What it breaks.** P9: `status` claims only what is known. An operator who sizes the relays by that figure starts too few.

**Cause** (read). meter.read in internal/tso/frontend/stats.go clips the interval to the roster's one byte of 250 µs, while the pacer goes up to fastlane.MaxInterval, 250 ms. frontendsOverloaded in internal/api/health/network.go prints the clipped figure as "about". Gateways balance by the same byte (choice.shouldMoveTo), so frontends that pace by 70 and by 250 ms look alike to them.

**Fix.** None has been tried in the product. A fix might give that byte a logarithmic scale above some value, or at least say "64 ms or more".

**Test.** `TestStatusUnderstatesOverload`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
