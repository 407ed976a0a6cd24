package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/series"
)

type tagCommand struct {
	streamFlags
	Set    []string `sep:"none" placeholder:"KEY=VALUE" help:"Add or replace a tag. Repeatable."`
	Remove []string `sep:"none" placeholder:"KEY" help:"Remove a tag. Repeatable."`
	tagFileFlags
}

func (c *tagCommand) Run(ctx context.Context) error {
	if c.tagFileFlags != (tagFileFlags{}) {
		return c.runWithFile(ctx)
	}
	changes, err := export.ParseTags(c.Set)
	if err != nil {
		return err
	}
	for _, key := range c.Remove {
		if changes[key] != "" {
			return fmt.Errorf("tag %q is in both --set and --remove", key)
		}
		changes[key] = ""
	}
	if len(changes) == 0 {
		return fmt.Errorf("pass --set KEY=VALUE, --remove KEY or --file CSV; --tag only selects streams")
	}
	return c.withClient(ctx, func(connection *client.Client) error {
		request := export.Request{Client: connection, Parameters: c.buildParameters()}
		outcomes, err := request.UpdateTags(ctx, changes)
		if err == nil {
			err = reportTagOutcomes(outcomes)
		}
		if err == nil {
			fmt.Printf("Updated the tags of %d streams.\n", len(outcomes))
		}
		return err
	})
}

func (c *tagCommand) runWithFile(ctx context.Context) error {
	if c.File == "" {
		return errors.New("--dry-run, --skip-unknown, --encoding and --decimal-mark need --file")
	}
	if len(c.Set)+len(c.Remove)+len(c.buildParameters()) > 0 {
		return errors.New("--file has the streams and their tags, so it excludes --set, --remove and a selection")
	}
	rows, err := c.readRows()
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	return c.withClient(ctx, func(connection *client.Client) error { return c.applyRows(ctx, connection, rows) })
}

// reportTagOutcomes prints the outcome of each stream, and fails, unless all have been updated.
func reportTagOutcomes(outcomes []series.TagOutcome) error {
	err := series.SummarizeTagOutcomes(outcomes)
	if err == nil {
		return nil
	}
	for _, outcome := range outcomes {
		switch {
		case outcome.Failure == nil:
			fmt.Printf("%s: updated\n", outcome.Stream.Name)
		case outcome.Failure.MayBeStored:
			fmt.Printf("%s: may be updated: %v\n", outcome.Stream.Name, outcome.Failure)
		default:
			fmt.Printf("%s: not updated: %v\n", outcome.Stream.Name, outcome.Failure)
		}
	}
	return err
}

// tagExistingStreams gives tags to those of the imported streams that lack them, because they existed before.
func tagExistingStreams(ctx context.Context, connection *client.Client, ids []series.StreamID, tags map[string]string) error {
	if len(tags) == 0 || len(ids) == 0 {
		return nil
	}
	stored, err := connection.Describe(ctx, ids)
	if series.HasCode(err, series.CodeForbidden) {
		fmt.Fprintln(os.Stderr, "warning: --tag applies only to new streams, because the token lacks the scope read")
		return nil
	}
	if err != nil {
		return fmt.Errorf("the points are stored, but the tags cannot be read: %w", err)
	}
	hasTags := series.StreamFilter{Tags: tags}
	var outdated []series.StreamID
	for _, stream := range stored {
		if stream != nil && !hasTags.Matches(*stream) {
			outdated = append(outdated, stream.ID)
		}
	}
	if len(outdated) == 0 {
		return nil
	}
	if err := connection.UpdateTags(ctx, outdated, tags); err != nil {
		return fmt.Errorf("the points are stored, but the update of the tags of %d existing streams failed: %w", len(outdated), err)
	}
	fmt.Fprintf(os.Stderr, "note: updated the tags of %d existing streams\n", len(outdated))
	return nil
}
