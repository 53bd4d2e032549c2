module github.com/ledgerline/meridian/client

go 1.25

require (
	github.com/dchest/siphash v1.2.3
	github.com/tidwall/btree v1.8.2
	pgregory.net/rapid v1.3.0
)
