package simulation

import (
	"errors"
	"fmt"
	"path"
	"slices"

	"sitefs/internal/filesystem/vfs"
)

// The sites rename one document among sheetNames while they tag it, keep it open, save it through one
// temporary name for each user, and put other files at the names that it has left.
const renamedDirectory = "renamed"

var sheetNames = []string{renamedDirectory + "/a.dwg", renamedDirectory + "/b.dwg", renamedDirectory + "/c.dwg"}

var renameTheme = theme{
	directory: renamedDirectory,
	setUp: func(s *session) error {
		s.model.sheet = s.newContent(nil)
		return s.writeFile(sheetNames[0], s.model.sheet)
	},
	operations: []func(*client) error{
		(*client).renameSheet, (*client).renameSheet, (*client).tagSheet, (*client).editSheetWhileOpen, (*client).reuseSheetName, (*client).saveSheet,
	},
}

// drawSheetName returns one of sheetNames that exists or is free, or "".
func (s *session) drawSheetName(exists bool) string {
	names := slices.DeleteFunc(slices.Clone(sheetNames), func(name string) bool { return s.exists(name) != exists })
	if len(names) == 0 {
		return ""
	}
	return drawElement(s.simulation, names...)
}

// useSheetName calls use with the result of drawSheetName, unless that is "".
func (c *client) useSheetName(exists bool, use func(name string) error) error {
	name := ""
	err := c.call(c, func(s *session) error {
		name = s.drawSheetName(exists)
		return nil
	})
	if err != nil || name == "" {
		return err
	}
	return use(name)
}

func (c *client) renameSheet() error {
	return c.write(func(s *session) error {
		if source, destination := s.drawSheetName(true), s.drawSheetName(false); source != "" && destination != "" {
			return s.rename(source, destination, false)
		}
		return nil
	})
}

func (c *client) tagSheet() error {
	return c.useSheetName(true, func(name string) error { return c.write(func(s *session) error { return s.writeTag(name) }) })
}

func (c *client) editSheetWhileOpen() error {
	return c.useSheetName(true, c.editWhileOpen)
}

func (c *client) reuseSheetName() error {
	return c.useSheetName(false, func(name string) error {
		return c.write(func(s *session) error {
			return errors.Join(save{s, name, c.newContent(nil), true}.writeInPlace(), s.remove(name))
		})
	})
}

func (c *client) saveSheet() error {
	return c.useSheetName(true, func(name string) error {
		opened, err := c.open(name)
		if err != nil {
			return err
		}
		c.sleepThinkTime()
		return c.saveEditInStyle(opened, func(attempt save) error {
			temporaryName := path.Join(renamedDirectory, c.identity.User+".tmp")
			for _, abandoned := range attempt.listExistingContents(temporaryName) { // An interrupted save left it.
				abandoned.successors = append(abandoned.successors, attempt.content)
				c.recordReplacement(abandoned, attempt.content)
			}
			return attempt.replaceWith(temporaryName, func() error { return nil })
		})
	})
}

// checkSheetTags checks that renames have lost no stream, in a run in which the document was neither saved nor deleted.
func (s *simulation) checkSheetTags(tree map[string]vfs.Info) error {
	sheet := s.model.sheet
	if sheet == nil || len(sheet.successors) > 0 || sheet.isDeleted {
		return nil
	}
	hasStream := map[string]bool{}
	for _, info := range tree {
		for _, stream := range info.Streams {
			hasStream[stream.Name] = hasStream[stream.Name] || s.model.getContent(info.Size) == sheet
		}
	}
	for _, written := range s.model.tags {
		if written.content == sheet && written.isDurable() && !hasStream[written.stream] {
			return fmt.Errorf("stream %q of the renamed file %v is lost", written.stream, sheet)
		}
	}
	return nil
}
