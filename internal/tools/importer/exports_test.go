package importer

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/tools/stored"
)

// newExportConfig gives an export's metadata to each key that ends in "exported".
func (v volume) newExportConfig() Config {
	config := v.newConfig()
	config.ReadMetadata = func(_ context.Context, key, _ string) (map[string]string, error) {
		if strings.HasSuffix(key, "exported") {
			return map[string]string{stored.ExportTokenName: "token"}, nil
		}
		return nil, nil
	}
	return config
}

func TestOnlyExportedObjectsAreSkipped(t *testing.T) {
	for _, ignoresMtime := range []bool{false, true} {
		runWithVolume(t, func(t *testing.T, v volume) {
			for _, key := range []string{"exchange/hr/exported", "exchange/survey", prefix + stored.FormatExportKey("exchange/")} {
				v.putObject(key, "data")
			}
			config := v.newExportConfig()
			config.IgnoresMtime = ignoresMtime
			require.Zero(t, v.runImport(config).ProblemCount)
			v.requireTree(map[string]string{"exchange/": "", "exchange/survey": "data"})
		})
	}
}

func TestUnrecordedExportIsAProblem(t *testing.T) {
	for _, ignoresMtime := range []bool{false, true} {
		runWithVolume(t, func(t *testing.T, v volume) {
			v.putObject("exported", "data")
			config := v.newExportConfig()
			config.IgnoresMtime = ignoresMtime
			require.EqualValues(t, 1, v.runImport(config).ProblemCount)
			v.requireTree(map[string]string{})
		})
	}
}

func TestExportWithoutMetadataInACopyIsAProblem(t *testing.T) {
	runWithVolume(t, func(t *testing.T, v volume) {
		v.runImport(v.newConfig())
		v.putObject(prefix+stored.FormatExportKey("exchange/"), "")
		v.putObject("exchange/salaries", "data")
		v.replaceByCopy()
		require.EqualValues(t, 1, v.runImport(v.newExportConfig()).ProblemCount)
		v.putObject(prefix+"copy-manifest", "sitefs copy v1\n\x00")
		time.Sleep(time.Minute)
		v.putObject("exchange/survey", "data")
		require.EqualValues(t, 1, v.runImport(v.newExportConfig()).ProblemCount)
		v.requireTree(map[string]string{"exchange/": "", "exchange/survey": "data"})
	})
}
