# client-panics-in-reused-seat: a client without datagrams crashed its process

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A process with more clients than processors closed one, and dialled another with `WithoutDatagrams`. Now and
then it died of a nil pointer, on one of the client's own goroutines.

**Cause.** A shared loop lists the readable seats, and then calls each seat's function. A seat can change hands in between, so
`Loop.Join` allows needless calls. The client's function read a socket that it did not have.

**Fix.** It returns if there is no socket. That also covers an owner's loop, which numbering the seats' tenants would not.
The seat's other function only looks at what is due.

**Cost.** One comparison for each read.

**Test.** `TestALoopMayReadForAClientWithoutDatagrams` in `client`.
