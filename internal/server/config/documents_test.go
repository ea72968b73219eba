package config

import (
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func listKeys(prefix string, table reflect.Type) (keys []string) {
	for _, field := range reflect.VisibleFields(table) {
		name, fieldType := strings.TrimSuffix(field.Tag.Get("toml"), ",omitempty"), field.Type
		if name == "" || name == "-" {
			continue
		}
		if fieldType.Kind() == reflect.Slice {
			fieldType = fieldType.Elem()
		}
		var children []string
		if fieldType.Kind() == reflect.Struct {
			children = listKeys(prefix+name+".", fieldType)
		}
		if keys = append(keys, children...); len(children) == 0 {
			keys = append(keys, prefix+name)
		}
	}
	return keys
}

func TestManualListsEveryKey(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/configuration.md")
	require.NoError(t, err)
	var documented []string
	for _, row := range regexp.MustCompile("(?m)^\\| `([a-z_.]+)` \\|").FindAllStringSubmatch(string(manual), -1) {
		documented = append(documented, row[1])
	}
	for _, key := range listKeys("", reflect.TypeFor[Config]()) {
		assert.Contains(t, documented, key)
	}
	assert.Subset(t, listKeys("", reflect.TypeFor[Config]()), documented)
}

func TestExampleIsValidWithEveryKeyEnabled(t *testing.T) {
	example, err := os.ReadFile("../../../packaging/sitefs.toml")
	require.NoError(t, err)
	text := regexp.MustCompile(`(?m)^#([a-z])`).ReplaceAllString(string(example), "$1")
	config, err := parse([]byte(strings.Replace(text, "replace this", strings.Repeat("ab", 16), 1)), "/")
	require.NoError(t, err)
	require.NoError(t, config.ValidateGateway())
	defaults := newDefaultConfig()
	assert.Equal(t, []any{defaults.Journal, defaults.Cache, defaults.Admin.Listen}, []any{config.Journal, config.Cache, config.Admin.Listen})
}
