// `prog ADDR` opens a session of the fast lane, and prints the size of the fleet that the member's
// first Roster gives.
package main

import (
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"net"
	"os"
)

const rosterKind = 4

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	conn := must(net.Dial("tcp", os.Args[1]))
	must(conn.Write(append([]byte("MRFL\x12\x00\x02\x01"), make([]byte, 16)...)))
	for {
		size := make([]byte, 2)
		must(io.ReadFull(conn, size))
		frame := make([]byte, binary.LittleEndian.Uint16(size))
		must(io.ReadFull(conn, frame))
		if frame[1] == rosterKind {
			fmt.Println(binary.LittleEndian.Uint64(frame[10:]))
			return
		}
	}
}
