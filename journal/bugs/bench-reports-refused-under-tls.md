# bench-reports-refused-under-tls: `bench reports` cannot run under TLS

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** `meridian-lab bench reports --certs` fails with more than one made-up node, and advises to "give each node a name of its own".

**What it breaks.** No promise. The lab cannot measure reports under TLS.

**Cause.** The command gives all its made-up nodes one certificate, and the members allow each name one node.

**Fix.** None has been tried in the product. One idea is to issue a certificate for each made-up node.

**Test.** `TestBenchReportsRefusedUnderTLS`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make faults` runs it.
