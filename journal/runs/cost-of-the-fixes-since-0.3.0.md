# What the fixes since 0.3.0 cost

Release 0.3.0 (917675b2) and a build with the budgets, the clock's lead and the strict choice of a cluster ran alternately, three times each, on 32 cores:

```sh
meridian-lab bench all --ranges 200000 --stores 50 --events leader-killed --brief
meridian-lab bench calls
```

**The host withheld 1.5 to 14 cores, so the peak's waits compare nothing.** Its p99 was 639, 168 and 26 ms for 0.3.0, and 151, 38 and 128 ms for the build.
No answer was wrong, of 100 million and 69 million. A whole run took 477 processor seconds for both, at the median.

These are the medians of single calls, in ms, for each run:

| call | 0.3.0 | the build |
|---|---|---|
| timestamp | 0.26, 0.29, 0.28 | 0.26, 0.25, 0.27 |
| route | 0.66, 0.79, 0.71 | 0.81, 0.67, 0.82 |
| write 1 key | 11.7, 9.7, 14.4 | 15.4, 9.9, 21.0 |
| write 1 MiB | 50, 49, 62 | 55, 47, 69 |
| read it | 6.4, 5.9, 7.8 | 6.6, 5.3, 6.3 |
| write 1,000 keys in 1 range | 68, 62, 80 | 57, 60, 99 |
| read them | 8.8, 9.0, 8.3 | 12.0, 10.7, 10.4 |
| scan them | 20, 22, 14 | 29, 23, 27 |
| `status` | 95, 107, 92 | 113, 100, 144 |

The build's first and third runs were slower in calls that no fix touches, and its second was not. But **reading and scanning 1,000 keys were slower in all three,**
by about a fifth and a third. [The budget](../one-budget.md) is on that path, but adds only two checks to a large reply. It has not been profiled, and may be noise.
