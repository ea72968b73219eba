package scenarios

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing/synctest"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/pin"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
)

var errUnknownCommand = errors.New("unknown command")

func (c *cluster) runCommand(fields []string) (string, error) {
	defer func(start time.Time) { c.lastDuration = time.Since(start) }(time.Now())
	siteName, actor, _ := strings.Cut(fields[0], ".")
	siteIndex := slices.IndexFunc(c.gateways, func(g *gateway) bool { return g.name == siteName })
	fields = append(fields, "", "", "", "") // Missing arguments are empty.
	if siteIndex < 0 {
		return c.runClusterCommand(fields[0], fields[1:])
	}
	g, command, arguments := c.gateways[siteIndex], fields[1], fields[2:]
	if g.injectFault(command, arguments[0]) {
		return "", nil
	}
	user := g.getClient(cmp.Or(actor, "user"))
	for _, run := range []func(client, string, []string) (string, error){g.runFileCommand, g.runHandleCommand, g.runQuery, g.runMergeQuery, g.runDraftCommand, g.runEvidenceCommand, g.runAdminCommand, g.runReclaimCommand} {
		if result, err := run(user, command, arguments); !errors.Is(err, errUnknownCommand) {
			return result, err
		}
	}
	return "", errUnknownCommand
}

func (c *cluster) parseDuration(text string) time.Duration {
	duration, err := time.ParseDuration(text)
	if err != nil {
		c.t.Fatal(err)
	}
	return duration
}

func (c *cluster) runClusterCommand(command string, arguments []string) (string, error) {
	switch command {
	case "wait":
		time.Sleep(c.parseDuration(arguments[0]))
		synctest.Wait()
	case "sync":
		c.waitUntilConverged()
	case "share": // A saves a file, and the default client of every other site loads it.
		c.runScript(fmt.Sprintf("A write %[1]s %[2]s; sync; B read %[1]s; C read %[1]s", arguments[0], arguments[1]))
	case "tree", "contents", "conflicts", "reports": // After convergence, every site must give one answer.
		c.waitUntilConverged()
		var results []string
		for _, g := range c.listConnectedGateways() {
			result, err := g.runQuery(g.getClient("observer"), command, arguments)
			if err != nil {
				return "", fmt.Errorf("site %s: %w", g.name, err)
			}
			results = append(results, result)
		}
		return strings.Join(slices.Compact(results), " != "), nil
	case "elapsed-below":
		if limit := c.parseDuration(arguments[0]); c.lastDuration > limit {
			return "", fmt.Errorf("the command took %s of simulated time", c.lastDuration)
		}
	case "versions", "erase": // Of the entry of a name in the root.
		key := namespace.NewKey(namespace.RootID, arguments[0]).ObjectKey()
		page, err := c.getStore().ListVersions(c.ctx, objectstore.ListOptions{Prefix: key})
		for _, object := range page.Objects {
			if command == "erase" {
				err = errors.Join(err, c.getStore().Delete(c.ctx, key, object.VersionID))
			}
		}
		return strconv.Itoa(len(page.Objects)), err
	case "put-object":
		_, err := c.bucket.Put(c.ctx, arguments[0], c.parseContent(arguments[1]), objectstore.Condition{})
		return "", err
	case "get-object":
		object, err := c.bucket.Get(c.ctx, arguments[0], objectstore.GetOptions{})
		return c.describeContent(object.Body), err
	default:
		return "", errUnknownCommand
	}
	return "", nil
}

// injectFault returns false if command is not a fault.
func (g *gateway) injectFault(command, argument string) bool {
	c := g.cluster
	linkCommands := map[string]func(*linkFaults){
		"partition":           func(f *linkFaults) { f.isPartitioned = true },
		"reconnect":           func(f *linkFaults) { f.isPartitioned = false },
		"heal":                func(f *linkFaults) { *f = linkFaults{latency: f.latency} },
		"latency":             func(f *linkFaults) { f.latency = c.parseDuration(argument) },
		"refuse-puts":         func(f *linkFaults) { f.refusesPuts = true },
		"refuse-pack-reads":   func(f *linkFaults) { f.refusesPackReads = true },
		"delay-pack-reads":    func(f *linkFaults) { f.packReadDelay = c.parseDuration(argument) },
		"fail-puts":           func(f *linkFaults) { f.failedPutCount = int(c.parseNumber(argument)) },
		"partition-after-put": func(f *linkFaults) { f.partitionsAfterPut = true },
	}
	if edit := linkCommands[command]; edit != nil {
		g.link.change(edit)
		return true
	}
	restartWith := func(source rand.Source, damage func()) {
		g.cutPower(source)
		damage()
		g.start()
	}
	switch command {
	case "clock":
		g.clock.offset.Store(int64(c.parseDuration(argument)))
	case "stop", "destroy":
		g.cutPower(nil)
	case "start":
		g.start()
	case "crash":
		restartWith(nil, func() {})
	case "crash-torn":
		restartWith(rand.NewPCG(1, 2), func() {})
	case "lose-index":
		restartWith(nil, func() { g.disks.index = kv.NewMemory() })
	case "lose-disk":
		restartWith(nil, func() { g.disks = newDiskSet() })
	case "damage-cache":
		restartWith(nil, g.damageCache)
	case "back-up":
		synctest.Wait()
		g.backup = g.disks.cloneAfterPowerLoss(nil)
	case "restore":
		restartWith(nil, func() { g.disks = g.backup })
	case "restore-without-index":
		restartWith(nil, func() {
			g.disks = g.backup
			g.disks.index = kv.NewMemory()
		})
	case "wait-ready": // Until the gateway would open its share. The optional argument is the maximum duration.
		startTime := time.Now()
		if err := g.site.WaitReady(c.ctx); err != nil {
			c.t.Fatal(err)
		}
		if duration := time.Since(startTime); argument != "" && duration > c.parseDuration(argument) {
			c.t.Fatalf("WaitReady took %v, expected at most %s", duration, argument)
		}
	case "fill-disk":
		g.disks.files.SetCapacity(g.disks.files.UsedBytes())
	case "free-disk":
		g.disks.files.SetCapacity(1 << 50)
	default:
		return false
	}
	return true
}

// damageCache overwrites some bytes of every file of the cache.
func (g *gateway) damageCache() {
	names := slices.DeleteFunc(g.disks.files.FileNames(), func(name string) bool { return !strings.HasPrefix(name, "cache") })
	if len(names) == 0 {
		g.cluster.t.Fatal("the cache has no files")
	}
	for _, name := range names {
		file, err := g.disks.files.Open(name)
		if err == nil {
			_, err = file.WriteAt([]byte("damage"), 5000)
			err = errors.Join(err, file.Close())
		}
		if err != nil {
			g.cluster.t.Fatal(err)
		}
	}
}

func (g *gateway) runFileCommand(user client, command string, arguments []string) (string, error) {
	c, name := g.cluster, arguments[0]
	switch command {
	case "write":
		return "", user.write(name, c.parseContent(arguments[1]))
	case "save":
		return "", user.save(arguments[0], arguments[1], c.parseContent(arguments[2]))
	case "read":
		data, err := user.read(name)
		return c.describeContent(data), err
	case "read-fails":
		_, err := user.read(name)
		return strconv.FormatBool(err != nil), nil
	case "read-ascending": // The script writes contents in lexical order.
		data, err := user.read(name)
		if err == nil && string(data) < g.lastRead[name] {
			return "", fmt.Errorf("read %q after %q", data, g.lastRead[name])
		}
		g.lastRead[name] = string(data)
		return "", err
	case "delete":
		return "", user.remove(name)
	case "delete-tree":
		return "", user.removeTree(name)
	case "rename":
		return "", user.rename(name, arguments[1])
	case "mkdir":
		return "", user.makeDirectory(name, []byte(arguments[1]))
	case "copy":
		return "", user.withHandle(name, vfs.OpenOptions{}, &vfs.DataOptions{}, func(source vfs.Handle) error {
			return user.withHandle(arguments[1], vfs.OpenOptions{Create: true}, &vfs.DataOptions{Write: true}, func(target vfs.Handle) error {
				info, err := source.Info()
				return errors.Join(err, target.CopyRange(c.ctx, source, 0, 0, info.Size))
			})
		})
	case "set-attributes":
		return "", user.setMetadata(name, vfs.MetadataChange{Attributes: new(uint32(c.parseNumber(arguments[1])))})
	case "set-write-time":
		return "", user.setMetadata(name, vfs.MetadataChange{WriteTime: new(c.parseNumber(arguments[1]))})
	case "set-security":
		return "", user.setMetadata(name, vfs.MetadataChange{SecurityDescriptor: []byte(arguments[1])})
	case "notify":
		user.volume.RecordNotification(user.identity, name)
		return "", nil
	}
	return "", errUnknownCommand
}

var openModes = map[string]vfs.DataOptions{
	"read": {}, "leased": {CacheKey: [16]byte{1}}, "shared": {ShareWorkingCopy: true},
	"write": {Write: true}, "create": {Write: true}, "truncate": {Write: true, Truncate: true},
}

func (g *gateway) runHandleCommand(user client, command string, arguments []string) (result string, err error) {
	c, handle := g.cluster, g.handles[arguments[0]]
	var data []byte
	switch command {
	case "open":
		g.handles[arguments[0]], err = user.open(arguments[1], vfs.OpenOptions{Create: arguments[2] == "create"}, new(openModes[arguments[2]]))
	case "open-metadata":
		g.handles[arguments[0]], err = user.open(arguments[1], vfs.OpenOptions{}, nil)
	case "open-data":
		err = handle.OpenData(c.ctx, openModes[arguments[1]])
	case "write-at":
		err = user.writeRange(handle, c.parseNumber(arguments[1]), c.parseContent(arguments[2]))
	case "read-at":
		data, err = user.readRange(handle, c.parseNumber(arguments[1]), c.parseNumber(arguments[2]))
	case "read-handle":
		data, err = user.readAll(handle)
	case "rename-handle":
		err = handle.Rename(c.ctx, arguments[1], true)
	case "rename-stream":
		err = handle.RenameStream(c.ctx, arguments[1], true)
	case "flush":
		err = handle.Flush(c.ctx)
	case "close":
		err = handle.Close(c.ctx)
	case "abort":
		err = handle.Abort(c.ctx)
	default:
		err = errUnknownCommand
	}
	return c.describeContent(data), err
}

func joinDescriptions[T any](items []T, describe func(T) string) string {
	descriptions := make([]string, len(items))
	for index, item := range items {
		descriptions[index] = describe(item)
	}
	return strings.Join(descriptions, ", ")
}

func (g *gateway) runQuery(user client, command string, arguments []string) (string, error) {
	info, statErr := user.volume.Stat(user.identity, arguments[0])
	switch command {
	case "tree", "contents", "conflicts", "count":
		return g.describeTree(user, command)
	case "list":
		children, err := user.list(arguments[0])
		return joinDescriptions(children, func(child vfs.Info) string { return child.Name }), err
	case "exists":
		return strconv.FormatBool(statErr == nil), nil
	case "size":
		return strconv.FormatInt(info.Size, 10), statErr
	case "metadata":
		return fmt.Sprintf("attributes=%d security=%s", info.Attributes, info.SecurityDescriptor), statErr
	case "age": // Since the creation time.
		const unixEpochSeconds = 11644473600
		return time.Since(time.Unix(info.CreationTime/1e7-unixEpochSeconds, 0)).Truncate(time.Minute).String(), statErr
	case "streams":
		return joinDescriptions(info.Streams, func(stream vfs.StreamInfo) string { return fmt.Sprintf("%s=%d", stream.Name, stream.Size) }), statErr
	case "reports":
		reports, err := g.site.Index.ListReports()
		kinds := make([]string, len(reports))
		for index, report := range reports {
			kinds[index] = strings.TrimPrefix(report.Kind.String(), "KIND_")
		}
		slices.Sort(kinds)
		return strings.Join(kinds, ", "), err
	case "pending":
		return strconv.FormatInt(g.site.GetBacklog().PendingCount, 10), nil
	case "listings":
		g.link.mu.Lock()
		defer g.link.mu.Unlock()
		return strconv.Itoa(g.link.listCount), nil
	case "events": // Since the last such command.
		g.mu.Lock()
		defer g.mu.Unlock()
		events := g.events
		g.events = nil
		return joinDescriptions(events, describeEvent), nil
	}
	return "", errUnknownCommand
}

func describeEvent(event vfs.Event) string {
	if event.Kind == vfs.EventRenamed {
		return "renamed " + event.OldPath + " to " + event.Path
	}
	return map[vfs.EventKind]string{
		vfs.EventAdded: "added", vfs.EventRemoved: "removed", vfs.EventModified: "modified", vfs.EventMetadataChanged: "metadata", vfs.EventRescan: "rescan",
	}[event.Kind] + " " + event.Path
}

func (g *gateway) describeTree(user client, command string) (string, error) {
	var items []string
	err := user.walk("", func(name string, info vfs.Info) error {
		switch {
		case command == "count" || command == "conflicts":
			if command == "count" || strings.Contains(name, "(conflict") {
				items = append(items, name)
			}
		case info.IsDirectory:
			items = append(items, name+"/")
		default:
			data, err := user.read(name)
			if items = append(items, g.cluster.describeContent(data)); command == "tree" {
				items[len(items)-1] = name + "=" + items[len(items)-1]
			}
			return err
		}
		return nil
	})
	switch command {
	case "count", "conflicts":
		return strconv.Itoa(len(items)), err
	case "contents":
		slices.Sort(items)
	}
	return strings.Join(items, ", "), err
}

func (g *gateway) runAdminCommand(user client, command string, arguments []string) (string, error) {
	ctx, volume := user.ctx, user.volume
	switch command {
	case "pin":
		return "", g.site.Pins.Add(ctx, arguments[0])
	case "unpin":
		return "", g.site.Pins.Remove(ctx, arguments[0])
	case "pins":
		pins, err := g.site.Pins.List(ctx)
		return joinDescriptions(pins, func(pin pin.Status) string {
			return fmt.Sprintf("%s %d/%d", pin.Path, pin.CachedFileCount, pin.FileCount)
		}), err
	case "cut-off-saves", "recover-cut-off-saves":
		saves, err := volume.ListCutOffSaves()
		for _, save := range saves {
			if err == nil && command == "recover-cut-off-saves" {
				_, err = volume.RecoverCutOffSave(ctx, save.ID)
			}
		}
		slices.SortFunc(saves, func(a, b vfs.CutOffSave) int { return strings.Compare(a.Path, b.Path) })
		return joinDescriptions(saves, func(save vfs.CutOffSave) string { return save.Path }), err
	case "trim-feed":
		return "", g.trimFeed()
	}
	return "", errUnknownCommand
}

// trimFeed stores a snapshot and deletes the feed up to it.
func (g *gateway) trimFeed() error {
	ctx, log := g.cluster.ctx, g.site.Feed.Log()
	snapshot, err := g.site.Index.WriteSnapshot(ctx, index.StoredSnapshot{})
	if err != nil {
		return err
	}
	if err := log.RaiseFloor(ctx, feed.Cursor{Position: snapshot.Position(), Hash: snapshot.GetCheckpoint().GetBatchHash()}); err != nil {
		return err
	}
	deletedCount, err := log.DeleteTrimmed(ctx)
	if err == nil && deletedCount == 0 {
		err = errors.New("no batch was deleted")
	}
	return err
}
