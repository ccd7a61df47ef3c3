package contenttype

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/test/stacksize"
)

func TestDetect(t *testing.T) {
	const heic = "\x00\x00\x00\x18ftypheic\x00\x00\x00\x00mif1heic"
	const tiff, svg, declaration = "II*\x00\x08\x00\x00\x00", `<svg xmlns="http://www.w3.org/2000/svg"/>`, `<?xml version="1.0" encoding="ISO-8859-1"?>`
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
		{"\x00\x00\x00\x18ftypmif1\x00\x00\x00\x00mif1avif", "", "image/avif"},
		{"\x00\x00\x00\x18ftypmsf1\x00\x00\x00\x00msf1avis", "image/avif", "image/avif"},
		{"\x00\x00\x00\x14ftypmif1\x00\x00\x00\x00mif1avif", "", "image/heif"},
		{"\x00\x00\x10\x00ftypmif1\x00", "", "image/heif"},
		{"\x00\x00\x00\x18ftypcrx \x00\x00\x00\x01crx isom", "", "image/x-canon-cr3"},
		{"\x00\x00\x00\x18ftypmp42\x00\x00\x00\x00mp42isom", "", "video/mp4"},
		{tiff, "image/x-nikon-nef", "image/x-nikon-nef"},
		{tiff, "image/DNG", "image/DNG"},
		{tiff, "image/jpg", "image/tiff"},
		{tiff, "image/x-ms-bmp", "image/tiff"},
		{"\xff\xd8\xff\xe0\x00\x10JFIF", "image/x-nikon-nef", "image/jpeg"},
		{"\ufeff" + declaration + svg, "", "image/svg+xml"},
		{"<!-- comment -->\n" + svg, "text/html", "image/svg+xml"},
		{declaration + "<!--" + strings.Repeat("license \xa9\n", 1000) + "-->\n" + svg, "", "image/svg+xml"},
		{`<!DOCTYPE svg [<!ENTITY ns "http://www.w3.org/2000/svg">]><svg xmlns="&ns;"/>`, "", "image/svg+xml"},
		{"\xff\xfe" + strings.Join(strings.Split(svg, ""), "\x00") + "\x00", "", "image/svg+xml"},
		{"<html>" + svg, "", "text/html; charset=utf-8"},
		{"<html><meta charset=utf-8/>", "", "text/html"},
		{`<html><meta charset="` + strings.Repeat("x", 300) + `">`, "", "text/html"},
		{"text " + svg, "", "text/plain; charset=utf-8"},
	} {
		assert.Equal(t, test.expected, Detect([]byte(test.content), test.hint), "content %q, hint %q", test.content, test.hint)
	}
}

func TestNestedJSONDoesNotGrowTheStackOfTheCaller(t *testing.T) {
	assert.Less(t, stacksize.MeasureCall(func() { Detect([]byte(strings.Repeat("[", 4000)), "") }), 128<<10)
}
