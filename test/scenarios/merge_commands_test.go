package scenarios

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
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
	case "remember-file-id", "has-remembered-file-id":
		info, err := user.volume.Stat(user.identity, arguments[0])
		if command == "remember-file-id" {
			g.cluster.rememberedFileID = info.FileID
		}
		return strconv.FormatBool(info.FileID == g.cluster.rememberedFileID), err
	case "has-content": // Under any name.
		contents, err := g.describeTree(user, "contents")
		return strconv.FormatBool(slices.Contains(strings.Split(contents, ", "), arguments[0])), err
	case "write-time":
		info, err := user.volume.Stat(user.identity, arguments[0])
		return strconv.FormatInt(info.WriteTime, 10), err
	case "grant": // To exactly the users in a list such as 1,3.
		descriptor := security.Descriptor{DACL: &security.ACL{}}
		for number := range strings.SplitSeq(arguments[1], ",") {
			descriptor.DACL.Entries = append(descriptor.DACL.Entries, security.ACE{Mask: security.FileModify, SID: security.NewSID(5, 21, uint32(g.cluster.parseNumber(number)))})
		}
		return "", user.setMetadata(arguments[0], vfs.MetadataChange{SecurityDescriptor: descriptor.Encode()})
	case "grantees":
		return listGrantees(user, arguments[0])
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

func listGrantees(user client, name string) (string, error) {
	info, err := user.volume.Stat(user.identity, name)
	if err != nil {
		return "", err
	}
	descriptor, err := security.ParseDescriptor(info.SecurityDescriptor)
	if err != nil {
		return "", err
	}
	var numbers []string
	for _, entry := range descriptor.DACL.Entries {
		if _, number := entry.SID.Split(); entry.Mask != 0 {
			numbers = append(numbers, strconv.Itoa(int(number)))
		}
	}
	slices.Sort(numbers)
	return strings.Join(numbers, ","), nil
}
