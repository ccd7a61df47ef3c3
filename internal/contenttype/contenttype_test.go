package contenttype

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDetect(t *testing.T) {
	const heic = "\x00\x00\x00\x18ftypheic\x00\x00\x00\x00mif1heic"
	for _, test := range []struct{ content, hint, expected string }{
		{heic, "", "image/heic"},
		{heic, "image/jpeg", "image/heic"},
		{"\x00\x00\x00\x1cftypavif\x00\x00\x00\x00avifmif1miaf", "", "image/avif"},
		{"II*\x00\x08\x00\x00\x00", "", "image/tiff"},
		{"MM\x00*\x00\x00\x00\x08", "", "image/tiff"},
		{"\xff\xd8\xff\xe0\x00\x10JFIF", "", "image/jpeg"},
		{"\x00\x01\x02\x03", "", Unknown},
		{"\x00\x01\x02\x03", "image/x-raw", "image/x-raw"},
		{"\x00\x01\x02\x03", "not a type", Unknown},
		{"%PDF-1.7", Unknown, "application/pdf"},
	} {
		assert.Equal(t, test.expected, Detect([]byte(test.content), test.hint), "content %q, hint %q", test.content, test.hint)
	}
}
