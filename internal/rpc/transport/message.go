package transport

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/fxamacker/cbor/v2"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// compactMessage is sent as a sequence of fields in place of CBOR, whose reflection costs a fifth of the user time of
// a read. CodeFields lists the fields once, for both directions.
type compactMessage interface{ CodeFields(*FieldCoder) }

// FieldCoder encodes or decodes the fields of a compact message. It does not write to a message that it encodes.
type FieldCoder struct {
	// encoded is the output, or the unread input.
	encoded                 []byte
	isDecoding, isMalformed bool
}

// CodeInteger codes value as an unsigned varint of its 64-bit two's complement.
func CodeInteger[Integer ~int | ~int64 | ~uint32 | ~uint64](c *FieldCoder, value *Integer) {
	if !c.isDecoding {
		c.encoded = binary.AppendUvarint(c.encoded, uint64(*value))
		return
	}
	decoded, size := binary.Uvarint(c.encoded)
	*value, c.encoded = Integer(decoded), c.encoded[max(size, 0):]
	c.isMalformed = c.isMalformed || size <= 0 || uint64(*value) != decoded
}

// CodeFlags codes flags as the bits of one integer, the first as the lowest.
func (c *FieldCoder) CodeFlags(flags ...*bool) {
	var bits uint64
	for index, flag := range flags {
		if *flag {
			bits |= 1 << index
		}
	}
	if CodeInteger(c, &bits); c.isDecoding {
		for index, flag := range flags {
			*flag = bits&(1<<index) != 0
		}
		c.Require(bits>>len(flags) == 0)
	}
}

// CodeString codes a length and that many bytes.
func (c *FieldCoder) CodeString(value *string) {
	if size := c.codeLength(len(*value)); c.isDecoding {
		*value, c.encoded = string(c.encoded[:size]), c.encoded[size:]
	} else {
		c.encoded = append(c.encoded, *value...)
	}
}

// CodeList codes a length and that many elements.
func CodeList[Element any](c *FieldCoder, list *[]Element, codeElement func(*FieldCoder, *Element)) {
	if length := c.codeLength(len(*list)); c.isDecoding && length > 0 {
		*list = make([]Element, length)
	}
	for index := range *list {
		codeElement(c, &(*list)[index])
	}
}

// CodeOptional codes *value, unless it is nil, as the last field of a message.
func CodeOptional[Value any](c *FieldCoder, value **Value, codeValue func(*FieldCoder, *Value)) {
	if c.isDecoding && len(c.encoded) > 0 {
		*value = new(Value)
	}
	if *value != nil {
		codeValue(c, *value)
	}
}

// codeLength never decodes more than the number of unread bytes.
func (c *FieldCoder) codeLength(length int) int {
	if CodeInteger(c, &length); c.isDecoding && uint(length) > uint(len(c.encoded)) {
		c.isMalformed = true
		return 0
	}
	return length
}

// Require makes the decoding of the message fail unless isValid.
func (c *FieldCoder) Require(isValid bool) { c.isMalformed = c.isMalformed || !isValid }

func encodeMessage(message any, destination *bytes.Buffer) error {
	compact, isCompact := message.(compactMessage)
	if !isCompact {
		return cbor.MarshalToBuffer(message, destination)
	}
	coder := FieldCoder{encoded: destination.AvailableBuffer()}
	compact.CodeFields(&coder)
	_, err := destination.Write(coder.encoded)
	return err
}

// messageDecoder bounds element counts only by the message size. Strings may hold any bytes, as in Go.
var messageDecoder = func() cbor.DecMode {
	mode, err := cbor.DecOptions{MaxArrayElements: maxPayloadSize, MaxMapPairs: maxPayloadSize, UTF8: cbor.UTF8DecodeInvalid}.DecMode()
	if err != nil {
		panic(err)
	}
	return mode
}()

var errMalformedFields = errors.New("a field is missing, out of range or surplus")

func unmarshalMessage(encoded []byte, message any) error {
	compact, isCompact := message.(compactMessage)
	if !isCompact {
		return messageDecoder.Unmarshal(encoded, message)
	}
	coder := FieldCoder{encoded: encoded, isDecoding: true}
	if compact.CodeFields(&coder); coder.isMalformed || len(coder.encoded) > 0 {
		return errMalformedFields
	}
	return nil
}

// limitedMessage has a list that may not fill the whole message.
type limitedMessage interface{ CheckLimits() error }

// decodeMessage is unmarshalMessage with the check of a limitedMessage, and an error that blames the sender.
func decodeMessage(encoded []byte, message any) error {
	if err := unmarshalMessage(encoded, message); err != nil {
		return errcode.InvalidArgument.Errorf("decode %T: %v", message, err)
	}
	if limited, isLimited := message.(limitedMessage); isLimited {
		return limited.CheckLimits()
	}
	return nil
}
