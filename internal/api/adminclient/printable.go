package adminclient

import (
	"encoding/json"
	"regexp"

	"github.com/ledgerline/meridian/internal/api/words"
)

// Printable returns a client for answers that people will read. They repeat addresses and names
// that relays, nodes and gateways have chosen, so every string passes through words.Printable.
func (c Client) Printable() *Client {
	c.isPrintable = true
	return &c
}

// Verbatim undoes Printable, for an answer that is stored or compared.
func (c Client) Verbatim() *Client {
	c.isPrintable = false
	return &c
}

var jsonString = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// printable decodes into answer.
type printable struct{ answer any }

func (p *printable) UnmarshalJSON(data []byte) error {
	return json.Unmarshal(jsonString.ReplaceAllFunc(data, func(quoted []byte) []byte {
		var text string
		_ = json.Unmarshal(quoted, &text) // The decoder has checked the syntax.
		quoted, _ = json.Marshal(words.Printable(text))
		return quoted
	}), p.answer)
}
