# slips-still-accepted: odd names, doubtful sizes and a few other slips were taken without a word

**Status:** fixed. An independent check of commit 25aa22c0, by a model, found most of them.

| how it showed | cause | fix | test |
|---|---|---|---|
| A member named `..` could be added, but not removed. A name of 70,000 bytes passed too. The API added a member at `0.0.0.0`. | Only the syntax was checked, and only the command checked the address. | `admin.CheckNewMembers`, at every entrance. It also refuses invisible characters. | `TestAMemberThatCouldNotBeCalledOrRemovedIsNotAdded` |
| A rule's name of 100,000 bytes was stored. | It had no limit. | A new one has at most 255 bytes. | `TestOnlyARuleThatExistsMayHaveAVeryLongName` |
| `0100MB`, `80Mb` and `1.000` were read as 100 MB, 80 MB and 1 byte. | The parser of sizes is lenient. | They are refused. `80mb` is still taken. | `TestASizeThatCanBeReadInTwoWaysIsRefused` |
| `backup -` wrote a file named `-`. | A dash was a name like any other. | It writes to standard output. | `TestABackupReachesAStreamOrTheTargetOfALink` |
| A byte order mark hid the certificate behind it. | Go's package `pem` passes over such a block. | `reread.PEM` drops the marks, in servers, commands and our client. | `TestAByteOrderMarkHidesNoCertificate` |

**Cost.** A script that used one of the refused forms must change. The checks are not in `ParseMembers` or `Rules.Validate`, so stored members and rules still open. But `--peers` is checked on an empty directory, so a group that has a refused name cannot start an empty member.
