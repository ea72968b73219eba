package scenarios

import (
	"slices"
	"strconv"
	"strings"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

func (g *gateway) runDraftCommand(user client, command string, arguments []string) (result string, err error) {
	c, handle := g.cluster, g.handles[arguments[0]]
	switch command {
	case "open-exclusive":
		options := openModes[arguments[2]]
		options.DeniesReaders = true
		g.handles[arguments[0]], err = user.open(arguments[1], vfs.OpenOptions{Create: arguments[2] == "create"}, &options)
	case "lock":
		handle.LockRange(uint64(c.parseNumber(arguments[1])), uint64(c.parseNumber(arguments[2])))
	case "unlock":
		handle.UnlockRange(c.ctx, uint64(c.parseNumber(arguments[1])), uint64(c.parseNumber(arguments[2])))
	case "resize":
		err = handle.Truncate(c.ctx, c.parseNumber(arguments[1]))
	case "zero":
		err = handle.ZeroRange(c.ctx, c.parseNumber(arguments[1]), c.parseNumber(arguments[2]))
	case "has-unstored-data":
		result = strconv.FormatBool(g.site.GetBacklog().OldestPendingAge > 0)
	case "journal-below":
		result = strconv.FormatBool(g.site.Cache.Statistics().JournalBytes < c.parseNumber(arguments[0]))
	case "uploaded-below":
		result = strconv.FormatBool(g.site.Cache.Statistics().UploadedBytes < c.parseNumber(arguments[0]))
	case "stored-drafts":
		return g.describeStoredDrafts()
	default:
		err = errUnknownCommand
	}
	return result, err
}

// describeStoredDrafts reads the live drafts of all sites from the bucket.
func (g *gateway) describeStoredDrafts() (string, error) {
	c := g.cluster
	page, err := c.getStore().List(c.ctx, objectstore.ListOptions{Prefix: record.DraftPrefix})
	var descriptions []string
	for _, info := range page.Objects {
		object, err := c.getStore().Get(c.ctx, info.Key, objectstore.GetOptions{})
		if err != nil {
			return "", err
		}
		header, _, err := record.DecodeEntryObject(object.Body)
		if err != nil {
			return "", err
		}
		if content := header.Head.Content; content != nil {
			content.Location = &record.Location{Key: info.Key, VersionId: object.VersionID}
			data := make([]byte, content.Size)
			if _, err := g.site.Cache.ReadAt(c.ctx, content, data, 0); err != nil {
				return "", err
			}
			descriptions = append(descriptions, header.Path+"="+c.describeContent(data))
		}
	}
	slices.Sort(descriptions)
	return strings.Join(descriptions, ", "), err
}
