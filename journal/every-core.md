# Every core: paced polls, the leader's share, and loops that share a core

**Summary.** At the peak, the frontends' loops are full, and every poll takes time from gateways. Polls are now paced, at relays and at any frontend that
paces its gateways. In single runs, a gap of 400 µs between polls was part of a change that raised the messages on 3 cores from 184,000 a second to 221,000.
