# A member's memory, and the first reports

**Summary.** At 4 million ranges a member took 2.6 GiB, and their first reports took 55 to 79 s. A range now takes a quarter less memory, and a member gathers a twelfth of its heap as garbage and not a third.

## The bytes of a range

`go test ./internal/placement/rangemap -bench Flood` measures the sum. The parts are calculated, for three replicas and keys of 18 bytes.

| bytes | before | after | how |
|---|---|---|---|
| slot | 144 | 112 | Loads are `float32`. The leader is a place among the replicas. One term serves for reports and items. |
| replicas | 96 | 72 | A replica keeps only 16 bits of its index in its node's list, in what was padding. |
| tile and its head, in leaves that are 60% full | 54 | 40 | A gap's floor and a range's slot share a field. |
| index by ID | 38 | 13 | A table of hashes and slots, in place of Go's map. |
| route log | 16 | 12 | No padding. |
| keys, and the lists of nodes and buckets | 44 | 44 | |
