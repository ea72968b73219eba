package collector

import (
	"path"
	"strings"

	"sitefs/internal/filesystem/namespace"
)

// getStoredPath tells apart the look-alike names in a path that users see, also deleted ones.
func (c *Collector) getStoredPath(listedPath string) (storedPath string, _ error) {
	for name := range strings.SplitSeq(listedPath, "/") {
		getStoredName := func(name string) (string, error) {
			components, err := c.history.ResolvePath(path.Join(storedPath, name))
			if err != nil {
				return "", err
			}
			if child := components[len(components)-1]; len(child.Files) > 0 {
				return child.Files[0].Version.Name, nil
			} else if len(child.Directories) > 0 {
				return child.Directories[0].Name, nil
			}
			return "", nil
		}
		// ResolvePath finds a name by its escaped form, which is no look-alike of it.
		if unescaped := namespace.UnescapeName(name); unescaped != name {
			if stored, _ := getStoredName(name); namespace.FoldName(stored) != namespace.FoldName(name) {
				name = unescaped
			}
		}
		storedName, err := namespace.SelectStoredName(name, getStoredName)
		if err != nil {
			return "", err
		}
		storedPath = path.Join(storedPath, storedName)
	}
	return storedPath, nil
}
