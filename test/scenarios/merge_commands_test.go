package scenarios

import (
	"fmt"
	"strconv"
	"time"

	"sitefs/internal/vfs"
)

func (g *gateway) runMergeQuery(user client, command string, arguments []string) (string, error) {
	switch command {
	case "count-file-ids": // The number of distinct ones in the tree.
		ids := map[uint64]bool{}
		err := user.walk("", func(_ string, info vfs.Info) error {
			ids[info.FileID] = true
			return nil
		})
		return strconv.Itoa(len(ids)), err
	case "await": // Until a file has a content.
		const timeout = 30 * time.Second
		for start := time.Now(); time.Since(start) < timeout; time.Sleep(5 * time.Millisecond) {
			if data, _ := user.read(arguments[0]); string(data) == arguments[1] {
				return "", nil
			}
		}
		return "", fmt.Errorf("%q does not hold %q after %s", arguments[0], arguments[1], timeout)
	}
	return "", errUnknownCommand
}
