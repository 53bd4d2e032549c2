// Package zone reads the names of zones. A zone is a site that can fail as a whole, such as a data
// centre. Its name is spelt like the value of a storage node's label, and case never matters.
package zone

import (
	"fmt"
	"strings"
	"unicode"
)

const (
	// Punctuation may stand inside a name, beside letters and digits.
	Punctuation = "-_./:"
	// MaxBytes is the length of the longest name.
	MaxBytes = 63
)

// Name is in lower case, so names can be compared with ==. It is empty if the zone is unknown.
type Name string

// Parse reads a name as somebody has typed it. It may be empty.
func Parse(text string) (Name, error) {
	text = strings.TrimSpace(text)
	if stray, found := StrayCharacter(text); found {
		return "", fmt.Errorf("the zone %.64q has a stray %q: its name is letters and digits, "+
			"with any of %s between them", text, stray, Punctuation)
	}
	name := strings.ToLower(text)
	if len(name) > MaxBytes {
		return "", fmt.Errorf("the zone %.64q has too long a name: give at most %d bytes",
			text, MaxBytes)
	}
	return Name(name), nil
}

// StrayCharacter finds the first character that may not stand where it does in a name.
func StrayCharacter(name string) (_ rune, found bool) {
	characters := []rune(name)
	for i, c := range characters {
		isInside := i > 0 && i < len(characters)-1
		isAlphanumeric := unicode.IsLetter(c) || unicode.IsDigit(c)
		if !isAlphanumeric && !(isInside && strings.ContainsRune(Punctuation, c)) {
			return c, true
		}
	}
	return 0, false
}
