package tsv

import (
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// QuoteIfNeeded returns text unchanged unless it could break a line-based format or control a terminal.
// Such text becomes a Go string literal. A result is quoted exactly if it starts with a double quote.
func QuoteIfNeeded(text string) string {
	hasControlCharacter := strings.ContainsFunc(text, func(r rune) bool {
		return unicode.IsControl(r) || r > unicode.MaxASCII && unicode.In(r, unicode.Zl, unicode.Zp, unicode.Bidi_Control)
	})
	if hasControlCharacter || !utf8.ValidString(text) || strings.HasPrefix(text, `"`) {
		return quoteText(text)
	}
	return text
}

// quoteText returns a Go string literal that does not end with two quotes, which a spreadsheet's rules would read as one.
func quoteText(text string) string {
	quoted := strconv.Quote(text)
	if strings.HasSuffix(text, `"`) {
		return strings.TrimSuffix(quoted, `\""`) + `\x22"`
	}
	return quoted
}

// UnquoteIfNeeded is the inverse of QuoteIfNeeded.
func UnquoteIfNeeded(text string) string {
	if unquoted, err := strconv.Unquote(text); err == nil && text[0] == '"' {
		return unquoted
	}
	return text
}

// QuoteCell also quotes a text whose outer spaces would look like padding.
func QuoteCell(text string) string {
	if text != strings.TrimSpace(text) {
		return quoteText(text)
	}
	return QuoteIfNeeded(text)
}

// UnquoteCell reads escapes only in a cell that QuoteCell would have quoted. Any other quotes are those of a spreadsheet.
func UnquoteCell(cell string) string {
	if !strings.HasPrefix(cell, `"`) {
		return cell
	}
	if text := UnquoteIfNeeded(cell); text != cell && QuoteCell(text) != text {
		return text
	}
	return UnquoteIfNeeded(ParseRow(cell).Cells[0])
}
