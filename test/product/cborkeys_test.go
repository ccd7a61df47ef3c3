package product_test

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

// The CBOR library omits both fields that share a key, and reports no error.
func TestCBORKeysAreUniqueInEachStruct(t *testing.T) {
	files, keyCount := token.NewFileSet(), 0
	require.NoError(t, filepath.WalkDir("../../internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" {
			return err
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		for node := range ast.Preorder(file) {
			if structure, isStruct := node.(*ast.StructType); isStruct {
				keyCount += checkCBORKeys(t, files, structure)
			}
		}
		return err
	}))
	assert.Positive(t, keyCount)
}

func checkCBORKeys(t *testing.T, files *token.FileSet, structure *ast.StructType) (keyCount int) {
	isUsed := map[string]bool{}
	for _, field := range structure.Fields.List {
		if field.Tag == nil {
			continue
		}
		if key, _, _ := strings.Cut(reflect.StructTag(strings.Trim(field.Tag.Value, "`")).Get("cbor"), ","); key != "" && key != "-" {
			assert.False(t, isUsed[key] || len(field.Names) > 1, "%s repeats the CBOR key %s", files.Position(field.Pos()), key)
			isUsed[key] = true
		}
	}
	return len(isUsed)
}
