# two-fleets: a frontend paced only one of two identities at a time

**Status:** fixed.

**How it showed.** A second reader, a model, found it in the pacer. In a simulation, the gateways of two certificates then had a p99 of 2.9 rounds at a saturated frontend. It is 1.05 with one certificate, and 2 with no pacing at all.

**Cause.** An identity with two thirds of the messages is paced alone, until it has under half. The code asked instead whether the *largest* had under half, which is never so among two. The first
round has one message, so one of them was always paced alone. They took turns, and each turn began with an interval of zero.

**Fix.** The pacer asks about the identity that it paces.

| the smaller identity's share of the gateways | p99 before, rounds | p99 now, rounds |
|---|---|---|
| 5% | 1.18 | 1.18 |
| 17% | 1.63 | 1.63 |
| 25% | 2.55 | 2.00 |
| 30% | 2.89 | 2.10 |
| 35% | 2.92 | 1.05 |
| 50% | 2.96 | 1.05 |

**What remains.** An identity with over two thirds of the gateways still pays for the queue alone, as a flood would. Going back to the last shared interval, and not to zero, gained only 0.04 rounds there, and was not kept.

**Test.** `TestABusyFrontendKeepsCallersForAboutOneRound/with_two_identities`.
