# self-transfer-example: the transfer in the client's README made money if the payer was the payee

**Status:** fixed.

**Found by** an independent check of the clients, by a model.

**How it showed.** An account with 100 paid itself 30, and then had 130.

**Cause.** Both new balances came from one earlier `BatchGet`, so the second `Put` replaced the first. No test compiled the documents' Go code.

**Fix.** The example reads each balance just before it writes it.

**Cost.** It makes two reads in place of one.

**Test.** `TestEveryGoExampleInTheDocumentsRuns` in `internal/lab/checks/clienttest` compiles each block of Go in the documents, and runs it against real processes. It also makes this payment
to another account and to the same one, and checks the balances.
