# misread-labels: labels and lists are silently misread

**Status:** fixed.

**How it showed.** `rule set --require zone=east,zone=west` became `zone=west`, and moved every replica into one zone. `rack=r1`, `rack=R1`
and `zone=z1 ,rack=r1` counted as three racks, so `status` said that any rack could be lost, and the loss of r1 stopped every key.

**Cause.** Labels were compared as bytes, and each reader of input kept the last of two values.

**The whole kind.** Reading every flag and request found these too:

| input | was read as | now |
|---|---|---|
| `drain --rack r1 --rack r2`, `cert revoke --name a --name b`, or any other repeated flag | the last value | refused |
| `settings set a=1 a=2` | `a=2` | refused |
| `split_bytes=1,5GB` | 15 GB | refused |
| `--host "a, b"`, `--ignore-store "a, b"` | a name that begins with a space | trimmed |
| `--require ""` or `--spread ""`, as from an unset variable | no constraint | refused |
| `--replicas 010`, `--days 0365`, or any other number with a leading zero | octal: 8, and 245 | refused |
| a repeated key in JSON, also in another case; a second JSON value | the last key; the first value | refused |
| a repeated label in `PutStore` | the last value | refused |
| `rak=r1` | a rack of its own | `status` names the node, and does not call a rack's loss safe |

**Fix.** Package `label` reads and checks labels, and the range map holds them folded, so no reader can compare them otherwise.
Records and rules keep the spelling that was given. Storing them folded would have been simpler, but after a rollback release 0.1.1 would
then find that no node matched a rule with a capital letter. Labels that were stored unchecked are folded when they are loaded, and a node may register
again with those that it has.

PD allows only ASCII. Letters of any script are allowed here, since they were before. Combining marks are not, so a word has one spelling.

**Tests.** Package `label`, `input_test.go` in `internal/cli`, `TestNoPartOfARequestIsSilentlyDropped` and `TestARegistrationWithDoubtfulLabelsIsRefused`.
