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
	checkStruct := func(structType *ast.StructType) {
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
	}
	require.NoError(t, filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" {
			return err
		}
		file, err := parser.ParseFile(fileSet, path, nil, parser.SkipObjectResolution)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			if structType, isStruct := node.(*ast.StructType); isStruct {
				checkStruct(structType)
			}
		}
		return nil
	}))
	require.NotZero(t, keyCount)
}
