package signature

import (
	"encoding/base64"
	"encoding/json"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

// signatureFields are the fields of a form that authenticate it.
var signatureFields = []string{"policy", "signature", "awsaccesskeyid", "x-amz-signature", "x-amz-algorithm", "x-amz-credential", "x-amz-date"}

// SizeRange bounds the size of a file, inclusively.
type SizeRange struct{ Min, Max int64 }

// AuthenticateForm verifies the signature of a POST upload, and that fields meet its policy at the time now. fields has
// lowercase names, and includes "bucket". The fields of the signature, and those named x-ignore-*, are removed.
func (k Keys) AuthenticateForm(fields map[string]string, now time.Time) (*Key, SizeRange, error) {
	key, err := k.verifyFormSignature(fields)
	if err != nil {
		return nil, SizeRange{}, err
	}
	check := policyCheck{fields: fields, isCovered: map[string]bool{}, sizes: SizeRange{Max: math.MaxInt64}}
	if err := check.applyPolicy(now); err != nil {
		return nil, SizeRange{}, err
	}
	for name := range fields {
		if slices.Contains(signatureFields, name) || strings.HasPrefix(name, "x-ignore-") {
			delete(fields, name)
		} else if !check.isCovered[name] && !strings.HasPrefix(name, "x-amz-checksum-") {
			return nil, SizeRange{}, s3error.AccessDenied.Errorf("the policy has no condition for the field %s", name)
		}
	}
	return key, check.sizes, nil
}

func (k Keys) verifyFormSignature(fields map[string]string) (*Key, error) {
	switch {
	case fields["policy"] == "":
		return nil, s3error.AccessDenied.Errorf("the form has no policy")
	case fields["awsaccesskeyid"] != "" && fields["signature"] != "":
		return k.verifyV2(fields["awsaccesskeyid"], fields["policy"], fields["signature"])
	case fields["x-amz-algorithm"] != algorithmV4 || fields["x-amz-signature"] == "":
		return nil, s3error.InvalidArgument.Errorf("the form has no x-amz-signature with the x-amz-algorithm %s", algorithmV4)
	}
	signer, err := k.newSignerV4(fields["x-amz-credential"], fields["x-amz-date"], s3error.InvalidArgument)
	if err != nil {
		return nil, err
	}
	return signer.key, signer.verifyLines(fields["x-amz-signature"], fields["policy"])
}

type policyCheck struct {
	fields    map[string]string
	isCovered map[string]bool
	sizes     SizeRange
}

func (c *policyCheck) applyPolicy(now time.Time) error {
	var policy struct {
		Expiration time.Time
		Conditions []json.RawMessage
	}
	document, err := base64.StdEncoding.DecodeString(c.fields["policy"])
	if err != nil || json.Unmarshal(document, &policy) != nil || policy.Expiration.IsZero() || len(policy.Conditions) == 0 {
		return s3error.InvalidPolicyDocument.Errorf("the policy is not base64 of a JSON document with an expiration and conditions")
	}
	if now.After(policy.Expiration) {
		return s3error.AccessDenied.Errorf("Invalid according to Policy: Policy expired.")
	}
	for _, condition := range policy.Conditions {
		if err := c.applyCondition(condition); err != nil {
			return err
		}
	}
	return nil
}

func (c *policyCheck) applyCondition(condition json.RawMessage) error {
	var equality map[string]string
	if json.Unmarshal(condition, &equality) == nil && len(equality) == 1 {
		for name, value := range equality {
			return c.matchField("eq", name, value)
		}
	}
	var comparison []string
	if json.Unmarshal(condition, &comparison) == nil && len(comparison) == 3 && strings.HasPrefix(comparison[1], "$") {
		return c.matchField(strings.ToLower(comparison[0]), comparison[1][1:], comparison[2])
	}
	var operator string
	var minText, maxText json.Number
	operands := []any{&operator, &minText, &maxText}
	if json.Unmarshal(condition, &operands) == nil && len(operands) == 3 && strings.EqualFold(operator, "content-length-range") {
		minSize, minErr := minText.Int64()
		maxSize, maxErr := maxText.Int64()
		if minErr == nil && maxErr == nil && minSize >= 0 && maxSize >= 0 {
			c.sizes = SizeRange{max(c.sizes.Min, minSize), min(c.sizes.Max, maxSize)}
			return nil
		}
	}
	return s3error.InvalidPolicyDocument.Errorf("the policy's condition %s is malformed", condition)
}

func (c *policyCheck) matchField(operator, name, operand string) error {
	name = strings.ToLower(name)
	c.isCovered[name] = true
	values := []string{c.fields[name]}
	if name == "content-type" && operator == "starts-with" {
		// Browsers take the last type of a list such as "image/png, text/html".
		values = strings.Split(strings.ReplaceAll(values[0], ", ", ","), ",")
	}
	for _, value := range values {
		switch {
		case operator != "eq" && operator != "starts-with":
			return s3error.InvalidPolicyDocument.Errorf("the policy's operator %q is neither eq nor starts-with", operator)
		case operator == "eq" && value != operand || !strings.HasPrefix(value, operand):
			return s3error.AccessDenied.Errorf("Invalid according to Policy: Policy Condition failed: [%q, \"$%s\", %q]", operator, name, operand)
		}
	}
	return nil
}
