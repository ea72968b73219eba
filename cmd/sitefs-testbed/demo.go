package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path"
	"time"

	"github.com/spf13/cobra"

	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

func newDemoCommand() *cobra.Command {
	options := cluster.Options{Profile: "trio", SiteCount: 3}
	var exitAfterDemo bool
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start three offices, show a save and a collision, and keep running",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			ctx, output := command.Context(), command.OutOrStdout()
			if options.Directory == "" {
				if options.Directory, err = os.MkdirTemp("", "sitefs-demo-"); err != nil {
					return err
				}
				defer os.RemoveAll(options.Directory)
			}
			options.Logger = newLogger(command)
			fmt.Fprintln(output, "Starting a three-node store, two sequencers and three offices...")
			running, err := cluster.Launch(ctx, options)
			if err != nil {
				return err
			}
			defer running.Stop()
			if err := runDemo(ctx, output, running); err != nil {
				return err
			}
			printConnectionHelp(output, running.Description(), options.Directory)
			if !exitAfterDemo {
				fmt.Fprintln(output, "\nThe offices keep running. Press Ctrl-C to stop them.")
				<-ctx.Done()
			}
			return nil
		},
	}
	command.Flags().StringVar(&options.Directory, "dir", "", "directory that keeps the cluster (default: a temporary one, removed on exit)")
	command.Flags().BoolVar(&exitAfterDemo, "exit", false, "stop after the demonstration")
	return command
}

// demo edits one text file from three offices.
type demo struct {
	output   io.Writer
	cluster  *cluster.Cluster
	sites    []cluster.Site
	clients  []*smbclient.Client
	filePath string
}

func runDemo(ctx context.Context, output io.Writer, running *cluster.Cluster) error {
	d := demo{output: output, cluster: running, sites: running.Description().Sites}
	d.filePath = path.Join(time.Now().Format("demo-20060102-150405"), "plan.txt")
	for siteIndex, site := range d.sites {
		client := running.Description().NewClient(siteIndex)
		defer client.Close()
		d.clients = append(d.clients, client)
		fmt.Fprintf(output, "  %s is %.0f ms from the store\n", site.Name, site.RoundTripMilliseconds)
	}
	if err := workload.CreateDirectories(ctx, d.clients[0], path.Dir(d.filePath)); err != nil {
		return err
	}
	if err := d.showSave(ctx); err != nil {
		return err
	}
	return d.showCollision(ctx)
}

func (d *demo) saveText(ctx context.Context, siteIndex int, text string) error {
	start := time.Now()
	if err := workload.Write(ctx, d.clients[siteIndex], d.filePath, workload.StyleRename, []byte(text)); err != nil {
		return err
	}
	fmt.Fprintf(d.output, "  %s saves %q, durable after %d ms\n", d.sites[siteIndex].Name, text, time.Since(start).Milliseconds())
	return nil
}

func (d *demo) showSave(ctx context.Context) error {
	const text = "Two floors"
	fmt.Fprintf(d.output, "\n1. A save of %s crosses between offices\n", d.filePath)
	if err := d.saveText(ctx, 0, text); err != nil {
		return err
	}
	savedAt := time.Now()
	for siteIndex := 1; siteIndex < len(d.sites); siteIndex++ {
		if err := workload.WaitForContent(ctx, d.clients[siteIndex], d.filePath, []byte(text), workload.VisibilityTimeout); err != nil {
			return err
		}
		fmt.Fprintf(d.output, "  %s reads %q %d ms later\n", d.sites[siteIndex].Name, text, time.Since(savedAt).Milliseconds())
	}
	return nil
}

func (d *demo) showCollision(ctx context.Context) error {
	texts := [][]byte{[]byte("Two floors and a garden"), []byte("Three floors")}
	fmt.Fprintf(d.output, "\n2. %s loses its link, and two offices edit the same version\n", d.sites[2].Name)
	err := errors.Join(
		d.cluster.ApplyFault(ctx, cluster.Partition, d.sites[2].Name),
		d.saveText(ctx, 2, string(texts[0])),
		d.saveText(ctx, 1, string(texts[1])),
		d.cluster.ApplyFault(ctx, cluster.Heal, d.sites[2].Name))
	if err != nil {
		return err
	}
	fmt.Fprintln(d.output, "  The link returns, and every office has both edits:")
	for siteIndex, site := range d.sites {
		var names []string
		err := workload.WaitUntil(ctx, workload.VisibilityTimeout, func() (err error) {
			names, err = workload.FindContents(ctx, d.clients[siteIndex], path.Dir(d.filePath), texts...)
			return err
		})
		if err != nil {
			return fmt.Errorf("%s: %w", site.Name, err)
		}
		for index, name := range names {
			fmt.Fprintf(d.output, "  %s  %-28s %q\n", site.Name, name, texts[index])
		}
	}
	return nil
}

func printConnectionHelp(output io.Writer, description cluster.Description, directory string) {
	fmt.Fprintln(output, "\n3. Connect with any SMB client")
	for _, site := range description.Sites {
		host, port, _ := net.SplitHostPort(site.SMBAddress)
		fmt.Fprintf(output, "  %s  smbclient //%s/%s -p %s -U %s%%%s\n", site.Name, host, description.Share, port, description.User, description.Password)
	}
	fmt.Fprintf(output, "  In a file manager: smb://%s@%s/%s\n", description.User, description.Sites[0].SMBAddress, description.Share)
	fmt.Fprintf(output, "  Cut an office off: %s fault --dir %s partition %s\n", os.Args[0], directory, description.Sites[0].Name)
}
