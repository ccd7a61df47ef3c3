package protocol

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The CBOR library reports no error for two fields with one key, and encodes neither.
func TestNoStructOfTheProjectRepeatsACBORKey(t *testing.T) {
	fileSet, keyCount := token.NewFileSet(), 0
	checkStruct := func(node ast.Node) bool {
		structType, isStruct := node.(*ast.StructType)
		if !isStruct {
			return true
		}
		isUsed := map[string]bool{}
		for _, field := range structType.Fields.List {
			if field.Tag == nil {
				continue
			}
			key, _, _ := strings.Cut(reflect.StructTag(strings.Trim(field.Tag.Value, "`")).Get("cbor"), ",")
			if key != "" && key != "-" {
				assert.False(t, isUsed[key] || len(field.Names) > 1, "%s: CBOR key %s is used twice", fileSet.Position(field.Pos()), key)
				isUsed[key] = true
				keyCount++
			}
		}
		return true
	}
	require.NoError(t, filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" {
			return err
		}
		file, err := parser.ParseFile(fileSet, path, nil, parser.SkipObjectResolution)
		if err == nil {
			ast.Inspect(file, checkStruct)
		}
		return err
	}))
	require.NotZero(t, keyCount)
}
