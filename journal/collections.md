# Collections beside the loops

**Summary.** Collections marked for 200 to 600 ms while every gateway kept a connection to every member, and [started spells](spells.md).
With 3 million ranges and 200 gateways, a leader marks for 30 to 50 ms on crowded cores, and makes about 12 MB of garbage a second at rest.
