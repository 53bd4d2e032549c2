# Timestamps against PD, on the same machines

These runs are behind the README's table. With the same stock client, Meridian's p99 wait at the peak
is about a quarter of PD's, and with its own client about a seventh. A single gateway on an idle
cluster waits about as long on either, and usually 1 ms longer on Meridian if it uses the stock client.

## The conditions

Meridian is 0615b69. PD is a186e0cc, built without its dashboard and metering. Both had three members,
default settings, no TLS, no relay and no storage node. They ran on the same three virtual machines of
4 cores, one under load while the other was idle. Six machines of 8 cores ran 2,500 gateways, which
asked for 1.5 million timestamps a second. The network is tunnelled through the machines' own cores,
and its least round trip was 3 ms, so trust the ratios and not the absolute figures.

`meridian-lab bench timestamps` made the load for all three columns, in the order PD, stock client, own
client, three times over. No run had a repeated or decreasing timestamp. The two sections below ran on
separate sets of machines of the same shape.

## With no fault

Traffic was even, and each run lasted 9 s. No run had an error.

| figure, ms | run | PD | Meridian, stock client | Meridian, own client |
|---|---|---|---|---|
| median wait at the peak | 1 | 109 | 28 | 18 |
| | 2 | 95 | 34 | 22 |
| | 3 | 101 | 30 | 17 |
| p99 wait at the peak | 1 | 313 | 52 | 36 |
| | 2 | 239 | 77 | 43 |
| | 3 | 274 | 69 | 36 |
| longest wait at the peak | 1 | 459 | 103 | 65 |
| | 2 | 359 | 127 | 78 |
| | 3 | 408 | 130 | 80 |
| median wait of one gateway at 50 requests a second, for 2 s | 1 | 4.2 | 5.3 | 4.5 |
| | 2 | 4.4 | 5.2 | 4.4 |
| | 3 | 6.2 | 5.4 | 4.5 |

## When the leader fails

Traffic followed Zipf's law over each machine's gateways. Each run lasted 46 s. The leader was killed at
8 s and restarted at 10 s. Whichever member then led was paused from 28 s to 44 s.

| figure | run | PD | Meridian, stock client | Meridian, own client |
|---|---|---|---|---|
| p99 wait before the first fault, ms | 1 | 3,031 | 54 | 27 |
| | 2 | 2,884 | 63 | 31 |
| | 3 | 1,737 | 61 | 33 |
| stall after the kill, s | 1 | 23.3 | 1.70 | 0.163 |
| | 2 | 23.5 | 1.73 | 0.156 |
| | 3 | 22.0 | 1.67 | 0.177 |
| stall after the pause, s | 1 | 53.7 | 6.2 | 0.147 |
| | 2 | 54.4 | 17.5 | 0.168 |
| | 3 | 53.1 | 6.4 | 0.152 |
| time with no answer to any gateway after the kill, s | 1 | 4.8 | under 0.2 | under 0.2 |
| | 2 | 4.8 | under 0.2 | under 0.2 |
| | 3 | 7.4 | under 0.2 | under 0.2 |
| the same after the pause, s | 1 | 12.9 | under 0.2 | under 0.2 |
| | 2 | 11.9 | under 0.2 | under 0.2 |
| | 3 | 13.3 | under 0.2 | under 0.2 |
| failed attempts, in millions | 1 | 687 | 15 | 0 |
| | 2 | 671 | 33 | 0 |
| | 3 | 795 | 19 | 0 |

**PD's waits here are partly an effect of our load generator.** It limits the requests that wait in one
stock client, counts each one beyond that as a failed attempt, and tries it again. At PD's median wait of
over 100 ms, the busiest gateways were beyond that limit before any fault, and never caught up. The
retries made the generator itself 2.5 to 6 s late at its p99, and 7 to 8 million requests were still
waiting when each run gave up. So the README takes its p99 from the even runs, and also gives the time in
which PD answered nobody. The same limit counts for stock clients on Meridian during their stalls.

We did not find out why one stock client's stall outlasted the pause in run 2.

An attempt to time a single caller with `pd-tso-bench` gave no figure, against either coordinator. Each
call ran for about two minutes instead of the 2 s that we had meant, and our filter lost its output.
