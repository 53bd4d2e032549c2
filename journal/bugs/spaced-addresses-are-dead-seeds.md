# spaced-addresses-are-dead-seeds: the client accepted "a, b, c", and could reach only a

**Status:** fixed.

**How it showed.** A gateway split its setting at the commas, and passed the parts to `client.Dial`.
It worked while the first member ran, and could not start once that one was down.

**Cause.** The client and the command line each had a parser. The client's asked only for a colon,
so " b:2379" became a host that does not exist.

**Fix.** Both use `client/address`, which drops white space, a scheme and a final slash, and refuses
whatever else is no `HOST:PORT`. `nodekit` does not link the client, and refuses such an address.

**Tests.** `TestAListIsReadAsPeopleWriteIt` and `TestWhatNoServerCouldAnswerAtIsRefusedByName` in
`client/address`.
