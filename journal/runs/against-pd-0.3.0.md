# 0.3.0 against PD, and against the first working version

**Summary.** With 2,500 gateways at 1.5 million a second, the p99 was 126 to 143 ms on PD, and 0.9 to 1.3 on Meridian. A killed or frozen leader cost 12 to 17 s, against 16 to 46 ms.
Each was measured through its own client. **This machine is several times quicker than the VMs of [the other runs](peak-0.3.0.md),** so compare figures only within a table.

## Conditions

Meridian is 48f50241, which has the release's code. PD is a186e0cc, built without its dashboard and metering. Each had three members on 10 cores, mutual TLS, default settings and no storage node,
on an Intel Xeon VM of 32 cores that ran nothing else. Its host withheld at most 0.01 cores. They took turns, PD first, three times, with a new cluster for each turn.

`meridian-lab bench timestamps` made the load on the other 22 cores: with `--client pd` for PD, and `--client polled` for Meridian, or `meridian` at the light load. Steady runs lasted 4 to 6 s.
A fault came 3 s into a run of 12 s for PD and 8 s for Meridian, and was left in place. None of 306 million timestamps was wrong, and every request was answered in the end.

## Against PD

Times are in ms, and a cell has the three runs.

| load | figure | PD | Meridian |
|---|---|---|---|
| 2,500 even gateways at 1.5 million a second | median | 45.1; 42.2; 41.5 | 0.19; 0.25; 0.12 |
|  | p99 | 143; 142; 126 | 0.96; 1.28; 0.90 |
|  | longest wait | 285; 296; 284 | 5.67; 11.7; 6.91 |
|  | the generator's lag, p99 | 0.28; 0.21; 0.24 | 0.03; 0.03; 0.02 |
| 250 even gateways at 15,000 a second | median | 0.18; 0.10; 0.12 | 0.06; 0.07; 0.06 |
|  | p99 | 2.56; 0.39; 0.80 | 0.16; 0.18; 0.16 |
|  | the generator's lag, p99 | 0.83; 0.10; 0.20 | 0.03; 0.04; 0.04 |
| The peak | median | 1,196; 399; 422 | 0.57; 0.69; 0.75 |
|  | p99 | 7,537; 6,980; 7,012 | 1.48; 1.61; 1.5 |
|  | longest wait | 8,974; 8,240; 8,433 | 7.73; 7.63; 9.19 |
|  | the generator's lag, p99 | 2,327; 1,876; 1,925 | 0.06; 0.07; 0.08 |
|  | failed attempts, millions | 5.83; 5.14; 4.91 | 0; 0; 0 |
| The first load, and the leader is killed | longest wait | 12,382; 13,058; 13,428 | 17.6; 16.3; 16.6 |
|  | the generator's lag, p99 | 434; 442; 479 | 0.04; 0.03; 0.03 |
|  | failed attempts, millions | 19.3; 21.9; 25.2 | 0; 0; 0 |
| The first load, and the leader is frozen | longest wait | 15,097; 15,517; 17,105 | 17.2; 17.8; 45.8 |
|  | the generator's lag, p99 | 477; 352; 336 | 0.03; 0.03; 0.03 |
|  | failed attempts, millions | 31.3; 32; 36.9 | 0; 0; 0 |

- **PD's figures at the peak and through faults are partly the generator's.** It lets 4,096 requests wait in one stock client, counts a further one as a failed attempt, and tries it again. At the peak,
  the busiest gateways were past that limit, so PD's p99 there says only that one stock client could not get their rate. Its median is the fairer figure.
- After a fault, PD's stall includes its clients' timers and the backlog. With a fiftieth of the load, a kill still cost 13 s in one trial.
- The polled client is the cheapest way to use Meridian's. PD's client on Meridian was not run here. [On another machine](peak-0.3.0.md#five-other-loads) it had a p99 of about 40 ms at the first load.

## Against the first working version

3eba114 and 48f50241 took turns in the same way, on an EPYC VM of 32 cores. The first has no client of its own, so it met PD's, and this compares server and client together. No timestamp was wrong.
Its first run had a noisy host, which withheld up to 0.9 cores.

| load | figure | 3eba114 | 0.3.0 |
|---|---|---|---|
| 2,500 even gateways | median | 40; 35; 34 | 1.8; 1.6; 1.4 |
| | p99 | 78; 68; 63 | 3.6; 2.5; 2.6 |
| 250 even gateways | median | 1.2; 0.90; 1.1 | 0.34; 0.28; 0.27 |
| | p99 | 18; 8.0; 15 | 0.76; 0.68; 0.62 |
| The peak | median | 498; 274; 289 | 2.4; 2.5; 2.2 |
| | p99 | 8,028; 6,783; 6,881 | 5.6; 7.3; 6.0 |
| The leader is killed | longest wait | 883; 876; 864 | 22; 21; 22 |
| The leader is frozen | longest wait | 4,284; 4,082; 4,214 | 20; 20; 20 |

With 3eba114, attempts failed in the last three loads. At the peak and in the freeze, the generator was itself 0.8 to 2.5 s late at its p99, so those rows show an overload and give no ratio.
