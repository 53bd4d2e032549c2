# A manual of half the length

The documents had grown to 52,500 words, because each fix had added its sentence to some page. We
rewrote them around the reader's tasks, and moved what only a developer needs to the packages. They
now have about 24,000 words, with the same promises.

## The problem

A reader met "roll", "notary" and "floor" pages before their definitions. P4 was one sentence of
promise and ten lines of exceptions. Figures from three sets of builds stood on four pages, and the
changelog hid its upgrade steps among some 300 entries. The list of settings had gone stale
unnoticed: it said twelve, and there were fourteen.

## The options

| option | verdict |
|---|---|
| Shorten each sentence, and keep every fact on its page. | That is how the pages had become riddles. Not tried again. |
| Rename and merge pages, as into one on security and one on testing. | Weighed only. Error messages, alerts and over 100 lines of code cite the present names, some from released programs. |
| Move the fine print to the journal. | Weighed only. The journal is history, and nobody keeps it current. |
| **Keep the names, choose by reader, and move the rest beside its code.** | Chosen. |

## Where things went

| what | where it is now |
|---|---|
| Measured figures | `docs/performance.md` |
| Frames between servers, calls and lookups; the bytes of proofs and of the route feed | The `doc.go` of `client/fastlane`, `client/proof` and `client/routefeed` |
| The limits on one certificate | The `doc.go` of `internal/port` and `internal/store` |
| The placement simulator's flags and report | The `doc.go` of `placesim` |
| The storage node's table of mechanisms, and the client's tuning numbers | Dropped. The source files explain them. |
| The changelog's list of each bug of 0.1.1 | [The index of bugs](bugs/README.md) |

About 4,000 of the words that left the manual were moved to `doc.go` files, and not saved.

## What went wrong, and what is unproven

The first draft had 22,100 words, and had cut too much. A second pass over the old pages put back
1,400, such as whom `--switched-off` asks for, and how to write a key on the command line. A third,
along the rows of `check/PROMISES.md`, found promises that had been cut with the mechanism beside
them: that a drain which cannot fit is refused, and that the loss of a rack stops no range amid
moves.

The model that rewrote the pages also compared them with the old ones and with `check/PROMISES.md`.
No newcomer has tried them.

## Again, for 0.3.0

The manual had grown back to 34,700 words, and three quarters of the README were known issues. The limit was 28,700 words, new pages included.
Shortening sentences had failed before, so we looked for what stood twice, and for what only an implementer needs.

| what | where it is now |
|---|---|
| The README's known issues | `docs/known-issues.md`. Its limits stood on other pages already, and are linked. |
| Why five faults cannot be detected | [undetectable](undetectable.md) |
| The fast lane's optional parts: the roster's figures, the arithmetic of pacing, and self-reports | The `doc.go` of `client/fastlane` |
| A stolen storage node's smaller nuisances | The `doc.go` of `internal/store` |
| The test vectors for storage nodes | `nodekit/protocol/testdata`, as the fast lane's are in its own |
| Rare cases of a recovery | The comment of package `internal/recovery` |
| The tests of each promise, `--layout`, and the variants of the storage node's simulator | The READMEs of `internal/lab` and `internal/lab/sim` |
| What holds before an upgrade from 0.1.1 is finalized | One paragraph of `docs/upgrading.md`, and not six pages |
| The client's calls and errors, `conform`'s variables, the placement simulator's commands, and the API's paths | Dropped. `go doc`, `--help` and `routes.go` had them. |
| Tuning figures under overload, and how notaries' seats are chosen | Dropped. They stand at their constants, and in the `doc.go` of `internal/seats`. |

About 1,900 of the words that left were moved, and not saved. The model that cut the pages also judged what could go, and some asides went for good.
