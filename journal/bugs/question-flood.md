# question-flood: one certificate's questions got past a storage node's limits

**Status:** fixed.

**How it showed.** On real processes. A stolen `store` certificate opened 600 connections to a node, and then asked on
each about an old lock whose key had 1 MiB. The node's memory grew by 1,064 MB, where the certificate's limit is 256 MiB.

**Found by** a second reader, who [tried the threat model](../runs/threat-model.md). Release 0.1.0 has no questions.

**Cause.** Only a question's frame counted against its certificate, and not the three copies of its key. Each question
also put an event straight into the loop's inbox, outside the certificate's [lane](../lanes.md).

**Fix.** A node answers 16 such questions at once for one certificate, which is as many as an honest node asks. The others
wait with only their frames. The same attack then took 657 MB, garbage included.

**Cost.** Nodes that share a name share those 16. A question that waits for over 2 s is asked again by the next request.

**Tests.** `TestOneCertificatesQuestionsCannotFillAStalledNode` in `internal/store`. The other kind of question is tried by
`TestNoQuestionMakesANodeBelieveThatItsDiskIsOld` in `internal/lab/checks/safety`, which passed before.

**Second reader.** Read, and its tests passed 25 times. The attack was not run again. A waiting question's frame stays charged, and its
wait ends when the port closes its connection, so closing one does free the memory. Nothing was found.
