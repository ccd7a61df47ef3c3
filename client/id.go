package client

import "github.com/bellhaven-photos/bellstore/internal/photoid"

// ID identifies a photo for its whole life. IDs are comparable, and marshal as 32 base32 characters.
// Knowing an ID is enough to read the photo, so treat it like an unlisted URL.
type ID struct{ value photoid.ID }

// ParseID decodes the text form of an ID. It ignores letter case and surrounding white space.
func ParseID(text string) (ID, error) {
	value, err := photoid.Parse(text)
	return ID{value}, convertError(err)
}

// String returns the text form of id.
func (id ID) String() string { return id.value.String() }

// Redacted returns a form of id for logs, which does not authorize a read. Servers log the same form.
func (id ID) Redacted() string { return id.value.Redacted() }

// MarshalText returns the text form of id.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText decodes text like ParseID. It leaves id unchanged after an error.
func (id *ID) UnmarshalText(text []byte) error {
	parsed, err := ParseID(string(text))
	if err == nil {
		*id = parsed
	}
	return err
}
