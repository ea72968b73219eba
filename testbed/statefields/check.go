// Package statefields checks that someone has decided what a restart does to each field of a type.
package statefields

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// Fields has the space-separated names of a struct's fields, by what recovery does to them.
type Fields struct {
	// Recorded fields are in the journal before a request that changes them is answered.
	Recorded string
	// Derived fields follow from recorded ones, or belong to the process, to a request in progress or to a cache.
	Derived string
	// Refusing fields make the handle lost while they are set.
	Refusing string
	// Reset fields are zero after a restart. A comment says why that hides no edit.
	Reset string
}

// Check requires that table has each field of roots once. That also holds for each struct type in a recorded field, if
// its name has one of packageNames.
func Check(t *testing.T, table map[string]Fields, packageNames []string, roots ...reflect.Type) {
	unvisited := maps.Clone(table)
	isVisited := map[reflect.Type]bool{}
	var visit func(reflect.Type)
	visit = func(visited reflect.Type) {
		for slices.Contains([]reflect.Kind{reflect.Pointer, reflect.Slice, reflect.Map}, visited.Kind()) {
			visited = visited.Elem()
		}
		packageName, _, _ := strings.Cut(visited.String(), ".")
		if visited.Kind() != reflect.Struct || isVisited[visited] || !slices.Contains(packageNames, packageName) && !slices.Contains(roots, visited) {
			return
		}
		fields := table[visited.String()]
		delete(unvisited, visited.String())
		isVisited[visited] = true
		listed := strings.Fields(strings.Join([]string{fields.Recorded, fields.Derived, fields.Refusing, fields.Reset}, " "))
		for field := range visited.Fields() {
			if index := slices.Index(listed, field.Name); index >= 0 {
				listed = slices.Delete(listed, index, index+1)
			} else {
				t.Errorf("the table lacks %s.%s: record the field, or list why a restart needs no record of it", visited, field.Name)
			}
			if slices.Contains(strings.Fields(fields.Recorded), field.Name) {
				visit(field.Type)
			}
		}
		if len(listed) > 0 {
			t.Errorf("the table has unknown or repeated fields of %s: %v", visited, listed)
		}
	}
	for _, root := range roots {
		visit(root)
	}
	if len(unvisited) > 0 {
		t.Errorf("the table has types that no recorded field has: %v", slices.Sorted(maps.Keys(unvisited)))
	}
}
