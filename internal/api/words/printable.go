package words

import (
	"strconv"
	"strings"
	"unicode"
)

// Printable escapes, as Go does, each character with which a text could steer a terminal, begin a
// line, or reverse the text that follows.
func Printable(text string) string {
	var safe strings.Builder
	for _, c := range text {
		if unicode.In(c, unicode.Cc, unicode.Zl, unicode.Zp, unicode.Bidi_Control) {
			safe.WriteString(strings.Trim(strconv.QuoteRune(c), "'"))
		} else {
			safe.WriteRune(c)
		}
	}
	return safe.String()
}
