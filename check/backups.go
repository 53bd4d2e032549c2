package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/proof"
)

// The scenario in this file looks into a backup, and offers `restore` what it must refuse.

// takePass gets a gateway's key for proofs from a member.
func (l *lab) takePass() (pass []byte) {
	ctx, cancel := context.WithCancel(l.load)
	defer cancel()
	dialer := &tls.Dialer{Config: l.tlsConfig("gateway")}
	caller := &fastlane.Caller{
		Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", addr)
		},
		MaxBackoff:   second / 4,
		CheckCluster: func(uint64) error { return nil },
		Changed:      func(*fastlane.Link, error) {},
		Receive:      func(*fastlane.Link, fastlane.Frame) {},
	}
	l.await("getting a pass", func() string {
		link := caller.Link(ctx, l.members[0].addr())
		defer link.Close()
		time.Sleep(second / 2)
		if session := link.Session(); session != nil && proof.ParsePass(session.Pass) != nil {
			pass = session.Pass
			return ""
		}
		return "the member gives none"
	})
	return pass
}

var base64Word = regexp.MustCompile(`[A-Za-z0-9+/]{40,}=*`)

// canForge reports whether any bytes of the text, also under layers of base64, are the secret from
// which that pass was made.
func canForge(pass, text []byte) bool {
	parsed := proof.ParsePass(pass)
	for at := 0; at+proof.SecretSize <= len(text); at++ {
		issuer := proof.NewIssuer(text[at:][:proof.SecretSize], parsed.Cluster, parsed.Generation)
		if bytes.Equal(issuer.Issue([8]byte(pass[16:])), pass) {
			return true
		}
	}
	return slices.ContainsFunc(base64Word.FindAll(text, -1), func(word []byte) bool {
		decoded, _ := base64.StdEncoding.DecodeString(string(word))
		return canForge(pass, decoded)
	})
}

func readFile(path string) []byte {
	content, err := os.ReadFile(path)
	must(err)
	return content
}

// requireSecret is a control: the search must find the secret in a member's log, which it returns.
func (l *lab) requireSecret(pass []byte) (log []byte) {
	l.await("finding the secret on a member's disk", func() string {
		log = readFile(filepath.Join(l.members[0].disk, "member.log"))
		if !canForge(pass, log) {
			return "it is not there"
		}
		return ""
	})
	return log
}

// contentOf names every file in a directory, with its checksum. An absent directory has none.
func contentOf(dir string) string {
	listing, _ := exec.Command("find", dir, "-type", "f", "-exec", "cksum", "{}", "+").Output()
	return string(listing)
}

// foreignBackup founds another cluster, backs it up, and ends it.
func (l *lab) foreignBackup() (backup string) {
	m := l.newMachine("other", "member")
	m.flags = []string{"--peers", peerList([]*machine{m})}
	m.start()
	backup = l.newPath(l.dir, "backup")
	l.insist("init --addr %s", m.addr())
	l.insist("backup %s --addr %s", backup, m.addr())
	m.kill()
	return backup
}

// restoreWrongly ends with the same command for a sound file and an empty directory, as a control.
func restoreWrongly(l *lab) {
	foreign := l.foreignBackup()
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s", backup)
	sound := readFile(backup)
	pass := l.takePass()
	oldLog := l.requireSecret(pass)
	l.compare(kindTheft, l.now(), "whether a backup holds the secret", canForge(pass, sound), false)

	m := l.members[0]
	each(l.members, (*machine).powerOff)
	ours := fmt.Sprint("--peers ", peerList(l.members), " --stores ", l.stores[0].addr())
	refuse := func(what, file, dir string) {
		before := contentOf(dir)
		sent := l.now()
		l.fault("restore %s", what)
		isDone := l.operate(30*second, "restore %s --yes --name %s --data %s %s",
			file, m.name, dir, ours)
		l.compare(kindRefusal, sent, "whether restore takes "+what+", or changes its directory",
			[]bool{isDone, contentOf(dir) != before}, "[false false]")
	}
	damaged := map[string][]byte{
		"an empty file":      nil,
		"a heading alone":    sound[:bytes.IndexByte(sound, '\n')+1],
		"a file cut short":   sound[:len(sound)-1],
		"two files in one":   slices.Repeat(sound, 2),
		"a newer format":     bytes.Replace(sound, []byte("format 1"), []byte("format 2"), 1),
		"a member's own log": oldLog,
	}
	for range 12 {
		at := l.rand.IntN(len(sound))
		flipped := slices.Clone(sound)
		flipped[at] ^= 1
		damaged[fmt.Sprint("a flipped bit in byte ", at)] = flipped
	}
	for what, content := range damaged {
		file := l.newPath(l.dir, "backup")
		must(os.WriteFile(file, content, 0o600))
		refuse(what, file, l.newPath(l.dir, m.name))
	}
	refuse("another cluster's backup", foreign, l.newPath(l.dir, m.name))
	refuse("a member's directory", backup, m.disk)
	cluttered := l.newPath(l.dir, m.name)
	shell("mkdir %[1]s; echo precious > %[1]s/notes", cluttered)
	refuse("a directory with a file in it", backup, cluttered)

	l.restoreFrom(backup + " " + ours)
	l.settle()
	pass = l.takePass()
	l.requireSecret(pass)
	l.compare(kindTheft, l.now(), "whether the old secret is good after a restore",
		canForge(pass, oldLog), false)
}
