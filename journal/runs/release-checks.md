# The long checks for release 0.1.0

**These checks are not finished.** The three failures in bold have [since been explained and
mended](../getting-through-ci.md), but their long runs have not been repeated. Each check must still
pass on the final code.

| check | commit | result |
|---|---|---|
| All 103 searches of the Spin models | 7d11437 | Passed. The marker's model has changed since, and its four searches passed again. |
| Group simulator, 100,000 seeds | 3459338 | Passed, after [four fixes](../group-simulator.md). In 26 seeds the group waited for an operator, as documented. |
| Route simulator, 100,000 seeds | 7d11437 | Passed. |
| Storage simulator, about 39,000 seeds | 7d11437 | Two seeds failed, and both are [fixed](../storage-simulator.md). 3,000 seeds passed after the fixes. |
| Placement simulator, 10,000 random scenarios | 7d11437 | **Seeds 7104 and 8551 exceed a copy budget.** A seed takes 1.6 s of one core. |
| `make fuzz`, 15 s for each fuzzer | 34ffe0e | Passed. |
| Torture under the race detector, seed 5 | 34ffe0e | **Stopped after 114 s.** A hoarding gateway added 566 MB to a member, where 537 MB are allowed. The excess was the detector's own memory. |
| `make test` on two cores | 294ebf8 | Passed, in 31 minutes. |
| The README's first command, from a fresh clone with empty caches | 34ffe0e | Passed. |
| `make test` from that clone | 34ffe0e | One test failed, which led to [a fix](../replaced-tests.md#the-stock-clients-return-to-a-restarted-relay). It has not been repeated with empty caches. |
| `make test` | bd09fdc | **`TestADigestConfirmsOnlyWhatIsUnchangedAndUnderTheFence` failed.** A range that it expects to be confirmed was not, which is the safe side. The test was at fault. |
| [The independent check](independent-check.md) | 294ebf8 | Passed. The spin rule and the steering of stock clients have changed since. |
| [1,000 machines](thousand-machines.md) | | Not run yet. |
