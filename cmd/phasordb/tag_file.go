package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/importer/tableimport"
	"github.com/phasordb/phasordb/internal/platform/ownids"
	"github.com/phasordb/phasordb/series"
)

// tagFileFlags are the flags of `tag --file`.
type tagFileFlags struct {
	File        string `placeholder:"CSV" help:"Set the tags in a table with a column 'name', and one for each tag. An empty cell changes nothing. - is standard input."`
	DryRun      bool   `help:"With --file, print the changes instead of making them."`
	SkipUnknown bool   `help:"With --file, update the other streams if some do not exist."`
	Encoding    string `help:"With --file, the encoding unless it is UTF-8 or has a byte order mark, such as windows-1252."`
	DecimalMark string `placeholder:"CHARACTER" help:"With --file, a comma stores 13,8 as 13.8 and 132.790 as 132790, and a point keeps both."`
}

func (f *tagFileFlags) readRows() (_ []tableimport.TagRow, err error) {
	if !slices.Contains([]string{"", ".", ","}, f.DecimalMark) {
		return nil, fmt.Errorf("--decimal-mark is %q, expected a point or a comma", f.DecimalMark)
	}
	input := os.Stdin
	if f.File != "-" {
		if input, err = os.Open(f.File); err != nil {
			return nil, err
		}
		defer input.Close()
	}
	return tableimport.ReadTagTable(input, tableimport.Options{Encoding: f.Encoding, DecimalMark: f.DecimalMark})
}

// tagPlan compares the rows of a file with the stored streams.
type tagPlan struct {
	// updates has the changed tags of each stream that has any, and previous the same streams as they are stored.
	updates, previous []series.Stream
	unknown           []tableimport.TagRow
}

// planTags takes the stream of each of rows, or nil.
func planTags(rows []tableimport.TagRow, stored []*series.Stream) (plan tagPlan, _ error) {
	selectKey, lines := mapStoredKeys(stored), map[series.StreamID]int{}
	for index, stream := range stored {
		row := rows[index]
		if stream == nil {
			plan.unknown = append(plan.unknown, row)
			continue
		}
		if line, isRepeated := lines[stream.ID]; isRepeated {
			return plan, fmt.Errorf("line %d: %q is the same stream as that of line %d", row.Line, row.Name, line)
		}
		lines[stream.ID] = row.Line
		if err := ownids.CheckName(series.Stream{ID: stream.ID, Name: row.Name}, stream.BaseName()); err != nil {
			return plan, fmt.Errorf("line %d: %w", row.Line, err)
		}
		changes := map[string]string{}
		for column, value := range row.Tags {
			key, err := selectKey(column)
			if err != nil {
				return plan, err
			}
			if stream.Tags[key] != value {
				changes[key] = value
			}
		}
		if _, err := stream.UpdateTags(changes); err != nil {
			return plan, fmt.Errorf("line %d: %w", row.Line, err)
		}
		if len(changes) > 0 {
			plan.updates, plan.previous = append(plan.updates, series.Stream{ID: stream.ID, Tags: changes}), append(plan.previous, *stream)
		}
	}
	return plan, nil
}

// mapStoredKeys returns the function that selects the tag of a column. A title in lower case is its own key.
// Any other means the tag that queries read, or else one of stored. Otherwise "Unit" would add a tag beside "unit".
func mapStoredKeys(stored []*series.Stream) func(title string) (key string, _ error) {
	isStored, foldedKeys, queryKeys := map[string]bool{}, map[string]string{}, map[string]string{}
	for _, stream := range stored {
		for key := range cmp.Or(stream, &series.Stream{}).Tags {
			folded := strings.ToLower(key)
			isStored[key], foldedKeys[folded] = true, max(foldedKeys[folded], key)
		}
	}
	return func(title string) (string, error) {
		queryKey, isKnown := queryKeys[title]
		if !isKnown {
			queryKey = tableimport.FindQueryKey(title)
			queryKeys[title] = queryKey
		}
		switch {
		case queryKey != "" && queryKey != title && isStored[title]:
			return "", fmt.Errorf("the column %q can be the stored tag %[1]q, or %q, which queries read; call it %[2]q, "+
				"or give the stored tag another key with --set and --remove", title, queryKey)
		case queryKey != "":
			return queryKey, nil
		case isStored[title] || title == strings.ToLower(title):
			return title, nil
		default:
			return cmp.Or(foldedKeys[strings.ToLower(title)], title), nil
		}
	}
}

func (p tagPlan) printChanges() error {
	output := bufio.NewWriter(os.Stdout)
	for index, update := range p.updates {
		for _, key := range slices.Sorted(maps.Keys(update.Tags)) {
			fmt.Fprintf(output, "%s: %s=%q", p.previous[index].Name, key, update.Tags[key])
			if value, isReplaced := p.previous[index].Tags[key]; isReplaced {
				fmt.Fprintf(output, " replaces %q", value)
			}
			fmt.Fprintln(output)
		}
	}
	return output.Flush()
}

func (f *tagFileFlags) applyRows(ctx context.Context, connection *client.Client, rows []tableimport.TagRow) error {
	names := make([]string, len(rows))
	for index, row := range rows {
		names[index] = row.Name
	}
	stored, err := streamCatalog{connection}.DescribeStreams(ctx, names)
	if err != nil {
		return err
	}
	plan, err := planTags(rows, stored)
	if err != nil {
		return fmt.Errorf("%s: %w", f.File, err)
	}
	for _, row := range plan.unknown {
		fmt.Fprintf(os.Stderr, "line %d: no stream is called %q\n", row.Line, row.Name)
	}
	counts := fmt.Sprintf("the tags of %d streams. Unchanged: %d. Unknown: %d.", len(plan.updates), len(rows)-len(plan.updates)-len(plan.unknown), len(plan.unknown))
	if f.DryRun {
		if err := plan.printChanges(); err != nil {
			return err
		}
	}
	switch {
	case len(plan.unknown) == len(rows):
		return errors.New("none of the streams exists")
	case len(plan.unknown) > 0 && !f.SkipUnknown:
		return fmt.Errorf("%d of %d streams do not exist, so nothing has changed; --skip-unknown updates the others", len(plan.unknown), len(rows))
	case f.DryRun:
		fmt.Println("Would update", counts)
		return nil
	}
	outcomes, err := connection.ApplyTagUpdates(ctx, plan.updates)
	if err == nil {
		err = reportTagOutcomes(outcomes)
	}
	if err == nil {
		fmt.Println("Updated", counts)
	}
	return err
}
