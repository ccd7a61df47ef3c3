package signature

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCredentialsFileNeverLosesARestriction(t *testing.T) {
	const key = `{"access_key": "a", "secret_key": "12345678"`
	for document, expectedText := range map[string]string{
		`{"keys": [` + key + `, "readonly": true}]}`:          `unknown field "readonly"`,
		`{"keys": [` + key + `, "buckets": "photos"}]}`:       "buckets",
		`{"keys": [` + key + `}, ` + key + `}]}`:              "occurs twice",
		`{"keys": [` + key + `}]} {}`:                         "expected one document",
		`{"keys": []}`:                                        "expected one document",
		`{"keys": [{"access_key": "a"}]}`:                     "fewer than 8 characters",
		`{"keys": [{"access_key": "a/b", "secret_key": ""}]}`: "does not match",
	} {
		_, err := parseKeys([]byte(document))
		assert.ErrorContains(t, err, expectedText)
	}
	keys, err := parseKeys([]byte("\ufeff" + `{"keys": [` + key + `, "buckets": []}]}` + "\r\n"))
	require.NoError(t, err)
	assert.False(t, keys["a"].CanUseBucket("photos"))
}
