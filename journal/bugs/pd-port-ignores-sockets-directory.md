# pd-port-ignores-sockets-directory: the agent's PD port served a user whom the socket's directory shut out

**Status:** fixed.

**Found by** an independent check of the clients' fixes, by a model.

**How it showed.** The socket's group could use the port, though only the owner could enter the directory.

**Cause.** [The new check](agent-port-serves-any-user.md) read only the socket's own mode.

**Fix.** It also demands the right to search each directory above. Root and the agent's own user are always admitted, even if the socket's
file has been deleted.

**Cost.** None. Access control lists are still ignored.

**Test.** `TestPDsPortAdmitsTheSocketsUsers` in `internal/agent`.
