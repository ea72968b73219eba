package simulation

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
)

const (
	bulkDirectory    = "bulk"
	archiveDirectory = "archive"
)

var bulkOperations = []func(*bulkClient) error{
	(*bulkClient).renumber, (*bulkClient).rotate, (*bulkClient).rotate, (*bulkClient).saveWithBackups, (*bulkClient).copyWithLog,
	(*bulkClient).archive, (*bulkClient).replaceByNewName, (*bulkClient).copyFiles,
}

var colleagueOperations = []func(*bulkClient) error{
	(*bulkClient).editFile, (*bulkClient).editFile, (*bulkClient).editFile, (*bulkClient).deleteFile, (*bulkClient).rotate, (*bulkClient).saveWithBackups,
}

// bulkClient is a session of the writer or of its colleague.
type bulkClient struct {
	*session
	model *bulkModel
}

// work runs operation as user, who may lose the gateway meanwhile.
func (b *bulkModel) work(user *client, operation func(*bulkClient) error) error {
	return user.write(func(s *session) error { return operation(&bulkClient{s, b}) })
}

func formatSheetName(number int) string { return fmt.Sprintf("%s/A%03d.dwg", bulkDirectory, number) }

// listSheets returns the numbers of a run of the existing sheets, in ascending order.
func (c *bulkClient) listSheets(maxCount int) (numbers []int) {
	for number := range c.model.sheetLimit {
		if c.exists(formatSheetName(number)) {
			numbers = append(numbers, number)
		}
	}
	if len(numbers) == 0 {
		return nil
	}
	numbers = numbers[c.random.IntN((len(numbers)+1)/2):]
	return numbers[:min(len(numbers), maxCount)]
}

func (c *bulkClient) renumber() error {
	c.model.sheetLimit++
	for number := c.model.sheetLimit - 2; number >= 0; number-- {
		if c.exists(formatSheetName(number)) {
			if err := c.move(formatSheetName(number), formatSheetName(number+1), true); err != nil {
				return err
			}
		}
	}
	return nil
}

// rotate exchanges the names of several sets of two or three sheets, all through one temporary name.
func (c *bulkClient) rotate() error {
	spare, length := path.Join(bulkDirectory, c.identity.User+drawElement(c.simulation, "-spare.dwg", "-spare.tmp")), 2+c.random.IntN(2)
	for numbers := range slices.Chunk(c.listSheets(12), length) {
		names := []string{spare}
		for _, number := range numbers {
			names = append(names, formatSheetName(number))
		}
		for index, source := range append(slices.Clone(names[1:]), spare) {
			if err := c.move(source, names[index], !namespace.IsTemporary(spare) || source == spare); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *bulkClient) saveWithBackups() error {
	for _, number := range c.listSheets(8) {
		name := formatSheetName(number)
		backup, temporary := strings.TrimSuffix(name, "dwg")+"bak", fmt.Sprintf("%s/%s-%d.tmp", bulkDirectory, c.identity.User, number%2)
		c.load(name)
		saved, err := c.save(temporary, false)
		if err == nil && c.exists(backup) {
			err = c.delete(backup, false)
		}
		if c.drop(name); err == nil { // A backup may be discarded.
			err = c.move(name, backup, false)
		}
		if err == nil {
			err = c.move(temporary, name, true)
		}
		if err != nil {
			return err
		}
		c.acknowledgeSave(saved)
	}
	return nil
}

func (c *bulkClient) copyFiles() (err error) {
	for count := 3 + c.random.IntN(8); count > 0 && err == nil; count-- {
		_, err = c.save(c.newName(bulkDirectory), true)
	}
	return err
}

func (c *bulkClient) copyWithLog() (err error) {
	for count := 2 + c.random.IntN(6); count > 0 && err == nil; count-- {
		if _, err = c.save(c.newName(bulkDirectory), true); err == nil {
			_, err = c.save(bulkDirectory+"/log.txt", true)
		}
	}
	return err
}

func (c *bulkClient) archive() error {
	for _, number := range c.listSheets(6) {
		if err := c.move(formatSheetName(number), c.newName(archiveDirectory), true); err != nil {
			return err
		}
		if _, err := c.save(formatSheetName(number), true); err != nil {
			return err
		}
	}
	return nil
}

// replaceByNewName saves a new file or a sheet, and then deletes another sheet, as a user does who has merged them.
func (c *bulkClient) replaceByNewName() error {
	for numbers := range slices.Chunk(c.listSheets(4), 2) {
		name := formatSheetName(numbers[0])
		if c.model.fault == faultHangingKey || c.drawChance(0.3) {
			name = c.newName(bulkDirectory)
		}
		c.load(name)
		if _, err := c.save(name, true); err != nil || len(numbers) < 2 {
			return err
		}
		c.load(formatSheetName(numbers[1]))
		if err := c.delete(formatSheetName(numbers[1]), true); err != nil {
			return err
		}
	}
	return nil
}

func (c *bulkClient) editFile() error {
	name := formatSheetName(c.random.IntN(c.model.sheetLimit + 1))
	c.load(name)
	_, err := c.save(name, true)
	return err
}

func (c *bulkClient) deleteFile() error {
	return c.delete(formatSheetName(c.random.IntN(c.model.sheetLimit)), true)
}

func (c *bulkClient) newName(directory string) string {
	c.model.nameCount++
	return fmt.Sprintf("%s/file%d.txt", directory, c.model.nameCount)
}

// load reads name, so that its save needs no conflict copy. It may be absent, or uncached in an outage.
func (c *bulkClient) load(name string) {
	_, _ = c.readBytes(name)
}

func (s *session) readBytes(name string) (data []byte, err error) {
	err = s.withHandle(name, vfs.OpenOptions{}, func(handle vfs.Handle) error {
		if err := handle.OpenData(s.ctx, vfs.DataOptions{}); err != nil {
			return err
		}
		info, err := handle.Info()
		if err == nil {
			data = make([]byte, info.Size)
			_, err = handle.ReadAt(s.ctx, data, 0)
		}
		return err
	})
	return data, err
}

// drop excuses the loss of what name holds.
func (c *bulkClient) drop(name string) *bulkContent {
	info, _ := c.site.Volume.Stat(c.identity, name) // In an outage, clients may see an older version than they replace.
	shown := c.model.getContent(c.lookUp(name).Version)
	for _, dropped := range slices.Compact([]*bulkContent{c.model.contents[info.Size], shown}) {
		if dropped != nil {
			dropped.dropCount++
		}
	}
	return shown
}

// save writes new content to name. isComplete means that this ends a save, so that other sites may show the resulting state.
func (c *bulkClient) save(name string, isComplete bool) (*bulkContent, error) {
	saved := c.model.newContent(c.gatewayMachine)
	c.trace("%s writes %v to %q", c.identity.User, saved, name)
	c.drop(name)
	c.recordState(isComplete, func(state bulkState) { state[name] = saved })
	err := c.withHandle(name, vfs.OpenOptions{Create: true}, func(handle vfs.Handle) error { return c.overwrite(handle, saved.data) })
	if err == nil && isComplete {
		c.acknowledgeSave(saved)
	}
	return saved, c.endStep(err)
}

func (c *bulkClient) acknowledgeSave(saved *bulkContent) {
	if saved.isAcknowledged = !c.process.isDead; saved.isAcknowledged && c.gatewayMachine == c.model.writer {
		c.model.writerSaves = append(c.model.writerSaves, saved)
	}
}

func (c *bulkClient) move(source, destination string, isComplete bool) error {
	c.trace("%s renames %q to %q", c.identity.User, source, destination)
	// A rename that no batch takes shows its destination first.
	c.recordState(isComplete, func(state bulkState) { state[destination] = state[source] })
	c.recordState(isComplete, func(state bulkState) { delete(state, source) })
	return c.endStep(c.withHandle(source, vfs.OpenOptions{}, func(handle vfs.Handle) error { return handle.Rename(c.ctx, destination, false) }))
}

func (c *bulkClient) delete(name string, isComplete bool) error {
	c.trace("%s deletes %q", c.identity.User, name)
	if deleted := c.drop(name); deleted != nil && isComplete && c.gatewayMachine == c.model.writer {
		deleted.earlierSaves, deleted.deletedName = slices.Clone(c.model.writerSaves), name
	}
	c.recordState(true, func(state bulkState) { delete(state, name) })
	return c.endStep(c.withHandle(name, vfs.OpenOptions{}, func(handle vfs.Handle) error { return handle.Remove(c.ctx) }))
}

// endStep returns err, or an error if the gateway has died. The state of the writer is then unknown, so it stops.
func (c *bulkClient) endStep(err error) error {
	if c.process.isDead {
		err = errors.Join(err, errGatewayDown)
	}
	if err == nil && c.drawChance(0.05) {
		c.scheduler.Sleep(c.drawDuration(0, 100*time.Millisecond))
	}
	return err
}

// recordState applies change to the writer's files before its request, so that no site can show the result first.
func (c *bulkClient) recordState(mayBeShown bool, change func(bulkState)) {
	if c.gatewayMachine == c.model.writer {
		change(c.model.state)
		c.model.states = append(c.model.states, recordedState{maps.Clone(c.model.state), mayBeShown})
	}
}
