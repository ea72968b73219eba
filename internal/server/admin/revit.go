package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/webhook"
)

// A Revit central model is a file X.rvt with a directory X_backup beside it. Together they form one
// database, which keeping both copies of each file cannot merge.
const (
	modelExtension        = ".rvt"
	modelDirectorySuffix  = "_backup"
	sharedWriteInterval   = 8 * time.Hour
	modelWarningLifetime  = 24 * time.Hour
	maxModelWarningsCount = 1000
)

// centralModels holds the recent warnings, by the key of the model's file.
type centralModels struct {
	mu       sync.Mutex
	warnings map[namespace.Key]modelWarning
}

type modelWarning struct {
	time time.Time
	text string
}

// add reports whether the model had no warning.
func (c *centralModels) add(key namespace.Key, text string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.removeExpired()
	if _, exists := c.warnings[key]; exists || len(c.warnings) == maxModelWarningsCount {
		return false
	}
	if c.warnings == nil {
		c.warnings = map[namespace.Key]modelWarning{}
	}
	c.warnings[key] = modelWarning{time.Now(), text}
	return true
}

func (c *centralModels) removeExpired() {
	maps.DeleteFunc(c.warnings, func(_ namespace.Key, warning modelWarning) bool {
		return time.Since(warning.time) > modelWarningLifetime
	})
}

func (c *centralModels) listWarnings() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.removeExpired()
	texts := []string{}
	for _, warning := range c.warnings {
		texts = append(texts, warning.text)
	}
	slices.Sort(texts)
	return texts
}

// checkCentralModel warns if a new version of a model's file follows a recent one from another site.
func (s *Service) checkCentralModel(event replica.Event) {
	before, after := namespace.GetLastLive(event.OldVersion), event.Version
	saveTime := time.Unix(0, after.SaveTime)
	if before == nil || before.Site == after.Site || before.Content.GetLocation().GetIsAdopted() ||
		saveTime.Sub(time.Unix(0, before.SaveTime)) > sharedWriteInterval || time.Since(saveTime) > modelWarningLifetime {
		return
	}
	var key namespace.Key
	var path string
	_ = s.site.Replica.Read(func(view *replica.View) error {
		key, path = findCentralModel(view, event.Key)
		return nil
	})
	if path == "" {
		return
	}
	text := fmt.Sprintf("%s (%s) and %s (%s) both write the Revit central model %s. Use it from one office only.", before.Site, before.User, after.Site, after.User, path)
	if s.centralModels.add(key, text) {
		s.config.Logger.Warn("two sites write one Revit central model", "path", path, "first_site", before.Site, "second_site", after.Site)
		day := uint64(saveTime.Unix()) / uint64(modelWarningLifetime.Seconds())
		s.notifier.SendOnce(webhook.Event{ID: api.FormatID(hashName(key, day)), Type: webhook.TypeCentralModel, Path: path, Text: text})
	}
}

// findCentralModel returns the model that the file at key is, or is part of. path is empty if there is none.
func findCentralModel(view *replica.View, key namespace.Key) (modelKey namespace.Key, path string) {
	stem, isPart := strings.CutSuffix(key.Name, modelExtension)
	parentID := key.DirectoryID
	if !isPart {
		directory, _ := view.GetDirectory(key.DirectoryID)
		parentID = directory.GetParentId()
		if stem, isPart = strings.CutSuffix(namespace.FoldName(directory.GetName()), modelDirectorySuffix); !isPart {
			return modelKey, ""
		}
	}
	modelKey = namespace.Key{DirectoryID: parentID, Name: stem + modelExtension}
	model, _ := view.Lookup(modelKey)
	backups, _ := view.Lookup(namespace.Key{DirectoryID: parentID, Name: stem + modelDirectorySuffix})
	if !namespace.IsLive(model.Version) || backups.Directory == nil {
		return modelKey, ""
	}
	return modelKey, view.GetChildPath(parentID, model.Version.Name)
}
