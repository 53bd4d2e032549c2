# unread-scrapes-blind-monitoring: six idle connections made every scrape fail

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** One identity asked for the metrics on six connections, and read nothing. Every other scrape then got 503.

**Cause.** All callers shared four places, and a scrape kept its place while it waited to write.

**Fix.** Each identity has four places. A scrape is built whole, gives its place back, and is then written at once, so the port charges it as unread.

**Cost.** A scrape's text is held in memory until it has been sent.

**Test.** `TestUnreadScrapesKeepNobodyFromScraping`.
