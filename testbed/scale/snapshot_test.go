package scale

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/internal/storage/record"
)

var discardLogger = slog.New(slog.DiscardHandler)

func openTestBuilder(t testing.TB, store objectstore.Store) *builder {
	opened, err := openBuilder(t.TempDir(), store, discardLogger)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.close()) })
	return opened
}

// applyNamespace runs the generated namespace through the apply function, as one batch.
func applyNamespace(t testing.TB, fileCount int) (*builder, *generator) {
	var records []*record.Record
	tree := generateParts(t.Context(), fileCount, func(part namespacePart) {
		part.visitRecords(func(change *record.Record) { records = append(records, change) })
	})
	applied := openTestBuilder(t, nil)
	require.NoError(t, applied.applyPadding(t.Context()))
	require.NoError(t, applied.applyRecords(t.Context(), records))
	return applied, tree
}

func TestBuiltSnapshotEqualsTheAppliedState(t *testing.T) {
	const fileCount = filesPerPart + 5000
	store := memstore.New(time.Now)
	// Descriptor IDs follow the apply function's order only if one part is encoded at a time.
	tree, _, err := buildSnapshot(t.Context(), store, namespace.FormatVersion, fileCount, 1, &Report{logger: discardLogger})
	require.NoError(t, err)
	loaded := openTestBuilder(t, store)
	require.NoError(t, loaded.index.LoadSnapshot(t.Context()))
	applied, _ := applyNamespace(t, fileCount)
	require.Equal(t, applied.index.Digest(), loaded.index.Digest())
	// scale-lookup and populate --changes find the files of a volume by generating them again.
	require.Len(t, tree.samples, fileCount)
	require.Equal(t, tree.samples, regenerateSamples(t.Context(), fileCount).samples)
}
