package xdp

import (
	"testing"

	"github.com/ledgerline/meridian/client/fastlane"
)

func TestAFrameWithAFalseLengthHasNoPayload(t *testing.T) {
	const header = payloadAt - udpAt
	for name, c := range map[string]struct{ has, claims, want int }{
		"true":               {40, header + 40, 40},
		"padded by the card": {18, header + 5, 5},
		"beyond the frame":   {40, header + 41, 0},
		"within the header":  {40, header - 1, 0},
		"beyond any request": {1400, header + fastlane.MaxDatagram + 1, 0},
	} {
		frame := make([]byte, payloadAt+c.has)
		be.PutUint16(frame[udpLengthAt:], uint16(c.claims))
		if _, payload := parseFrame(frame); len(payload) != c.want {
			t.Errorf("%s: the payload has %d bytes, and not %d", name, len(payload), c.want)
		}
	}
}
