package api

import (
	"bytes"
	"fmt"
	"regexp"
	"strconv"
	"unicode/utf8"
)

// A key may have characters that XML 1.0 forbids, and encoding/xml refuses. Before a document is decoded, each is replaced by
// escapeCharacter and four hexadecimal digits, as is escapeCharacter itself.
const (
	escapeCharacter  = '\ue000'
	escapedClass     = `[\x00-\x08\x0b\x0c\x0e-\x1f\x{e000}\x{fffe}\x{ffff}]`
	referencePattern = `&#(?:x[[:xdigit:]]+|[0-9]+);`
)

var (
	escapedCharacterPattern = regexp.MustCompile(escapedClass)
	// A reference in a CDATA section is literal text.
	escapeCandidatePattern = regexp.MustCompile(`(?s)<!\[CDATA\[.*?]]>|` + referencePattern + `|` + escapedClass)
	escapeSequencePattern  = regexp.MustCompile(string(escapeCharacter) + `[[:xdigit:]]{4}`)
)

func isForbiddenInXML(character rune) bool {
	return character != escapeCharacter && escapedCharacterPattern.MatchString(string(character))
}

func escapeForbiddenCharacters(document []byte) []byte {
	return escapeCandidatePattern.ReplaceAllFunc(document, func(match []byte) []byte {
		if digits, isReference := bytes.CutPrefix(match, []byte("&#")); isReference {
			base := 10
			if digits[0] == 'x' {
				base, digits = 16, digits[1:]
			}
			number, _ := strconv.ParseInt(string(digits[:len(digits)-1]), base, 32) // An overflow gives no character.
			if !escapedCharacterPattern.MatchString(string(rune(number))) {
				return match
			}
			match = utf8.AppendRune(nil, rune(number))
		}
		return escapedCharacterPattern.ReplaceAllFunc(match, func(encoded []byte) []byte {
			character, _ := utf8.DecodeRune(encoded)
			return fmt.Appendf(nil, "%c%04x", escapeCharacter, character)
		})
	})
}

// UnmarshalText reverses escapeForbiddenCharacters.
func (k *keyText) UnmarshalText(text []byte) error {
	*k = keyText(escapeSequencePattern.ReplaceAllFunc(text, func(sequence []byte) []byte {
		number, _ := strconv.ParseInt(string(sequence[len(sequence)-4:]), 16, 32)
		return utf8.AppendRune(nil, rune(number))
	}))
	return nil
}
