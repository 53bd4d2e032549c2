# A fleet's start, and its roofline

With [tickets](tickets.md), 10,000 gateways still needed 10 s to start at the target, and did not finish within 17 s on four cores. The work gate was the limit of the first, and processor time that of the second.
