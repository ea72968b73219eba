package scale

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
)

// scale-lookup and populate --changes find the files of a volume by generating them again.
func TestRegeneratedSamplesMatchTheBuiltNamespace(t *testing.T) {
	const fileCount = 2000
	builder, err := openBuilder(t.TempDir(), nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer func() { require.NoError(t, builder.close()) }()
	tree, err := builder.buildNamespace(t.Context(), fileCount)
	require.NoError(t, err)
	require.Len(t, tree.samples, fileCount)
	require.Equal(t, tree.samples, regenerateSamples(t.Context(), fileCount).samples)
}
