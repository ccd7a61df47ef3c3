// Package worstcase_test fails for a route or a method of clients whose memory docs/overload.md does not state.
package worstcase_test

import (
	"io/fs"
	"net/http"
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/httpapi"
	"github.com/bellhaven-photos/bellstore/internal/master/dashboard"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

var repository = os.DirFS("../..")

// findInSources returns the matches of pattern in the programs' code, by path.
func findInSources(t *testing.T, pattern string) map[string][][]string {
	expression, matches := regexp.MustCompile(pattern), map[string][][]string{}
	require.NoError(t, fs.WalkDir(repository, "internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(repository, path)
		if found := expression.FindAllStringSubmatch(string(source), -1); found != nil {
			matches[path] = found
		}
		return err
	}))
	return matches
}

func assertIsInTable(t *testing.T, name string) {
	page, err := fs.ReadFile(repository, "docs/overload.md")
	require.NoError(t, err)
	assert.True(t, regexp.MustCompile("(?m)^\\| [^|]*`"+regexp.QuoteMeta(name)+"`").Match(page), "add the worst case of %s to the table in docs/overload.md", name)
}

// listPaths searches the routing tree of an http.ServeMux, which has no method that lists its patterns.
func listPaths(value reflect.Value) (paths []string) {
	switch value.Kind() {
	case reflect.Pointer:
		return listPaths(value.Elem())
	case reflect.Slice:
		for _, element := range value.Seq2() {
			paths = append(paths, listPaths(element)...)
		}
	case reflect.Map:
		for entries := value.MapRange(); entries.Next(); {
			paths = append(paths, listPaths(entries.Value())...)
		}
	case reflect.Struct:
		if value.Type().Name() == "pattern" {
			pattern := value.FieldByName("str").String()
			return []string{pattern[strings.Index(pattern, "/"):]}
		}
		for _, field := range value.Fields() {
			paths = append(paths, listPaths(field)...)
		}
	default:
	}
	return paths
}

func TestEveryRouteHasAWorstCase(t *testing.T) {
	for path := range findInSources(t, `\*http\.ServeMux|http\.NewServeMux`) {
		assert.Regexp(t, "^internal/(httpapi/(api|cors|mux|response)|master/dashboard/dashboard).go$", path, "register the routes of this file below")
	}
	registry, authorize := prometheus.NewRegistry(), func(*http.Request, auth.Scope) error { return nil }
	mux := httpapi.NewMux(registry, nil)
	httpapi.Register(mux, httpapi.Config{Authorize: authorize, Metrics: registry})
	httpapi.RegisterProfiler(mux, authorize)
	dashboard.Register(mux, dashboard.Config{})
	paths := listPaths(reflect.ValueOf(mux))
	require.Contains(t, paths, "/v1/deletes")
	for _, path := range paths {
		assertIsInTable(t, path)
	}
}

// assertDecodingIsCharged fails if one encoded byte, which is enough for an element, can allocate more than transport.MessageFactor.
func assertDecodingIsCharged(t *testing.T, name string, messageType reflect.Type, isInList bool) {
	switch messageType.Kind() {
	case reflect.Map, reflect.Interface:
		assert.Fail(t, "the request has no bounded size", "%s has a field of type %s", name, messageType)
	case reflect.Slice, reflect.Pointer:
		if isInList = isInList || messageType.Kind() == reflect.Slice; isInList {
			assert.LessOrEqual(t, int(messageType.Elem().Size()), transport.MessageFactor, "%s has a field of type %s", name, messageType)
		}
		assertDecodingIsCharged(t, name, messageType.Elem(), isInList)
	case reflect.Struct:
		for field := range messageType.Fields() {
			if field.IsExported() {
				assertDecodingIsCharged(t, name, field.Type, isInList)
			}
		}
	default:
	}
}

func TestEveryMethodOfClientsHasAWorstCase(t *testing.T) {
	requestTypes := map[string]reflect.Type{}
	for _, method := range []any{
		protocol.Read, protocol.ReadRange, protocol.ReadShare, protocol.ReportCorruption, protocol.Upload, protocol.Lookup, protocol.GetMap, protocol.DeleteBatch,
		protocol.Stat, protocol.HasTombstone, protocol.CancelUpload, protocol.ConfirmMirror, protocol.GetCoverage,
	} {
		value := reflect.ValueOf(method)
		callType := value.MethodByName("Call").Type()
		requestTypes[value.FieldByName("Name").String()] = callType.In(callType.NumIn() - 1)
	}
	declarations := findInSources(t, `ID: \d+,\s+Name: "(\w+)",\s+Scope: auth\.Scope(\w+)`)
	require.Contains(t, declarations, "internal/rpc/protocol/photos.go")
	for path, matches := range declarations {
		for _, match := range matches {
			name, scope := match[1], match[2]
			if scope == "Node" || scope == "Admin" || scope == "Site" {
				continue
			}
			assertIsInTable(t, name)
			if !strings.HasPrefix(path, "internal/rpc/transport/") && assert.Contains(t, requestTypes, name, "add the method to the list above") {
				assertDecodingIsCharged(t, name, requestTypes[name], false)
			}
		}
	}
}
