# node-files-readable-by-all: every local user could read a node's data and its secret

**Status:** fixed.

**Found by** an independent check of the storage node, by a model.

**How it showed.** Under the usual umask, the user `nobody` found a stored value and the node's secret in `current/000002.log`.

**Cause.** Pebble made the directory and its files with its default modes. A member had the same fault if `--data` already existed, since only
the mode of a directory that it made itself protected its log.

**Fix.** Members and storage nodes set their umask to 077, and at each start take others' access from the files that they already have
(`machine.KeepPrivate`). `--data` itself is left alone.

**Cost.** A program that copies a server's files must run as that server's user, or as root.

**Test.** `TestOtherUsersCannotReadAServersFiles`.
