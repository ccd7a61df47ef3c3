package api

import (
	"encoding/xml"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

const (
	maxCORSRuleCount = 100
	maxCORSSize      = 64 << 10
)

var corsMethods = []string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete}

type corsConfiguration struct {
	XMLName xml.Name   `xml:"CORSConfiguration"`
	Rules   []corsRule `xml:"CORSRule"`
}

type corsRule struct {
	ID             string   `xml:",omitempty"`
	AllowedOrigins []string `xml:"AllowedOrigin"`
	AllowedMethods []string `xml:"AllowedMethod"`
	AllowedHeaders []string `xml:"AllowedHeader"`
	ExposeHeaders  []string `xml:"ExposeHeader"`
	MaxAgeSeconds  *int
	Unknown        []element `xml:",any"`
}

func (r *corsRule) validate() error {
	switch {
	case len(r.AllowedOrigins) == 0 || len(r.AllowedMethods) == 0 || len(r.Unknown) > 0:
		return s3error.MalformedXML.Errorf("a CORSRule has no AllowedOrigin, no AllowedMethod, or an unknown element")
	case slices.ContainsFunc(r.AllowedMethods, func(method string) bool { return !slices.Contains(corsMethods, method) }):
		return s3error.InvalidRequest.Errorf("AllowedMethod has %q, expected some of %q", r.AllowedMethods, corsMethods)
	case slices.ContainsFunc(slices.Concat(r.AllowedOrigins, r.AllowedHeaders), func(pattern string) bool { return strings.Count(pattern, "*") > 1 }):
		return s3error.InvalidRequest.Errorf("an AllowedOrigin or AllowedHeader has more than one wildcard")
	}
	return nil
}

func (c *call) putCORS() error {
	var configuration corsConfiguration
	if err := c.readDocument(c.request.Header, &configuration); err != nil {
		return err
	}
	for _, rule := range configuration.Rules {
		if err := rule.validate(); err != nil {
			return err
		}
	}
	encoded, err := xml.Marshal(configuration)
	if ruleCount := len(configuration.Rules); err != nil || ruleCount == 0 || ruleCount > maxCORSRuleCount || len(encoded) > maxCORSSize {
		return s3error.MalformedXML.Errorf("expected 1 to %d rules in at most %d bytes", maxCORSRuleCount, maxCORSSize)
	}
	return c.Index.SetCORS(c.ctx, c.name.Bucket, string(encoded))
}

func (c *call) loadCORS() (configuration corsConfiguration, err error) {
	bucket, err := c.Index.GetBucket(c.ctx, c.name.Bucket)
	if err == nil && bucket.CORS != "" {
		err = xml.Unmarshal([]byte(bucket.CORS), &configuration)
	}
	return configuration, err
}

func (c *call) getCORS() error {
	configuration, err := c.loadCORS()
	if err != nil {
		return err
	} else if len(configuration.Rules) == 0 {
		return s3error.NoSuchCORSConfiguration
	}
	return c.writeDocument("CORSConfiguration", configuration)
}

func (c *call) deleteCORS() error { return c.writeNoContent(c.Index.SetCORS(c.ctx, c.name.Bucket, "")) }

func (c *call) handlePreflight() error {
	method := c.request.Header.Get("Access-Control-Request-Method")
	if method == "" || c.request.Header.Get("Origin") == "" {
		return s3error.InvalidRequest.Errorf("a preflight request needs Origin and Access-Control-Request-Method")
	}
	headerNames := strings.FieldsFunc(c.request.Header.Get("Access-Control-Request-Headers"), func(r rune) bool { return r == ',' || r == ' ' })
	c.writer.Header().Set("Vary", "Origin, Access-Control-Request-Method, Access-Control-Request-Headers")
	isAllowed, err := c.applyCORSRule(method, headerNames)
	if err == nil && !isAllowed {
		return s3error.AccessDenied.Errorf("no CORS rule of the bucket allows this origin, method and headers")
	}
	return err
}

// addCORSHeaders precedes authentication, so that a page can also read errors.
func (c *call) addCORSHeaders() error {
	// A cache must not answer a script with the response to an <img>, which sends no Origin.
	c.writer.Header().Set("Vary", "Origin")
	if c.request.Header.Get("Origin") == "" {
		return nil
	}
	_, err := c.applyCORSRule(c.request.Method, nil)
	return err
}

// applyCORSRule sets the response headers of the first rule that matches.
func (c *call) applyCORSRule(method string, headerNames []string) (isAllowed bool, err error) {
	configuration, err := c.loadCORS()
	if err != nil && !errors.Is(err, s3error.NoSuchBucket) {
		return false, err
	}
	origin := c.request.Header.Get("Origin")
	position := slices.IndexFunc(configuration.Rules, func(rule corsRule) bool {
		return matchesPattern(rule.AllowedOrigins, origin) && slices.Contains(rule.AllowedMethods, method) &&
			!slices.ContainsFunc(headerNames, func(name string) bool { return !matchesPattern(rule.AllowedHeaders, name) })
	})
	if position < 0 {
		return false, nil
	}
	rule, header := configuration.Rules[position], c.writer.Header()
	if slices.Contains(rule.AllowedOrigins, "*") {
		origin = "*"
	} else {
		header.Set("Access-Control-Allow-Credentials", "true")
	}
	header.Set("Access-Control-Allow-Origin", origin)
	for name, values := range map[string][]string{"Allow-Methods": rule.AllowedMethods, "Allow-Headers": headerNames, "Expose-Headers": rule.ExposeHeaders} {
		if len(values) > 0 {
			header.Set("Access-Control-"+name, strings.Join(values, ", "))
		}
	}
	if rule.MaxAgeSeconds != nil {
		header.Set("Access-Control-Max-Age", strconv.Itoa(*rule.MaxAgeSeconds))
	}
	return true, nil
}

// matchesPattern ignores letter case. A pattern has at most one "*".
func matchesPattern(patterns []string, text string) bool {
	text = strings.ToLower(text)
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, suffix, hasWildcard := strings.Cut(strings.ToLower(pattern), "*")
		remainder, hasPrefix := strings.CutPrefix(text, prefix)
		return hasPrefix && strings.HasSuffix(remainder, suffix) && (hasWildcard || remainder == "")
	})
}
