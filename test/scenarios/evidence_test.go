package scenarios

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/objectstore"
)

func (g *gateway) runEvidenceCommand(user client, command string, arguments []string) (result string, err error) {
	c, name := g.cluster, arguments[0]
	switch command {
	case "has-content": // Whether any file of the site has it.
		contents, err := g.describeTree(g.getClient("observer"), "contents")
		return strconv.FormatBool(slices.Contains(strings.Split(contents, ", "), name)), err
	case "erase-packs-newer-than":
		page, err := c.getStore().ListVersions(c.ctx, objectstore.ListOptions{Prefix: "packs/"})
		for _, object := range page.Objects {
			if time.Since(object.LastModified) < c.parseDuration(name) {
				err = errors.Join(err, c.getStore().Delete(c.ctx, object.Key, object.VersionID))
			}
		}
		return "", err
	case "read-from": // Another address of the same device.
		user.identity.Address = arguments[1]
		return g.runFileCommand(user, "read", arguments)
	case "save-by-short-name":
		return "", user.save("word", namespace.DeriveShortName(name), c.parseContent(arguments[1]))
	case "rename-to-short-name":
		return "", user.rename(name, namespace.DeriveShortName(arguments[1]))
	case "save-by-listed-name": // Of the first component.
		first, _, _ := strings.Cut(name, "/")
		return "", user.save("word", namespace.EscapeName(first, 1)+name[len(first):], c.parseContent(arguments[1]))
	case "connect":
		user.volume.RecordConnection(user.identity)
	case "is-ambiguous": // Whether the last save of a name in the root marked a version as possibly overwritten.
		err = g.site.Replica.Read(func(view *replica.View) error {
			shown, err := view.Lookup(namespace.NewKey(namespace.RootID, name))
			result = strconv.FormatBool(shown.Version.GetPossiblyOverwrittenSaveId() != 0)
			return err
		})
	case "fill-journal": // Also its reserve.
		g.injectFault("fill-disk", "")
		for size := 64 << 10; size > 0 && err == nil; {
			err = g.site.Replica.Update(replica.AllDirectories, func(t *replica.Transaction) error {
				t.PutLocal([]byte("z"), make([]byte, size))
				return nil
			})
			if errors.Is(err, journal.ErrFull) {
				size, err = size/2, nil
			}
		}
	case "read-prefix":
		err = user.withHandle(name, vfs.OpenOptions{}, &vfs.DataOptions{}, func(handle vfs.Handle) error {
			_, err := user.readRange(handle, 0, c.parseNumber(arguments[1]))
			return err
		})
	case "open-cached": // An open with read caching and no read.
		err = user.withHandle(name, vfs.OpenOptions{}, &vfs.DataOptions{}, func(handle vfs.Handle) error {
			handle.(vfs.FileHandle).RecordPossibleLoad()
			return nil
		})
	case "append":
		err = user.withHandle(name, vfs.OpenOptions{Create: true}, &vfs.DataOptions{Write: true}, func(handle vfs.Handle) error {
			info, err := handle.Info()
			if err != nil {
				return err
			}
			return user.writeRange(handle, info.Size, c.parseContent(arguments[1]))
		})
	default:
		err = errUnknownCommand
	}
	return result, err
}
