package conformance

import (
	"context"
	"fmt"
	"slices"

	"sitefs/internal/storage/objectstore"
)

type listFunc func(context.Context, objectstore.ListOptions) (objectstore.Page, error)

// listAll concatenates all pages.
func (s suite) listAll(list listFunc, options objectstore.ListOptions) (all objectstore.Page) {
	s.t.Helper()
	for {
		page, err := list(s.ctx, options)
		s.expectError(err, nil)
		if rowCount := len(page.Objects) + len(page.CommonPrefixes); options.MaxKeys > 0 && rowCount > options.MaxKeys {
			s.t.Fatalf("a page has %d rows, expected at most %d", rowCount, options.MaxKeys)
		}
		all.Objects, all.CommonPrefixes = append(all.Objects, page.Objects...), append(all.CommonPrefixes, page.CommonPrefixes...)
		if options.PageToken = page.NextPageToken; options.PageToken == "" {
			return all
		}
	}
}

func (s suite) expectKeys(page objectstore.Page, expectedKeys, expectedPrefixes []string) {
	s.t.Helper()
	var keys []string
	for _, object := range page.Objects {
		keys = append(keys, object.Key)
	}
	if !slices.Equal(keys, expectedKeys) || !slices.Equal(page.CommonPrefixes, expectedPrefixes) {
		s.t.Fatalf("listed %q and prefixes %q, expected %q and %q", keys, page.CommonPrefixes, expectedKeys, expectedPrefixes)
	}
}

func (s suite) checkListing() {
	var last objectstore.Version
	for _, key := range []string{"a", "b/1", "b/2", "b/sub/3", "c", "c", "deleted", "e/1", "f"} {
		last = s.putObject(key, []byte(key), objectstore.Condition{})
	}
	s.expectError(s.store.Delete(s.ctx, "deleted", ""), nil)
	for _, maxKeys := range []int{0, 1, 2} {
		for options, expected := range map[objectstore.ListOptions][2][]string{
			{}:                               {{"a", "b/1", "b/2", "b/sub/3", "c", "e/1", "f"}},
			{Delimiter: "/"}:                 {{"a", "c", "f"}, {"b/", "e/"}},
			{Prefix: "b/", Delimiter: "/"}:   {{"b/1", "b/2"}, {"b/sub/"}},
			{StartAfter: "b/2"}:              {{"b/sub/3", "c", "e/1", "f"}},
			{Prefix: "b", StartAfter: "b/1"}: {{"b/2", "b/sub/3"}},
			{Prefix: "missing"}:              {},
		} {
			options.MaxKeys = maxKeys
			s.expectKeys(s.listAll(s.store.List, options), expected[0], expected[1])
		}
	}
	info := s.listAll(s.store.List, objectstore.ListOptions{Prefix: "f"}).Objects[0]
	if info.ETag != last.ETag || info.Size != 1 || info.StorageClass != "STANDARD" || info.LastModified.IsZero() {
		s.t.Fatalf("listed %+v, expected ETag %q, size 1, STANDARD and a time", info, last.ETag)
	}
}

func (s suite) checkVersionListing() {
	var expected []string
	for _, key := range []string{"c/d", "b", "a"} {
		for index := range 3 {
			version := s.putObject(key, []byte{byte(index)}, objectstore.Condition{})
			expected = append(expected, fmt.Sprintln(key, version.VersionID, index == 2 && key != "b"))
		}
		if key == "b" {
			s.expectError(s.store.Delete(s.ctx, key, ""), nil)
			expected = append(expected, fmt.Sprintln(key, "marker", true))
		}
	}
	slices.Reverse(expected)
	for _, maxKeys := range []int{0, 1, 2, 4} {
		var actual []string
		for _, info := range s.listAll(s.store.ListVersions, objectstore.ListOptions{MaxKeys: maxKeys}).Objects {
			if info.IsDeleteMarker {
				info.VersionID = "marker"
			}
			actual = append(actual, fmt.Sprintln(info.Key, info.VersionID, info.IsLatest))
		}
		if !slices.Equal(actual, expected) {
			s.t.Fatalf("MaxKeys %d listed %q, expected %q", maxKeys, actual, expected)
		}
	}
	s.expectKeys(s.listAll(s.store.ListVersions, objectstore.ListOptions{StartAfter: "a", Delimiter: "/"}), []string{"b", "b", "b", "b"}, []string{"c/"})
}
