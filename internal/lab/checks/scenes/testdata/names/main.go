// `names ADDRESS FILE` is a name server.
package main

import (
	"log"
	"net"
	"os"
	"slices"
	"strings"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() { serveNames(os.Args[1], os.Args[2]) }

// serveNames reads its file, with lines of "NAME IP", for each query.
func serveNames(listen, file string) {
	socket := must(net.ListenPacket("udp", listen))
	for query := make([]byte, 2048); ; {
		_, from, _ := socket.ReadFrom(query)
		name, at := "", 12
		for ; query[at] != 0; at += 1 + int(query[at]) {
			name += string(query[at+1:at+1+int(query[at])]) + "."
		}
		answer := append([]byte{query[0], query[1], 0x85, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, query[12:at+5]...)
		records := strings.Fields(string(must(os.ReadFile(file))))
		if i := slices.Index(records, strings.TrimSuffix(name, ".")); i < 0 {
			answer[3] |= 3
		} else if query[at+2] == 1 {
			answer[7] = 1
			answer = append(append(answer, 0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 5, 0, 4), net.ParseIP(records[i+1]).To4()...)
		}
		socket.WriteTo(answer, from)
	}
}
