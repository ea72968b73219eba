package workload

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// placeholderName is a file in every project, because some systems do not share empty directories.
const placeholderName = "README.txt"

// Project is a directory and the sites that work in it.
type Project struct {
	Directory   string
	SiteIndexes []int
}

// FormatProjectDirectory returns the path of the project with the zero-based index.
func FormatProjectDirectory(root string, index int) string {
	return path.Join(root, fmt.Sprintf("project%03d", index))
}

// CreateProjects creates the project directories under a top-level
// directory and waits until every site shows them.
func CreateProjects(ctx context.Context, sessions Sessions, options Options, namePrefix string) ([]Project, error) {
	root := cmp.Or(options.RootDirectory, fmt.Sprintf("%s-%s-%04x", namePrefix, time.Now().UTC().Format("20060102-150405"), rand.IntN(1<<16)))
	var projects []Project
	for index := range options.ProjectCount {
		// The first member rotates, so that the busiest projects do not all belong to one site.
		project := Project{Directory: FormatProjectDirectory(root, index), SiteIndexes: []int{index % len(sessions)}}
		memberCount := options.SitesPerProject + rand.IntN(max(options.MaxSitesPerProject-options.SitesPerProject, 0)+1)
		for len(project.SiteIndexes) < min(memberCount, len(sessions)) {
			otherSites := slices.DeleteFunc(rand.Perm(len(sessions)), func(siteIndex int) bool { return slices.Contains(project.SiteIndexes, siteIndex) })
			project.SiteIndexes = append(project.SiteIndexes, options.drawSite(otherSites))
		}
		projects = append(projects, project)
	}
	for _, project := range projects {
		// A member creates the project, because a site that saves in a directory is pushed all of its files.
		client := sessions[project.SiteIndexes[0]][0]
		if err := CreateDirectories(ctx, client, root, project.Directory); err != nil {
			return nil, err
		}
		if err := Write(ctx, client, path.Join(project.Directory, placeholderName), StyleInPlace, []byte("Test data.\n")); err != nil {
			return nil, err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for siteIndex, clients := range sessions {
		group.Go(func() error {
			return WaitUntil(ctx, OperationTimeout, func() error {
				entries, err := List(ctx, clients[0], root)
				if err == nil && len(entries) != len(projects) {
					err = fmt.Errorf("site %d lists %d directories in %s, expected %d", siteIndex+1, len(entries), root, len(projects))
				}
				// People list a directory before they work in it, and some systems cache only listed directories.
				for _, project := range projects {
					if err == nil && slices.Contains(project.SiteIndexes, siteIndex) {
						_, err = List(ctx, clients[0], project.Directory)
					}
				}
				return err
			})
		})
	}
	return projects, group.Wait()
}
