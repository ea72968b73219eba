// Package architecture checks the rules of docs/architecture.md against the source.
package architecture

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var repository = os.DirFS("../..")

// layer is a row of the package table in docs/architecture.md.
type layer struct {
	// index is the row number. A package imports only from later rows.
	index       int
	isSimulated bool
}

func readLayers(t *testing.T) map[string]layer {
	text, err := fs.ReadFile(repository, "docs/architecture.md")
	require.NoError(t, err)
	layers := map[string]layer{}
	for index, row := range regexp.MustCompile("(?m)^\\| `([\\w/]+)` \\| (yes|no) \\|").FindAllSubmatch(text, -1) {
		layers[string(row[1])] = layer{index, string(row[2]) == "yes"}
	}
	return layers
}

// visitSources calls visit for each non-test Go file under root.
func visitSources(t *testing.T, root string, visit func(path string, file *ast.File)) {
	require.NoError(t, fs.WalkDir(repository, root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || strings.HasSuffix(path, ".pb.go") {
			return err
		}
		source, err := fs.ReadFile(repository, path)
		require.NoError(t, err)
		file, err := parser.ParseFile(token.NewFileSet(), path, source, 0)
		require.NoError(t, err)
		visit(path, file)
		return nil
	}))
}

// findLayer returns the layer of a file or package, whose path starts with "internal/".
func findLayer(t *testing.T, layers map[string]layer, path string) layer {
	// A subpackage's own row sorts after its parent's, and takes precedence.
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(layers))) {
		if strings.HasPrefix(path+"/", "internal/"+name+"/") {
			return layers[name]
		}
	}
	require.Failf(t, "undocumented package", "%s is missing from docs/architecture.md", path)
	return layer{}
}

// listImports returns the packages of this module that file imports, relative to the repository.
func listImports(file *ast.File) (paths []string) {
	for _, specification := range file.Imports {
		path, _ := strconv.Unquote(specification.Path.Value)
		if relativePath, isOwn := strings.CutPrefix(path, "sitefs/"); isOwn {
			paths = append(paths, relativePath)
		}
	}
	return paths
}

func TestImportsPointOneWay(t *testing.T) {
	layers := readLayers(t)
	visitSources(t, "internal", func(path string, file *ast.File) {
		own := findLayer(t, layers, path)
		for _, imported := range listImports(file) {
			assert.GreaterOrEqual(t, findLayer(t, layers, imported).index, own.index, "%s imports %s", path, imported)
		}
	})
	visitSources(t, "cmd/sitefs", func(path string, file *ast.File) {
		for _, imported := range listImports(file) {
			assert.True(t, strings.HasPrefix(imported, "internal/"), "%s imports %s", path, imported)
		}
	})
}

func TestSimulatedPackagesUseTheInjectedRuntime(t *testing.T) {
	forbiddenNames := []string{
		"time.Now", "time.Since", "time.Sleep", "time.After", "time.AfterFunc", "time.NewTimer", "time.NewTicker",
		"context.WithTimeout", "context.WithDeadline", "context.WithCancel", "context.AfterFunc", "sync.WaitGroup", "sync.Cond",
		"time.Until", "semaphore.NewWeighted", "rand.Uint64", "os.ReadFile",
	}
	// These subpackages are test support, which the simulation does not run.
	exemptPrefixes := []string{"internal/server/site/sitetest/"}
	for name, layer := range readLayers(t) {
		if !layer.isSimulated {
			continue
		}
		visitSources(t, "internal/"+name, func(path string, file *ast.File) {
			if slices.ContainsFunc(exemptPrefixes, func(prefix string) bool { return strings.HasPrefix(path, prefix) }) {
				return
			}
			for node := range ast.Preorder(file) {
				switch node := node.(type) {
				case *ast.GoStmt, *ast.SelectStmt, *ast.ChanType:
					t.Errorf("%s has a %T", path, node)
				case *ast.SelectorExpr:
					if qualifier, ok := node.X.(*ast.Ident); ok {
						assert.NotContains(t, forbiddenNames, qualifier.Name+"."+node.Sel.Name, path)
					}
				}
			}
		})
	}
}
