package reconcile

import (
	"math/bits"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

const (
	// controlBlockSize and maxControlCount tell text from compressed data, which has all control characters in a few hundred
	// bytes. Text has a few as separators, or from a damaged value.
	controlBlockSize = 4096
	maxControlCount  = 10
	// whiteSpaceMask has the bits of the characters from tab to carriage return.
	whiteSpaceMask = 0x3e00
)

// encodingChecker refuses data in which an ID may have other bytes than in ASCII. Any part of an export may be such data.
type encodingChecker struct {
	err    error
	offset int64
	// previous is the last byte. wideLength counts the letters and digits in a row that each precede a NUL.
	previous   byte
	wideLength int
	// controlMask has a bit for each control character in the current block.
	controlMask uint32
}

func (c *encodingChecker) Write(text []byte) (int, error) {
	for index, character := range text {
		switch {
		case character == 0 && c.previous != 0 && isWordCharacter(c.previous):
			c.wideLength++
		case character != 0 && (c.previous != 0 || !isWordCharacter(character)):
			c.wideLength = 0
		}
		if c.offset++; c.offset%controlBlockSize == 0 {
			c.controlMask = 0
		}
		if c.previous = character; character >= ' ' {
			continue
		}
		c.controlMask |= 1 << character &^ whiteSpaceMask
		if c.wideLength >= fragmentSize {
			c.err = errcode.InvalidArgument.Errorf("the text before byte %d is in UTF-16 or UTF-32, expected UTF-8: convert that part, as with iconv", c.offset)
		} else if bits.OnesCount32(c.controlMask) > maxControlCount {
			c.err = errcode.InvalidArgument.Errorf("the data before byte %d is binary or compressed, expected text: export only text columns, and save a spreadsheet as CSV", c.offset)
		}
		if c.err != nil {
			return index, c.err
		}
	}
	return len(text), nil
}
