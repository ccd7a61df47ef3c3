package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

func TestParseOrigins(t *testing.T) {
	origins, err := ParseOrigins(" HTTPS://Photos.example:443/, http://localhost:3000 *")
	require.NoError(t, err)
	require.Equal(t, []string{"https://photos.example", "http://localhost:3000", "*"}, origins)
	for _, text := range []string{"photos.example", "https://photos.example/app", "https://*.example", "null", "https://user@photos.example"} {
		_, err := ParseOrigins(text)
		require.ErrorIs(t, err, errcode.InvalidArgument, text)
	}
}
