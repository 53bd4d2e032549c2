# Every write has a timestamp

A raw write or a `DeleteRange` that was sent again, or arrived late, could undo later writes, and each guess by which nodes
recognised such a copy needed another. Nodes now refuse those requests, and one command converts the stored raw keys. That closed
five bugs.
