package keycodec_test

import (
	"fmt"

	"github.com/ledgerline/meridian/client/keycodec"
)

// Give the result of Encode to client.Router. Decode turns a route's bound back into a key.
func Example() {
	position := keycodec.Encode([]byte("account/7"))
	fmt.Printf("%q\n", position)

	key, _, ok := keycodec.Decode(position)
	fmt.Printf("%s %v\n", key, ok)
	// Output:
	// "account/\xff7\x00\x00\x00\x00\x00\x00\x00\xf8"
	// account/7 true
}
