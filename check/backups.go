package main

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/client/revoked"
)

// The scenario in this file looks into a backup, and offers `restore` what it must refuse.

// memberKey is the key for proofs that a member has given to a gateway.
type memberKey struct {
	proof.Key
	gateway *proof.Recipient
}

// takeKey gets a gateway's key from the first member.
func (l *lab) takeKey() (key memberKey) {
	gateway, err := proof.NewRecipient()
	must(err)
	key.gateway = gateway
	caller := http.Client{
		Transport: &http.Transport{TLSClientConfig: l.tlsConfig("gateway")}, Timeout: 5 * second,
	}
	defer caller.CloseIdleConnections()
	l.await("getting a key", func() string {
		target := fmt.Sprintf("https://%s/revocations?recipient=%x",
			l.members[0].addr(), gateway.Public())
		response, err := caller.Get(target)
		if err != nil {
			return err.Error()
		}
		defer response.Body.Close()
		var answer revoked.Answer
		if json.NewDecoder(response.Body).Decode(&answer) != nil || len(answer.Keys) == 0 {
			return "the member gives none"
		}
		key.Key, err = gateway.Open(answer.Keys[0].Sealed)
		must(err)
		return ""
	})
	return key
}

var base64Word = regexp.MustCompile(`[A-Za-z0-9+/]{40,}=*`)

// canForge reports whether any bytes of the text, also under layers of base64, are the secret from
// which that key was made.
func canForge(key memberKey, text []byte) bool {
	claim := key.gateway.Claim([proof.NonceSize]byte{}, 1)
	grant := make([]byte, 6*8) // It grants the timestamp 0, and has one voter.
	for at := 0; at+proof.SecretSize <= len(text); at++ {
		issuer := proof.NewIssuer([proof.SecretSize]byte(text[at:]), key.Cluster, key.Generation)
		statement, tag := proof.SplitTags(issuer.AppendTags(grant, proof.Polled, claim[:]))
		forged := proof.AppendStatement(nil, proof.Polled, statement, tag)
		if proof.Verify([]proof.Key{key.Key}, &claim, 0, 0, forged) == nil {
			return true
		}
	}
	return slices.ContainsFunc(base64Word.FindAll(text, -1), func(word []byte) bool {
		decoded, _ := base64.StdEncoding.DecodeString(string(word))
		return canForge(key, decoded)
	})
}

func readFile(path string) []byte {
	content, err := os.ReadFile(path)
	must(err)
	return content
}

// requireSecret is a control: the search must find the secret that is derived from the member's
// certificate. It returns the member's log.
func (l *lab) requireSecret(key memberKey) (log []byte) {
	dir := l.certs(l.members[0].name)
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, "tls.crt"), filepath.Join(dir, "tls.key"))
	must(err)
	private, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	must(err)
	secret, err := hkdf.Key(sha256.New, private, pair.Certificate[0], "Meridian proofs", 32)
	must(err)
	l.await("finding the secret in a member's certificate", func() string {
		if !canForge(key, base64.StdEncoding.AppendEncode(nil, secret)) {
			return "it is not there"
		}
		return ""
	})
	return readFile(filepath.Join(l.members[0].disk, "member.log"))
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
	l.insist("backup %s --lone-member --addr %s", backup, m.addr())
	m.kill()
	return backup
}

// restoreWrongly ends with the same command for a sound file and an empty directory, as a control.
func restoreWrongly(l *lab) {
	foreign := l.foreignBackup()
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s", backup)
	sound := readFile(backup)
	key := l.takeKey()
	oldLog := l.requireSecret(key)
	l.compare(kindTheft, l.now(), "whether a backup holds the secret", canForge(key, sound), false)
	l.compare(kindTheft, l.now(), "whether a log holds the secret", canForge(key, oldLog), false)

	m := l.members[0]
	each(l.members, (*machine).powerOff)
	ours := fmt.Sprint("--peers ", peerList(l.members), " --stores ", l.stores[0].addr())
	refuse := func(what, file, dir string) {
		before := contentOf(dir)
		sent := l.now()
		l.fault("restore %s", what)
		isDone := l.operate(stuckAfter, "%s %s", l.restoreLine(file, m, dir), ours)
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
	key = l.takeKey()
	l.requireSecret(key)
	l.compare(kindTheft, l.now(), "whether the old secret is good after a restore",
		canForge(key, oldLog), false)
}
