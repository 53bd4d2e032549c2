package gateways

// A relay's answer must not be able to fill a member's memory. So its bytes are limited, and so are
// its rows, since an empty one takes 50 times its size once it is decoded.

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/ledgerline/meridian/client/fastlane"
)

// limit bounds one frontend's answer.
type limit struct {
	bytes int64
	rows  int
}

var (
	// limitOfAll has room for 100,000 usual rows, and limitOfBrief for a Summary's examples.
	limitOfAll   = limit{bytes: 48 << 20, rows: 100_000}
	limitOfBrief = limit{bytes: 1 << 20, rows: maxTroubled + maxSlowest}
)

// limited is a transport whose answers end in an error after maxBytes.
type limited struct {
	http.RoundTripper
	maxBytes int64
}

func (l limited) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := l.RoundTripper.RoundTrip(r)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, l.maxBytes)
	}
	return response, err
}

// boundedList decodes a list of at most maxRows gateways.
type boundedList struct {
	maxRows int
	rows    []Gateway
}

func (l boundedList) MarshalJSON() ([]byte, error) {
	return json.Marshal(append([]Gateway{}, l.rows...))
}

func (l *boundedList) UnmarshalJSON(list []byte) error {
	const maxRowBytes = 4 << 10
	rows := json.NewDecoder(bytes.NewReader(list))
	if _, err := rows.Token(); err != nil {
		return err
	}
	for rows.More() {
		var row json.RawMessage
		if err := rows.Decode(&row); err != nil {
			return err
		}
		if len(l.rows) == l.maxRows || len(row) > maxRowBytes {
			return errors.New("the list of gateways is too long")
		}
		var gateway Gateway
		if err := json.Unmarshal(row, &gateway); err != nil {
			return err
		}
		if len(gateway.Failing) > fastlane.MaxFailingNodes {
			return errors.New("a gateway names too many nodes")
		}
		l.rows = append(l.rows, gateway)
	}
	return nil
}
