package wire

import (
	"bytes"
	"encoding/json"
	"errors"

	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// Proposal is an entry in a range's log: either a change of the descriptor, or a client's write.
type Proposal struct {
	// ID lets the node that proposed it find who is waiting.
	ID     uint64
	Change *rangedesc.Change
	// Version is the epoch version by which the client routed Write.
	Version uint64
	Write   []byte
}

const (
	ProposesWrite uint64 = iota + 1
	ProposesChange
)

func (p Proposal) Encode() []byte {
	what := ProposesWrite
	body := p.Write
	if p.Change != nil {
		what = ProposesChange
		body = EncodeJSON(p.Change)
	}
	return append(AppendNumbers(nil, &what, &p.ID, &p.Version), body...)
}

func DecodeProposal(data []byte) (p Proposal, err error) {
	var what uint64
	body, err := ReadNumbers(data, &what, &p.ID, &p.Version)
	switch {
	case err != nil:
		// The header is cut short, which is returned below.
	case what == ProposesWrite:
		p.Write = body
	case what == ProposesChange:
		p.Change = new(rangedesc.Change)
		err = CheckChangeSize(body)
		if err == nil {
			err = json.Unmarshal(body, p.Change)
		}
	default:
		err = errors.New("a log entry was written by a newer version: upgrade this node")
	}
	return p, err
}

// CheckChangeSize counts values as DecodePeerJSON does.
func CheckChangeSize(data []byte) error {
	if len(data) > maxChangeBytes || bytes.Count(data, []byte(",")) >= maxChangeValues {
		return errors.New("a change is too large for the log: split at fewer keys at a time")
	}
	return nil
}
