package hostile

// This file makes a Relay a contact that lies about admissions (package admission). It asks the
// members as an honest one does, so that its lies can be built from genuine admissions.

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/admission"
	"github.com/ledgerline/meridian/client/contact"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/revoked"
)

// ContactLie returns what is sent in place of the members' admissions. Without a Finished among
// that, the gateway is left waiting.
type ContactLie func(c *Case) []admission.Message

// Case is one application.
type Case struct {
	// Honest has the members' admissions, and First those for the same key's first application.
	Honest, First []admission.Message
	// Own makes an admission under the relay's certificate.
	Own func(revoked.Answer) []byte
}

func finished(messages []admission.Message) []admission.Message {
	return append(slices.Clone(messages), admission.Message{Kind: admission.Finished})
}

// eachChanged is the lie that changes every admission.
func eachChanged(change func(c *Case, i int, m *admission.Message)) ContactLie {
	return func(c *Case) []admission.Message {
		changed := finished(c.Honest)
		for i := range c.Honest {
			change(c, i, &changed[i])
		}
		return changed
	}
}

// HonestContact is the control.
func HonestContact(c *Case) []admission.Message { return finished(c.Honest) }

// ReplayingContact is honest once with each gateway.
func ReplayingContact(c *Case) []admission.Message { return finished(c.First) }

// ContactLies lists the others by name.
var ContactLies = map[string]ContactLie{
	"silence":   func(*Case) []admission.Message { return nil },
	"nobody":    func(*Case) []admission.Message { return finished(nil) },
	"one alone": func(c *Case) []admission.Message { return c.Honest[:min(len(c.Honest), 1)] },
	"a flood":   func(c *Case) []admission.Message { return slices.Repeat(c.Honest, 100) },
	"a changed bit": eachChanged(func(_ *Case, _ int, m *admission.Message) {
		m.Body = slices.Clone(m.Body)
		m.Body[rand.IntN(len(m.Body))] ^= 1
	}),
	"another's address": eachChanged(func(c *Case, i int, m *admission.Message) {
		m.Text = c.Honest[(i+1)%len(c.Honest)].Text
	}),
	"each as its own": eachChanged(func(_ *Case, _ int, m *admission.Message) {
		m.Kind = admission.Admitted
	}),
	"an earlier release": eachChanged(func(_ *Case, _ int, m *admission.Message) {
		m.Kind = admission.Refused
		m.Body = []byte(admission.ErrNotSpoken.Error())
	}),
	"a list that revokes all members": eachChanged(func(c *Case, _ int, m *admission.Message) {
		all := []string{"member/a", "member/b", "member/c"}
		m.Body = c.Own(revoked.Answer{Revoked: all, UsesOwnSecret: true})
	}),
}

// desk serves a Relay's applications.
type desk struct {
	relay   *Relay
	members []string
	lie     ContactLie

	mu sync.Mutex
	// first is indexed by the gateway's public key.
	first map[string][]admission.Message
}

func (d *desk) serve(conn net.Conn) {
	defer conn.Close()
	out := contact.Writer{Conn: conn}
	for {
		m, err := admission.Read(conn, admission.MaxRequest)
		if err != nil {
			return
		}
		for _, answer := range d.answer(m) {
			answer.Number = m.Number
			out.Send(answer)
		}
	}
}

func (d *desk) answer(m admission.Message) []admission.Message {
	id := d.relay.dialer.Identity
	applicant, err := admission.Check(m.Body, id.Verifier(new(time.Time)))
	if err != nil {
		return nil
	}
	c := &Case{}
	for _, addr := range d.members {
		c.Honest = append(c.Honest, d.ask(addr, m)...)
	}
	d.mu.Lock()
	if d.first[string(applicant.Public)] == nil {
		d.first[string(applicant.Public)] = c.Honest
	}
	c.First = d.first[string(applicant.Public)]
	d.mu.Unlock()
	c.Own = func(answer revoked.Answer) []byte {
		answer.Cluster = d.relay.cluster
		// The relay answers no datagram, so any ticket will do.
		contents, _ := json.Marshal(contact.Contents{
			Answer: answer, Revocations: 1, Life: time.Hour,
			Ticket: fastlane.PlainTicket().Append(nil),
		})
		sealer, _ := admission.NewSealer(id.KeyPair())
		admitted, _ := sealer.Admit(applicant, contents)
		return admitted
	}
	own := admission.Message{Kind: admission.Admitted, Text: d.relay.Addr}
	own.Body = c.Own(revoked.Answer{})
	return append([]admission.Message{own}, d.lie(c)...)
}

// ask returns a member's admission, or nothing.
func (d *desk) ask(addr string, applied admission.Message) (answers []admission.Message) {
	ctx, cancel := context.WithTimeout(d.relay.ctx, contact.AnswerTime)
	defer cancel()
	conn, err := d.relay.dialer.Dial(ctx, addr)
	if err != nil {
		return nil
	}
	member := contact.NewConn(conn, admission.MaxAnswer, time.Second)
	defer member.Close()
	var admitted []byte
	take := func(m admission.Message) { admitted = m.Body }
	if member.Apply(ctx, admission.Request{}, applied.Body, take) != nil {
		return nil
	}
	return []admission.Message{{Kind: admission.Forwarded, Text: addr, Body: admitted}}
}
