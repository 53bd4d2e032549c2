# The long checks of 0.1.1

The models, fuzzers and simulators passed, and so did `make test` on two cores. **`make race` has never passed in one run,** though each package has. All ran on
a crowded machine, and most before the last fixes. [Torture](torture-0.1.1.md) and [the check of every promise](promise-check.md) have records of their own.

| check | commit | result |
|---|---|---|
| `make spec`, all 172 searches | 4c39a15 | Passed. The models have not changed since. |
| `make fuzz` | 803697f | 41 passed. `FuzzTheKeyEncodingIsThatOfTiKV` ended in "context deadline exceeded" as its time ran out, with no failing input. |
| `make fuzz` | b183076 | All 42 passed. |
| Storage simulator, 1,000 seeds from 7300001 | 803697f | Passed. |
| Placement and group simulators, 600 and 4,000 seeds from 9400001 | 85475da | Passed. |
| Route simulator, 5,000 seeds | 85475da | Passed. |
| Storage, placement and group simulators, 400, 200 and 1,000 seeds from 10700001 | b183076 | Passed. |
| `make race` | 803697f | **Stopped** after 100 minutes. It had found [timestamp-without-time](../bugs/timestamp-without-time.md), and [failed three more tests](../flaky-tests.md#on-a-starved-machine). |
| `make race`, in 66 minutes on six cores | 2a52ab3 | Every package passed but `internal/store`, which **failed** for [one race](../bugs/report-read-after-cancel.md) and [one wrong test](../flaky-tests.md#on-a-starved-machine). Both are mended. |
| The race detector on `client`, `stockclient`, the API, the storage node and three more packages | b183076 | `internal/store` **timed out** after 28 minutes, with no race and no failed test until then. The others passed. |
| `make test` on two cores | a3ae86e | **Two tests failed** [in their set-ups](../flaky-tests.md#on-a-starved-machine), after 36 minutes, so torture did not run. Both have been changed. |
| `make test` on two cores | b183076 | **Stopped** after 30 minutes, with no failed test. `internal/store` and `internal/lab/checks/safety` had not ended, and torture had not begun. The others passed. |
| `make test` on two cores | 0714581 | Passed, in 40 minutes. |
| The race detector on `internal/store` | daa5699 | Passed, in 21 minutes. |
| Storage simulator, twice 200 fresh seeds | the fix of [leaving-leader-deadlock](../bugs/leaving-leader-deadlock.md) | Passed. |
